package verify_test

import (
	"fmt"
	"testing"

	"mete/internal/job"
	"mete/internal/knownbug"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
)

// repairWithAForgery has a finished peer lose a piece, and take other bytes with the same root. From then on, all that it is offered is true.
// It returns nil if the peer ends with the true bytes.
func repairWithAForgery(t *testing.T, follows bool) error {
	c := Config(job.Crash, 3, 1, 2)
	c.Files[0].Checksum = true
	p := NewStage(c).NewPeer(0)
	if follows {
		p.Config.Self, p.Config.Key = step.Follower, nil
	}
	p.Start().Offer(0, True)
	p.Offer(1, True)
	if p.Tick(step.TickEvery); !p.State.Complete() {
		t.Fatal("the copy is not complete")
	}
	p.Rot(0)
	p.Slow = true
	forged := p.Offer(0, True) // only the checksum can tell it from the true piece
	if !forged {
		t.Fatal("the repair was not taken")
	}
	p.Watch = func(e step.Effect) {
		if store, ok := e.(step.Store); ok && store.Index == 0 {
			forged = false
		}
	}
	for range 100 {
		for len(p.Tasks) > 0 {
			if forged {
				p.Fed[0] = Forged
			}
			p.Finish(p.Tasks[0])
		}
		if p.Tick(step.TickEvery); p.State.Complete() && forged {
			t.Fatal("the forgery has passed")
		} else if p.State.Complete() {
			return nil
		}
		for i := range p.Disk {
			p.Vouch(1, i, True)
			p.Offer(i, True)
		}
		if p.State.Rereads().Has(0) {
			p.Read(0)
		}
	}
	return fmt.Errorf("it keeps the forgery, and its error is %q", p.Err)
}

func TestARepairThatFailsTheChecksumIsMadeAgain(t *testing.T) {
	t.Parallel()
	if err := repairWithAForgery(t, false); err != nil {
		t.Errorf("at a member: %v", err)
	}
	knownbug.Expect(t, "forged-repair-fails-follower", repairWithAForgery(t, true))
}
