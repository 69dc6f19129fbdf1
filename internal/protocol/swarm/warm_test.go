package swarm

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/place"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/wire"
)

// indifferent is advice to pull any piece, in no hurry.
type indifferent struct {
	Advice
	pullable, urgent bitset.Set
}

func (a indifferent) Pullable() bitset.Set { return a.pullable }
func (a indifferent) Urgent() bitset.Set   { return a.urgent }

// newFastSwarm returns a member that receives 80 MB/s of a file, and two of its neighbours.
func newFastSwarm(t *testing.T, size int64) (s *Swarm, asked, other *link) {
	const peers = 20
	j, err := job.New(job.Spec{Peers: peers, ChunkSize: 10_000, PieceChunks: 48, Rule: job.Crash, Seed: "1",
		Declaration: job.Declaration{Beta: 0.25, Risk: 1e-9}, Files: dataset.ListOf([]dataset.File{{Size: size, Version: "1"}})})
	if err != nil {
		t.Fatal(err)
	}
	out := new(step.Out)
	s = New(Config{View: &verify.New(&ledger.Notary{Job: j, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, out).View, Out: out, Rand: rand.New(rand.NewPCG(1, 1)),
		Places: make([]place.Place, peers), Speeds: step.Speeds{Down: 80e6}})
	advice := indifferent{pullable: bitset.New(s.view.Pieces()), urgent: bitset.New(s.view.Pieces())}
	advice.pullable.AddRange(0, s.view.Pieces())
	s.Join(advice, nil)
	s.flow.Pulled(8e6, 0)
	dial := func(peer int) *link {
		return s.addLink(step.LinkUp{Link: step.LinkID(peer), Peer: peer, Dialed: true}, place.SameRack)
	}
	return s, dial(1), dial(2)
}

func TestANeighbourIsAskedFirstForWhatItHasInMemory(t *testing.T) {
	const fresh, cold, warm, warmer, elsewhere = 1, 2, 3, 4, 5
	for name, c := range map[string]struct {
		small, bound, otherBound, otherWarm, otherDry, starved bool
		want                                                   []int
	}{
		"a disk with time to spare":             {want: []int{fresh, warmer, warm, cold}},
		"a copy that stays in memory":           {small: true, want: []int{fresh, cold}},
		"a busy disk beside an idle one":        {bound: true, want: []int{warmer, warm, fresh}},
		"a busy disk beside a warm piece":       {bound: true, otherBound: true, otherWarm: true, want: []int{warmer, warm, fresh}},
		"two busy disks":                        {bound: true, otherBound: true, want: []int{warmer, warm, fresh, cold}},
		"a busy disk that is the only source":   {bound: true, otherDry: true, want: []int{warmer, warm, fresh, cold}},
		"a busy disk while little else arrives": {bound: true, starved: true, want: []int{warmer, warm, fresh, cold}},
	} {
		t.Run(name, func(t *testing.T) {
			size := int64(2 * cachedBytes)
			if c.small {
				size = cachedBytes
			}
			s, asked, other := newFastSwarm(t, size)
			offer := func(l *link, piece int) {
				l.have.Add(piece)
				s.noteWarm(l, wire.Run{From: piece, To: piece + 1})
			}
			offer(asked, fresh)
			offer(asked, cold)
			asked.fresh.Add(fresh)
			s.SetTime(time.Second, time.Second, false)
			offer(asked, warm)
			offer(asked, warmer)
			other.have.AddRange(warm, warmer+1) // so the cold piece is the rarer
			if c.otherWarm {
				offer(other, elsewhere)
			}
			if c.starved {
				s.starved = 2 * time.Second
			}
			asked.diskBound, other.diskBound, other.stream.dry = c.bound, c.otherBound, c.otherDry
			count := 4
			if c.small {
				count = 2
			}
			if got := s.pick(asked, count); !slices.Equal(got, c.want) {
				t.Errorf("it asked for %v, not %v", got, c.want)
			}
		})
	}
}
