package protocol

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// A rig runs peer 0 alone, with an honest disk and vault. The test plays every
// other peer. Disk and vault answer at the next tick, and dials are not answered.
type rig struct {
	*Peer
	t          testing.TB
	data       []byte
	disk       map[int][]byte
	pending    []func()
	lastLink   LinkID
	open       map[LinkID]bool
	sent       map[LinkID][]wire.Message
	reads      []int
	chunkReads int
	// slowVault leaves reads of pieces unanswered.
	slowVault bool
	completed bool
	watch     func(Effect)
}

const rigChunk = 8

// The rig's keys and signatures only stand in for real ones, on which its tests
// would spend most of their time. A signature is the digest signed, then the key.

func rigKey(peer int) ed25519.PrivateKey {
	return bytes.Repeat([]byte{byte(peer), byte(peer >> 8)}, ed25519.PrivateKeySize/2)
}

func rigSign(key ed25519.PrivateKey, digest []byte) []byte {
	return slices.Concat(digest, key[ed25519.SeedSize:])
}

func rigVerify(key ed25519.PublicKey, digest, signature []byte) bool {
	return bytes.HasPrefix(signature, digest) && bytes.HasSuffix(signature, key)
}

// newRig makes a job with two chunks to a piece. adjust may be nil.
func newRig(t testing.TB, rule job.Rule, peers, pieces int, adjust func(*Config)) *rig {
	r := &rig{t: t, data: make([]byte, pieces*2*rigChunk), disk: map[int][]byte{}, open: map[LinkID]bool{}, sent: map[LinkID][]wire.Message{}}
	rand.NewChaCha8([32]byte{}).Read(r.data)
	spec := job.Spec{Peers: peers, ChunkSize: rigChunk, PieceChunks: 2, Rule: rule, Files: []dataset.File{{Size: int64(len(r.data))}},
		Declaration: job.Declaration{Byzantine: true, Beta: 0.375, Liars: 0.375, Risk: 1e-9}}
	switch rule {
	case job.Checksum:
		spec.Files[0].Checksum = dataset.Checksum{Algorithm: dataset.SHA256, Sum: fmt.Sprintf("%x", sha256.Sum256(r.data))}
	case job.Seal:
		var table []byte
		for piece := range slices.Chunk(r.data, 2*rigChunk) {
			sum := sha256.Sum256(piece)
			table = append(table, sum[:]...)
		}
		for page := range slices.Chunk(table, 2*rigChunk) {
			spec.SealPages = append(spec.SealPages, sha256.Sum256(page))
		}
		spec.Files, r.data = append(spec.Files, dataset.File{Name: "seal", Size: int64(len(table)), Seal: true}), append(r.data, table...)
	}
	j, err := job.New(spec)
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Job: j, Key: rigKey(0), Verify: rigVerify, Patience: 8 * time.Second}
	for peer := range peers {
		cfg.Members = append(cfg.Members, Member{Key: rigKey(peer).Public().(ed25519.PublicKey)})
	}
	if adjust != nil {
		adjust(&cfg)
	}
	r.Peer = New(cfg)
	r.notary.Sign = rigSign
	return r
}

func (r *rig) piece(i int) []byte { return r.data[i*2*rigChunk:][:2*rigChunk] }

func (r *rig) forgery(i int) []byte { return append([]byte{^r.piece(i)[0]}, r.piece(i)[1:]...) }

func (r *rig) as(peer int) *ledger.Notary {
	return &ledger.Notary{Job: r.job, Self: peer, Key: rigKey(peer), Sign: rigSign}
}

func (r *rig) step(e Event) {
	later := func(f func() Event) { r.pending = append(r.pending, func() { r.step(f()) }) }
	for _, effect := range r.Step(r.now, e) {
		if r.watch != nil {
			r.watch(effect)
		}
		switch e := effect.(type) {
		case Send:
			r.sent[e.Link] = append(r.sent[e.Link], e.Message)
		case Hangup:
			delete(r.open, e.Link)
		case Complete:
			r.completed = true
		case Read:
			if r.reads = append(r.reads, e.Piece); !r.slowVault {
				later(func() Event {
					return PieceRead{Piece: e.Piece, Root: r.job.Root(e.Piece, r.piece(e.Piece)), Data: r.piece(e.Piece), Parallel: 16}
				})
			}
		case ReadChunk:
			r.chunkReads++
			later(func() Event { return ChunkRead{e.Chunk, r.data[e.Chunk*rigChunk:][:rigChunk]} })
		case Store:
			r.disk[e.Index] = slices.Clone(e.Data)
			later(func() Event { return Stored{e.Index} })
		case Load:
			later(func() Event { return Loaded{e.Piece, r.job.Root(e.Piece, r.disk[e.Piece]), r.disk[e.Piece]} })
		case Hash:
			later(func() Event {
				sum := sha256.New()
				for i := range e.To {
					sum.Write(r.disk[i])
				}
				return Hashed{Sum: fmt.Sprintf("%x", sum.Sum(nil))}
			})
		}
	}
}

// run lets time pass, and calls each, which may be nil, before every answer and tick.
func (r *rig) run(d time.Duration, each func()) {
	for end := r.now + d; r.now < end; {
		r.now += TickEvery
		answers := append(r.pending, func() { r.step(Tick{}) })
		r.pending = nil
		for _, answer := range answers {
			if each != nil {
				each()
			}
			answer()
		}
	}
}

// join has a peer dial in and say hello.
func (r *rig) join(peer int) LinkID {
	r.lastLink++
	l := r.lastLink
	r.open[l] = true
	r.step(LinkUp{Link: l, Peer: peer})
	r.say(l, &wire.Hello{Job: r.job.ID})
	r.allAlive(l)
	return l
}

// answerDials has every peer that is dialled answer at the next tick, and say hello.
func (r *rig) answerDials() {
	r.watch = func(e Effect) {
		if dial, ok := e.(Dial); ok {
			r.pending = append(r.pending, func() {
				r.lastLink++
				r.step(LinkUp{Link: r.lastLink, Peer: dial.Peer, Dialed: true})
				r.say(r.lastLink, &wire.Hello{Job: r.job.ID})
			})
		}
	}
}

func (r *rig) allAlive(l LinkID) {
	r.say(l, &wire.Pulse{Clock: r.now.Microseconds(), Ages: make([]byte, r.job.Peers)})
}

func (r *rig) say(l LinkID, m wire.Message) { r.step(Receive(r.job, l, m)) }

// heard returns what has been sent on a link since the last call.
func (r *rig) heard(l LinkID) []wire.Message {
	messages := r.sent[l]
	delete(r.sent, l)
	return messages
}

func (r *rig) offerAll(l LinkID) {
	r.say(l, &wire.Have{Fresh: true, Runs: []wire.Run{{From: 0, To: r.pieces.count}}})
}

func (r *rig) give(l LinkID, i int, data []byte) {
	r.say(l, &wire.Piece{Index: i, Check: wire.CheckOf(r.job.Root(i, data)), Data: data})
}

// serve answers the requests for pieces that have come on a link.
func (r *rig) serve(l LinkID, data func(piece int) []byte) {
	for _, m := range r.heard(l) {
		if want, ok := m.(*wire.Want); ok {
			for _, i := range want.Pieces {
				r.give(l, i, data(i))
			}
		}
	}
}

// relay hands over a peer's signed claims.
func (r *rig) relay(l LinkID, signer int, claims ...wire.Claim) {
	c := r.as(signer).SignClaims(claims)
	r.say(l, &wire.Offer{IDs: []wire.NoteID{c.ID}})
	r.say(l, c)
}

// readerOf returns who stands at a rank of a piece's order.
func (r *rig) readerOf(piece, rank int) int {
	for n, peer := range r.order.Readers(piece) {
		if n == rank {
			return peer
		}
	}
	panic("no such rank")
}
