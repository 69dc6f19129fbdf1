package verify_test

import (
	"testing"
	"time"

	"mete/internal/protocol/coretest"
)

// The liars have taken over the first readers of a piece while this peer was switched off.
func TestAPeerThatResumesLateHearsItsFleetBeforeItTakesASmallQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		early   bool // the liars vote before the fleet has been heard
		knowers int  // honest members that have the piece
	}{"the fleet has it": {true, 38}, "one member has it": {true, 1}, "the liars wait": {false, 1}} {
		p, liars, honest := aimedAt(false)
		p.Config.ResumedLate, p.Slow = true, true
		p.Start()
		forge := func() {
			for _, liar := range liars {
				p.Vouch(liar, 0, coretest.Forged)
			}
		}
		if c.early {
			forge()
		}
		for _, peer := range honest[:c.knowers] {
			p.Vouch(peer, 0, coretest.True)
		}
		for range 2 {
			p.Do(func() { p.State.Canvassed() })
		}
		forge()
		if p.Tick(time.Second); p.Offer(0, coretest.Forged) {
			t.Errorf("%s: the forgery is taken", name)
		} else if !p.Offer(0, coretest.True) && !p.State.Disputed(0) {
			t.Errorf("%s: the peer neither takes the true piece nor may read it", name)
		}
	}
}
