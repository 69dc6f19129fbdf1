package mesh

// A node that crashes hands on nothing. So each also offers its roll to its heirs while it runs: soon after the roll has changed,
// and now and then in case an heir has been lost. An entry is then lost only if all its holders and their heirs are lost together.
//
// The offer that follows a change has only what the node has heard itself. An inherited entry has just been given to three nodes, and
// while a fleet changes, its nodes disagree on who the heirs are. If each passed that entry on at once, its copies would multiply.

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
	var due time.Time // when that fires
	for failures := 0; ; {
		whole := false
		select {
		case <-h.life.Done():
			return
		case <-h.roll.grown:
			if backoff.Sleep(h.life, backoff.Jitter(spreadAfter)) != nil {
				return
			}
			whole = again != nil && !time.Now().Before(due)
		case <-again:
			whole = true
		}
		if whole {
			again = nil
		}
		var wait time.Duration
		if !h.offerRoll(whole) {
			wait, failures = backoff.Jitter(backoff.Doubled(spreadAfter, reintroduceEvery, failures)), failures+1
		} else if failures = 0; len(h.roll.addresses()) > 0 {
			wait = backoff.Jitter(h.roll.spreadGap())
		}
		if wait > 0 && (again == nil || wait < time.Until(due)) {
			again, due = time.After(wait), time.Now().Add(wait)
		}
	}
}

// takeNews begins an offer, which covers the changes so far. It reports whether the node has heard any of them itself.
func (r *roll) takeNews() (news bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case <-r.grown:
	default:
	}
	news, r.news = r.news, false
	return news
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
func (h *Host) offerRoll(whole bool) bool {
	self, open := h.introduction("")
	news, lines := h.roll.takeNews(), h.roll.ownLines
	switch {
	case h.enrolment.leaving.Load() || h.RollVersion() == "":
		return true
	case !open:
		return false
	case whole || followsRoster(self.id): // the members have yet to hear the goodbyes that a follower has inherited
		lines = h.roll.lines
	case !news:
		return true
	}
	ctx, cancel := context.WithTimeout(h.life, introduceTimeout)
	defer cancel()
	all := h.possibleHeirs(ctx, self)
	return len(all) == 0 || h.handOn(ctx, self, nil, all[:min(len(all), mostAtOnce)], lines)
}
