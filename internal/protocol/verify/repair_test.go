package verify_test

import (
	"testing"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
)

// Under the crash rule other bytes can have a piece's root, so only the checksum can judge a repair.
func TestAFileThatHasMatchedIsHashedAgainAfterARepair(t *testing.T) {
	c := Config(job.Crash, 3, 1, 2)
	c.Files[0].Checksum = true
	p := NewStage(c).NewPeer(0).Start()
	p.Offer(0, True)
	p.Offer(1, True)
	if p.Tick(step.TickEvery); !p.State.Complete() {
		t.Fatal("the copy is not complete")
	}
	clear(p.Fed)
	p.Rot(0)
	p.Offer(0, True)
	if p.Tick(step.TickEvery); !p.State.Complete() {
		t.Fatal("the copy was not repaired")
	} else if p.Fed[0] != True {
		t.Error("the repair was not hashed")
	}
}
