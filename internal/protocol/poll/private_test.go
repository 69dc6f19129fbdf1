package poll_test

import (
	"slices"
	"testing"
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
)

// withPrivate starts a peer of four, none of whom answers, whose first pieces of 40 are private. It returns the pieces that it reads.
func withPrivate(pieces int) (p *coretest.Peer, read *[]int) {
	p, read = coretest.NewStage(coretest.Config(job.Crash, 4, 1, 40)).NewPeer(0), new([]int)
	p.Config.Reuse.Private = bitset.New(40)
	for i := range pieces {
		p.Config.Reuse.Private.Add(i)
	}
	p.Watch = func(e step.Effect) {
		if r, ok := e.(step.Read); ok {
			*read = append(*read, r.Piece)
		}
	}
	return p.Start(), read
}

func pass(p *coretest.Peer, seconds int) {
	for range seconds {
		p.Tick(time.Second)
	}
}

// The others may be keeping the rest private too, and waiting for these.
func TestPrivatePiecesAreReadLastButNotNever(t *testing.T) {
	p, read := withPrivate(20)
	if pass(p, 60); len(*read) == 0 || slices.Min(*read) < 20 {
		t.Fatalf("at first it read %v", *read)
	}
	if pass(p, 600); slices.Min(*read) >= 20 {
		t.Errorf("in the end it had read only %v", *read)
	}
}

func TestALongTryOfTheSumIsNoStall(t *testing.T) {
	p, read := withPrivate(40)
	if pass(p, 600); len(*read) > 0 {
		t.Fatalf("it read %v", *read)
	}
	p.Step(step.Tried{File: 0})
	if pass(p, 60); len(*read) == 0 {
		t.Error("it reads nothing, though the sum has failed")
	}
}

func TestAWholeFleetDoesNotSpendItsPatienceOnEachOthersPrivatePieces(t *testing.T) {
	stage := coretest.NewStage(coretest.Config(job.Crash, 2, 0, 40))
	peers := []*coretest.Peer{stage.NewPeer(0).Start(), stage.NewPeer(1).Start()}
	for _, p := range peers {
		p.Config.Patience, p.Config.Reuse.Private = time.Hour, bitset.New(40)
		for i := range 40 {
			p.Config.Reuse.Private.Put(i, p.Budget.Allows(i))
		}
		clear(p.Disk)
		p.Start()
	}
	for range 120 {
		for _, p := range peers {
			p.Tick(time.Second)
			p.Visit(peers)
		}
	}
	for _, p := range peers {
		if p.State.Released() == 0 {
			t.Error("after two minutes, it still keeps private what the other waits for")
		}
	}
}
