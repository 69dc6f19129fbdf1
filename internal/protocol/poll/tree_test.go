package poll_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/sim"
)

// tangle returns the live peers of a fleet, by member, with a few small files. Each has matched some
// and then lost a piece, holds forgeries of others, and has nothing of the rest.
func tangle(seed uint64) (live, hosts []*Peer) {
	r := rand.New(rand.NewPCG(seed, 0))
	peers := 5 + 2*r.IntN(2)
	faulty := peers / 2
	c := Config(job.Checksum, peers, faulty, 1)
	c.Seed, c.Declaration.Liars = seed, float64(1+r.IntN(2)*(faulty-1))/float64(peers)
	c.Files = slices.Repeat([]sim.File{{Size: int64(64 * (1 + r.IntN(2))), Checksum: true}}, 2+r.IntN(2))
	var begun []int
	for file := range c.Files {
		if r.IntN(3) > 0 {
			begun = append(begun, file)
		}
	}
	stage, hosts := NewStage(c), make([]*Peer, peers)
	for self := range peers - faulty {
		p := stage.NewPeer(self).Start()
		hosts[self] = p
		for _, file := range begun {
			first, end := stage.Job.Layout.FilePieces(file)
			version := Forged
			switch r.IntN(3) {
			case 0:
				version = True
			case 2:
				end = first + 1
			}
			for i := first; i < end; i++ {
				p.Offer(i, version)
			}
			if version == True {
				p.Rot(first)
			}
		}
	}
	return hosts[:peers-faulty], hosts
}

// The passes wait for untried files, so those must not wait for the passes. Few tangles tell: these three did.
func TestALossAfterAMatchHoldsUpNoOtherFile(t *testing.T) {
	for _, seed := range []uint64{4209, 5124, 7175} {
		live, hosts := tangle(seed)
		for round := time.Duration(0); slices.ContainsFunc(live, func(p *Peer) bool { return !p.State.Complete() }); round++ {
			if round == 60 {
				t.Fatalf("seed %d: the fleet stands still", seed)
			}
			for _, p := range live {
				p.Tick((10 + round*round*round) * time.Second)
				p.Visit(hosts)
			}
		}
	}
}
