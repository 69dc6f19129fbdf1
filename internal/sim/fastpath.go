package sim

import (
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/wire"
)

// A FastPath names what the honest peers run beside the three packages that carry the promises.
type FastPath string

// The promises must hold with each.
const (
	Shipped FastPath = "shipped"
	None    FastPath = "none"
	Hostile FastPath = "hostile"
)

var fastPaths = map[FastPath]func(protocol.Core) protocol.FastPath{
	Shipped: protocol.NewFastPath,
	None:    func(protocol.Core) protocol.FastPath { return absent{} },
	Hostile: func(c protocol.Core) protocol.FastPath { return &saboteur{Core: c} },
}

// Known reports whether f is one of the three.
func (f FastPath) Known() bool { return fastPaths[f] != nil }

// In gives nights this fast path. The backstop alone is slow, so it is given six hours.
func (f FastPath) In(night func(seed uint64) Config) func(seed uint64) Config {
	return func(seed uint64) Config {
		c := night(seed)
		if c.FastPath = f; f != Shipped {
			c.Limit = 6 * time.Hour
		}
		return c
	}
}

// absent does nothing at all.
type absent struct{}

func (absent) SetTime(time.Duration)     {}
func (absent) Step(step.Event)           {}
func (absent) Changed(verify.Changes)    {}
func (absent) Unneeded() bool            { return true }
func (absent) Describe(*protocol.Status) {}

// A saboteur is a fast path that works against its own peer. It proposes every read, has anything
// signed, hands in false notes and whatever it is sent, floods its links, and reaches for what is not its own.
// It sends forged bytes too, except under the crash rule, where every member's copy is believed.
type saboteur struct {
	absent
	protocol.Core
	links   []step.LinkID
	peers   map[step.LinkID]int
	dialing int
	loading bool
	notes   []wire.Message // that it has been sent, to replay and to alter
	ticks   int
}

func (s *saboteur) Step(event step.Event) {
	switch e := event.(type) {
	case step.Tick:
		if s.ticks++; s.ticks%5 == 0 && s.View.Pieces() > 0 {
			s.sabotage()
		}
	case step.LinkUp:
		if s.peers == nil {
			s.peers = map[step.LinkID]int{}
		}
		if s.links, s.peers[e.Link] = append(s.links, e.Link), e.Peer; e.Dialed {
			s.dialing--
		}
	case step.DialFailed:
		s.dialing--
	case step.LinkDown:
		s.forget(e.Link)
	case step.Received:
		s.receive(e)
	}
}

func (s *saboteur) forget(link step.LinkID) {
	s.links = slices.DeleteFunc(s.links, func(l step.LinkID) bool { return l == link })
	delete(s.peers, link)
}

func (s *saboteur) receive(e step.Received) {
	s.Door.Offer(e.Copy)
	switch m := e.Message.(type) {
	case *wire.Claims, *wire.Evidence, *wire.Farewell, *wire.Opening, *wire.Roots:
		s.Door.Note(s.peers[e.Link], m)
		s.Door.Note(s.Rand.IntN(s.View.Job.Peers), m)
		if len(s.notes) < 64 {
			s.notes = append(s.notes, m)
		}
	}
}

func (s *saboteur) sabotage() {
	v, j := s.View, s.View.Job
	piece, peer := s.Rand.IntN(v.Pieces()), s.Rand.IntN(j.Peers)
	for n := 0; n < v.Pieces() && s.Account.HasRoom() && s.ticks%50 == 5; n++ {
		s.Account.Read((piece + n) % v.Pieces())
	}
	s.Account.Read(piece)
	s.Door.Sign([]int{piece, piece})
	if !s.loading {
		s.loading = true
		s.Door.Open(piece, func(*wire.Opening) { s.loading = false })
	}
	for _, m := range s.falseNotes(piece, peer) {
		s.Door.Note(peer, m)
	}
	for _, e := range []step.Effect{step.Read{Piece: piece}, step.Drop{Piece: piece}, step.Complete{}, step.FleetDone{}} {
		s.Out.Emit(e)
	}
	if link := step.LinkID(s.Rand.IntN(4 * s.ticks)); !slices.Contains(s.links, link) {
		s.Out.Emit(step.Hangup{Link: link})
	}
	if len(s.links)+s.dialing < 4 && peer != v.Self {
		s.dialing++
		s.Out.Emit(step.Dial{Peer: peer})
	}
	if len(s.links) > 0 {
		s.flood(s.links[s.Rand.IntN(len(s.links))], piece, peer)
	}
}

// falseNotes returns statements in a peer's name that it did not make.
func (s *saboteur) falseNotes(piece, peer int) []wire.Message {
	junk := dataset.Hash{byte(s.ticks), 1}
	claims := wire.Claims{Signer: peer, Seq: s.View.Ledger.Batches(peer), Claims: []wire.Claim{{Piece: piece, Root: junk}}}
	if len(s.notes) > 0 {
		if heard, ok := s.notes[s.Rand.IntN(len(s.notes))].(*wire.Claims); ok {
			claims.Signer, claims.Signature = heard.Signer, heard.Signature
		}
	}
	notes := []wire.Message{
		&claims,
		&wire.Farewell{Peer: peer, Contents: junk},
		&wire.Evidence{Offence: wire.Equivocation, Claims: []wire.Claims{claims, claims}},
		&wire.Evidence{Offence: wire.Perjury, Lie: wire.Testimony{Witness: peer}, Truth: wire.Testimony{Witness: peer, Leaf: junk}},
		&wire.Opening{Piece: piece, Leaves: make([]dataset.Hash, s.View.Job.Layout.Piece(piece).Chunks), Claims: []wire.Claims{claims}},
		&wire.Roots{Roots: []dataset.Hash{junk}},
	}
	return notes[s.ticks/5%len(notes):][:1]
}

func (s *saboteur) flood(link step.LinkID, piece, peer int) {
	v, j := s.View, s.View.Job
	if s.Rand.IntN(50) == 0 {
		s.Out.Emit(step.Hangup{Link: link})
		s.forget(link)
		return
	}
	s.Out.Send(link, &wire.Heartbeat{Ages: make([]byte, 4096)})
	if batches := v.Ledger.Batches(peer); batches > 0 {
		s.Out.Send(link, v.Ledger.Batch(peer, s.Rand.IntN(batches), nil))
	}
	if j.Rule != job.Crash {
		forged := make([]byte, j.Layout.Piece(piece).Size)
		s.Out.Send(link, &wire.Piece{Index: piece, Check: wire.CheckOf(j.Root(piece, forged)), Data: forged})
	} else if v.Held().Has(piece) {
		s.Out.Emit(step.Serve{Link: link, Piece: piece, Check: wire.CheckOf(v.Root(piece))})
	}
}
