package verify_test

import (
	"testing"

	"mete/internal/job"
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
	p.Do(func() { p.State.Standstill(false) })
	p.Do(func() { p.State.Standstill(false) })
	if p.Err == "" || p.Disk[0].Saved {
		t.Errorf("the disk has %+v after the failure %.40q", p.Disk[0], p.Err)
	}
}
