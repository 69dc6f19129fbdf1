package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/place"
	"mete/internal/protocol"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A siege is one honest node among nothing but hostile followers. The vault and the members never answer it.
type siege struct {
	*testing.T
	script  // for its moves alone
	cfg     protocol.Config
	core    *protocol.Peer
	clock   time.Duration
	links   []step.LinkID
	last    step.LinkID
	dialled []step.Dial
}

func (s *siege) do(e step.Event) {
	for _, effect := range s.core.Step(s.clock, e) {
		switch e := effect.(type) {
		case step.Hangup:
			s.links = slices.DeleteFunc(s.links, func(l step.LinkID) bool { return l == e.Link })
		case step.Dial:
			if e.Peer == step.Follower && s.cfg.Self != step.Follower {
				s.Fatalf("a member dials %s", e.Address)
			}
			s.dialled = append(s.dialled, e)
		case step.Read, step.ReadChunk:
			if s.cfg.Self == step.Follower {
				s.Fatal("a follower reads the vault")
			}
		case step.Store, step.Record, step.Accuse, step.Convicted, step.Fail, step.Complete, step.FleetDone:
			s.Fatalf("followers alone caused a %T", e)
		}
	}
	if len(s.links) > 420 {
		s.Fatalf("it keeps %d links", len(s.links))
	}
}

func (s *siege) node() wire.Node {
	return wire.Node{Address: fmt.Sprintf("n%d:1", s.below(256)), Place: place.Place{Zone: []string{"", fmt.Sprint(s.below(64))}[s.below(2)], Rack: []string{"", "b"}[s.below(2)]}}
}

// open makes a link, on which a follower mostly introduces itself.
func (s *siege) open(e step.LinkUp) {
	s.last++
	e.Link, e.Peer, e.Name, s.links = s.last, step.Follower, fmt.Sprint(s.below(256)), append(s.links, s.last)
	s.do(e)
	peers := &wire.Peers{From: s.node(), Nodes: []wire.Node{s.node(), s.node()}, Hungry: s.flag(), Exports: s.flag(), Brief: s.below(8) == 7}
	for _, m := range []wire.Message{&wire.Hello{Job: s.cfg.Job.ID}, peers}[:min(s.below(16), 2)] {
		if slices.Contains(s.links, e.Link) {
			s.do(step.Receive(s.cfg.Job, e.Link, m))
		}
	}
}

func (s *siege) message() wire.Message {
	j := s.cfg.Job
	i := s.below(j.Layout.Pieces())
	forged := slices.Repeat([]byte{0xee}, j.Layout.Piece(i).Size)
	ids := []wire.NoteID{{Kind: wire.NoteKind(s.below(3)), Peer: s.below(j.Peers)}}
	if m, err := wire.Decode(s.take(s.below(6))); err == nil {
		return m
	}
	messages := []wire.Message{
		&wire.Heartbeat{Held: s.below(256), Finished: s.flag(), Parting: s.flag(), Thin: s.flag(), Ages: make([]byte, j.Peers)},
		&wire.Have{Fresh: s.flag(), Runs: []wire.Run{{From: i, To: i + 1}}}, &wire.Have{Runs: []wire.Run{{To: j.Layout.Pieces()}}},
		&wire.Piece{Index: i, Check: wire.CheckOf(j.Root(i, forged)), Data: forged}, &wire.Want{Pieces: []int{i}}, &wire.Widen{},
		&wire.Offer{IDs: ids}, &wire.WantNotes{IDs: ids}, &wire.Report{Piece: i}, &wire.WantRoots{}, &wire.Compare{Versions: []wire.Version{{Piece: i}}},
	}
	return messages[s.below(len(messages))]
}

func (s *siege) attack() {
	switch move := s.below(12); {
	case move < 2:
		s.clock += time.Duration(1+s.below(5)) * step.TickEvery
		s.do(step.Tick{})
	case move < 4:
		s.open(step.LinkUp{Visit: s.below(8) == 0, Address: "caller:1"})
	case move < 6 && len(s.dialled) > 0:
		d := s.dialled[0]
		if s.dialled = s.dialled[1:]; d.Peer == step.Follower {
			s.open(step.LinkUp{Dialed: true, Address: d.Address})
		} else {
			s.do(step.DialFailed{Peer: d.Peer, Refused: s.flag()})
		}
	case len(s.links) == 0:
	case move == 6 && s.flag():
		link := s.links[0]
		s.links = s.links[1:]
		s.do(step.LinkDown{Link: link})
	default:
		s.do(step.Receive(s.cfg.Job, s.links[s.below(len(s.links))], s.message()))
	}
}

func FuzzHostileFollowers(f *testing.F) {
	for kind := range byte(12) {
		moves := make([]byte, 20_000)
		rand.NewChaCha8([32]byte{kind}).Read(moves)
		f.Add(kind, moves)
	}
	f.Fuzz(func(t *testing.T, kind byte, moves []byte) {
		c := coretest.Config([]job.Rule{job.Seal, job.Checksum, job.Quorum}[kind%3], 6, 2, fuzzPieces)
		c.Declaration.Liars *= float64(kind / 3 % 2)
		s := &siege{T: t, script: script{rest: moves}, cfg: coretest.NewStage(c).NewPeer(0).Config}
		if kind/6%2 == 1 {
			s.cfg.Self, s.cfg.Key = step.Follower, nil
		}
		s.core = protocol.New(s.cfg)
		for s.do(step.Join{Addresses: []string{"join:1"}}); len(s.rest) > 0; {
			s.attack()
		}
	})
}
