package mesh

// A node that crashes hands on nothing. So each also offers its roll to its heirs while it runs: soon after the roll has changed,
// and now and then in case an heir has been lost. An entry is then lost only if all its holders and their heirs are lost together.

import (
	"context"
	"time"

	"mete/internal/backoff"
)

const (
	// spreadAfter lets changes gather, so that a fleet which starts all at once makes few calls, and one that is being replaced makes few copies.
	spreadAfter = time.Minute
	// An unchanged roll is offered again at these gaps. Heirs are few and have all the entries, so they replace a lost heir sooner.
	spreadEvery, heirSpreadsEvery = 2 * time.Hour, 10 * time.Minute
)

// spreadRoll runs for the Host's whole life.
func (h *Host) spreadRoll() {
	var again <-chan time.Time
	for failures := 0; ; {
		select {
		case <-h.life.Done():
			return
		case <-h.roll.grown:
			if backoff.Sleep(h.life, backoff.Jitter(spreadAfter)) != nil {
				return
			}
		case <-again:
		}
		select {
		case <-h.roll.grown: // this offer covers it
		default:
		}
		if again = nil; !h.offerRoll() {
			again, failures = time.After(backoff.Jitter(backoff.Doubled(spreadAfter, reintroduceEvery, failures))), failures+1
		} else if failures = 0; len(h.roll.addresses()) > 0 {
			again = time.After(backoff.Jitter(h.roll.spreadGap()))
		}
	}
}

func (r *roll) spreadGap() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.inherited) < spreadEvery {
		return heirSpreadsEvery
	}
	return spreadEvery
}

// offerRoll reports false if the roll has yet to reach an heir.
func (h *Host) offerRoll() bool {
	self, open := h.introduction("")
	if h.enrolment.leaving.Load() || h.RollVersion() == "" {
		return true
	} else if !open {
		return false
	}
	ctx, cancel := context.WithTimeout(h.life, introduceTimeout)
	defer cancel()
	all := h.possibleHeirs(ctx, self)
	return len(all) == 0 || h.handOn(ctx, self, nil, all[:min(len(all), mostAtOnce)])
}
