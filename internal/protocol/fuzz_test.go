package protocol

import (
	"bytes"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/merkle"
	"mete/internal/wire"
)

// Peers 1 to fuzzLiars are the fuzzer's. It has their keys, and can make the
// other peers sign the truth.
const fuzzPeers, fuzzLiars, fuzzPieces = 8, 3, 12

var fuzzRules = []job.Rule{job.Quorum, job.Checksum, job.Seal}

// A script is the fuzzer's bytes, read as moves.
type script struct {
	*rig
	rest  []byte
	links [1 + fuzzLiars]LinkID
}

func (s *script) take(n int) []byte {
	b := s.rest[:min(n, len(s.rest))]
	s.rest = s.rest[len(b):]
	return b
}

func (s *script) below(n int) int {
	if b := s.take(1); len(b) > 0 {
		return int(b[0]) % n
	}
	return 0
}

// version returns the true bytes of a piece, or one of two forgeries.
func (s *script) version(i int) []byte {
	data := slices.Clone(s.piece(i))
	if n := s.below(4); n > 1 {
		data[n%2*rigChunk]++
	}
	return data
}

func (s *script) claims(i int) (*wire.Claims, []byte) {
	signer, data := 1+s.below(fuzzPeers-1), s.version(i)
	if signer > fuzzLiars {
		data = s.piece(i)
	}
	return s.as(signer).SignClaims([]wire.Claim{{Piece: i, Root: s.job.Root(i, data)}}), data
}

// deliverAll has somebody sign for every piece, and a link serve them. Only piece i
// may be forged. Smaller moves would hardly ever bring a peer to the end of its job.
func (s *script) deliverAll(l LinkID, i int) {
	c, data := s.claims(i)
	version := func(piece int) []byte {
		if piece == i {
			return data
		}
		return s.piece(piece)
	}
	claims := make([]wire.Claim, fuzzPieces)
	for piece := range claims {
		claims[piece] = wire.Claim{Piece: piece, Root: s.job.Root(piece, version(piece))}
	}
	s.relay(l, c.Signer, claims...)
	s.offerAll(l)
	s.run(TickEvery, func() { s.serve(l, version) })
}

func (s *script) move() {
	peer, i := 1+s.below(fuzzLiars), s.below(fuzzPieces)
	if !s.open[s.links[peer]] {
		s.links[peer] = s.join(peer)
	}
	l := s.links[peer]
	note := func(id wire.NoteID, m wire.Message) {
		s.say(l, &wire.Offer{IDs: []wire.NoteID{id}})
		s.say(l, m)
	}
	switch s.below(15) {
	case 0, 1:
		if m, err := wire.Decode(s.take(s.below(128))); err == nil {
			s.say(l, m)
		}
	case 2:
		s.run(time.Duration(s.below(32))*TickEvery, nil)
	case 3:
		delete(s.open, l)
		s.step(LinkDown{l})
	case 4:
		s.offerAll(l)
		s.serve(l, s.version)
	case 5, 6:
		c, _ := s.claims(i)
		note(c.ID, c)
	case 7:
		c, data := s.claims(i)
		leaves, at := s.leaves(i, data), s.below(2)
		sworn := s.leaves(i, s.version(i))[at]
		note(ledger.NoteAbout(ledger.EvidenceNote, c.Signer), &wire.Evidence{Claims: []wire.Claims{*c}, Leaf: leaves[at],
			Proof: merkle.Prove(leaves, at), Truth: s.as(peer).Testify(int64(2*i+at), sworn)})
	case 8:
		witness, lie := 1+s.below(fuzzPeers-1), s.leaves(i, s.version(i))[0]
		if witness > fuzzLiars {
			lie = s.leaves(i, s.piece(i))[0]
		}
		note(ledger.NoteAbout(ledger.EvidenceNote, witness), &wire.Evidence{Offence: wire.Perjury,
			Lie: s.as(witness).Testify(int64(2*i), lie), Truth: s.as(peer).Testify(int64(2*i), s.leaves(i, s.version(i))[0])})
	case 9:
		for _, m := range s.heard(l) {
			if open, ok := m.(*wire.Open); ok {
				s.say(l, &wire.Opening{Piece: open.Piece, Leaves: s.leaves(open.Piece, s.version(open.Piece))})
			}
		}
	case 10:
		s.say(l, []wire.Message{&wire.Lost{Piece: i}, &wire.Bad{Piece: i}, &wire.Want{Pieces: []int{i}},
			&wire.Open{Piece: i, Root: s.pieces.root[i]}, &wire.WantNotes{Brief: i%2 == 0, IDs: s.notes.log}, &wire.Doubt{Piece: i}, &wire.Recap{},
			&wire.Pulse{Clock: s.now.Microseconds(), Finished: true, Parting: true, Ages: make([]byte, fuzzPeers)}}[s.below(8)])
	case 11:
		s.give(l, i, s.version(i))
	case 12:
		farewell := s.as(peer).SignFarewell(dataset.Hash{})
		farewell.Peer = s.below(fuzzPeers)
		note(ledger.NoteAbout(ledger.FarewellNote, farewell.Peer), farewell)
	case 13:
		s.deliverAll(l, i)
	case 14:
		s.pose(l, i)
	}
}

// pose has a liar say anything of its own state, and entrust a piece. The peer may turn thin too.
func (s *script) pose(l LinkID, i int) {
	flag := func() bool { return s.below(2) == 1 }
	wild := func() int64 { return int64(int8(s.below(256))) << s.below(46) } // all that the wire can carry
	s.say(l, &wire.Pulse{Clock: wild(), Gap: wild(), LeastGap: wild(), Held: s.below(256) << s.below(23),
		Finished: flag(), Parting: flag(), Thin: flag(), Ample: flag(), Swamped: flag(), Ages: make([]byte, s.below(2)*fuzzPeers)})
	s.say(l, &wire.Have{Fresh: flag(), Runs: []wire.Run{{From: i, To: i + 1}}})
	if s.below(8) == 0 {
		s.uplink.limit, s.uplink.capacity, s.uplink.cut, s.pulls.peak = 100, 100, s.now, 1e4
	}
}

// insist fails the test at any effect that breaks a promise.
func (r *rig) insist(effect Effect) {
	switch e := effect.(type) {
	case Store:
		if (e.Settled || r.job.Rule != job.Checksum) && !bytes.Equal(e.Data, r.piece(e.Index)) {
			r.t.Fatalf("stores a forgery of piece %d", e.Index)
		}
	case Settle:
		if r.pieces.root[e.Piece] != r.job.Root(e.Piece, r.piece(e.Piece)) {
			r.t.Fatalf("settles a forgery of piece %d", e.Piece)
		}
	case Complete:
		for i := range r.pieces.count {
			if !bytes.Equal(r.disk[i], r.piece(i)) {
				r.t.Fatalf("completes without piece %d", i)
			}
		}
	case Convicted:
		if e.Peer > fuzzLiars {
			r.t.Fatalf("convicts peer %d", e.Peer)
		}
	case Fail:
		r.t.Fatal(e.Err)
	case Send:
		if _, err := wire.Decode(wire.Encode(nil, e.Message)); err != nil {
			r.t.Fatalf("%v: %+v", err, e.Message)
		}
	}
}

// FuzzStep lets three liars of eight say anything, in any order.
func FuzzStep(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for n := range 30 {
		moves := make([]byte, 1000)
		random.Read(moves)
		f.Add(uint8(n), moves)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // a run leaves nothing alive
	f.Fuzz(func(t *testing.T, rule uint8, moves []byte) {
		moves = moves[:min(len(moves), 2000)] // mutation would grow them, and slow every run
		s := script{rig: newRig(t, fuzzRules[int(rule)%len(fuzzRules)], fuzzPeers, fuzzPieces, nil), rest: moves}
		s.watch = s.insist
		for len(s.rest) > 0 {
			s.move()
		}
		s.run(2*time.Second, nil)
		if slices.ContainsFunc(s.notes.farewells[1+fuzzLiars:], func(d *wire.Farewell) bool { return d != nil }) {
			t.Error("believes a farewell that was never signed")
		}
		if slices.Max(s.hints.heard) > s.now || len(s.uplink.unsent) > 2*s.pieces.count {
			t.Errorf("has heard of peers at %v, and has yet to entrust %v", s.hints.heard, s.uplink.unsent)
		}
		if samples := len(Samples(s.job, s.cfg.Key)); s.chunkReads > samples+fuzzLiars {
			t.Errorf("read %d single chunks, for %d samples and %d liars", s.chunkReads, samples, fuzzLiars)
		}
	})
}

// FuzzRecords starts a peer from any records, with any bytes where its first piece should be.
func FuzzRecords(f *testing.F) {
	r := newRig(f, job.Quorum, fuzzPeers, fuzzPieces, nil)
	claim := func(root dataset.Hash) *wire.Claims { return r.as(1).SignClaims([]wire.Claim{{Piece: 3, Root: root}}) }
	one, other := claim(dataset.Hash{1}), claim(dataset.Hash{2})
	f.Add(wire.Encode(nil, one), wire.Encode(nil, other), r.piece(0))
	f.Add(wire.Encode(nil, &wire.Evidence{Offence: wire.Equivocation, Claims: []wire.Claims{*one, *other}}), wire.Encode(nil, r.as(2).SignFarewell(dataset.Hash{})), r.forgery(0))
	f.Fuzz(func(t *testing.T, first, second, piece []byte) {
		peer := newRig(t, job.Quorum, fuzzPeers, fuzzPieces, func(c *Config) {
			c.Records, c.Pieces = [][]byte{first, second}, []Held{{Index: 0, Root: c.Job.Root(0, r.piece(0)), Settled: true}}
		})
		peer.disk[0], peer.watch = piece, peer.insist
		peer.run(2*time.Second, nil)
		if peer.pieces.held.Has(0) && !bytes.Equal(peer.disk[0], r.piece(0)) {
			t.Error("holds a rotten piece")
		}
	})
}
