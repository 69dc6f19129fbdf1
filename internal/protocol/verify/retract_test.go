package verify_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	. "mete/internal/protocol/coretest"
	"mete/internal/wire"
)

func TestAMisledPeerThatFailsLeavesNoContestedReadAsSaved(t *testing.T) {
	p := NewStage(Config(job.Checksum, 4, 1, 8)).NewPeer(0)
	p.Slow = true
	p.Start()
	p.Tasks, p.Slow, p.Flips = nil, false, 100
	for i := range 2 {
		p.Read(i)
		p.Do(func() { p.State.Sign([]int{i}) })
		p.Note(i+1, p.Notary(i+1).SignClaims(0, []wire.Claim{{Piece: i, Root: p.Root(i, True)}}))
	}
	p.Note(3, p.Notary(3).SignClaims(0, []wire.Claim{{Piece: 0, Root: p.Root(0, True)}}))
	for range 100 {
		p.Tick(time.Minute)
	}
	if !p.State.Misled() || p.Err != "" || !strings.Contains(p.Core.Status().Waiting, "outvoted") {
		t.Fatalf("a misled peer should wait and say why, but it says %q, and its failure is %q", p.Core.Status().Waiting, p.Err)
	}
	// Two quorums that disagree do fail it.
	list := ledger.NewRootList(slices.Repeat([]dataset.Hash{p.Root(0, Other)}, 8))
	for peer := 2; peer <= 3; peer++ {
		p.Note(peer, p.Notary(peer).SignFarewell(list.Contents()))
	}
	if p.Note(2, list.Page(0)); p.Err == "" || p.Disk[1].Saved {
		t.Errorf("the disk has %+v after the failure %.40q", p.Disk[1], p.Err)
	}
}
