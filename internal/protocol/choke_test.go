package protocol

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

// Every link's answers and pulses come late, as they do through a full downlink.
func TestAChokedPeerAsksForLittle(t *testing.T) {
	r := newRig(t, job.Crash, 16, 8192, nil)
	r.slowVault = true
	links := []LinkID{r.join(1), r.join(2), r.join(3)}
	for _, l := range links {
		r.offerAll(l)
	}
	r.run(4*time.Second, nil)
	for range 500 {
		for _, l := range r.mesh.links {
			r.say(l.id, &wire.Pulse{Clock: (r.now - 3*time.Second).Microseconds(), Ages: make([]byte, 16)})
			if requests := l.flow.requests; len(requests) > 0 {
				r.give(l.id, requests[0].piece, r.piece(requests[0].piece))
			}
		}
		r.run(TickEvery, nil)
	}
	for _, id := range links {
		if queued := len(r.mesh.byID[id].flow.requests); queued > maxRequests-500 {
			t.Errorf("a link that brings ten pieces a second has been asked for more, and now owes %d", queued)
		}
	}
}

func TestAChokeEndsWithTheQueue(t *testing.T) {
	r := newRig(t, job.Crash, 16, 8192, nil)
	r.slowVault = true
	for _, peer := range []int{1, 2, 3} {
		r.join(peer)
	}
	for _, c := range []struct {
		latency, queued time.Duration
		choked          bool
	}{{2 * sluggish, sluggish, true}, {time.Second, time.Second, true}, {time.Second / 2, time.Second / 5, false}} {
		for _, l := range r.mesh.links {
			l.flow.latency, l.gap = c.latency, l.leastGap+c.queued
		}
		if r.noticeChoking(); (r.now < r.pulls.choked) != c.choked {
			t.Errorf("with answers after %v and %v of queue, choked is %t", c.latency, c.queued, !c.choked)
		}
	}
}
