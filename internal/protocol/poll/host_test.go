package poll_test

import (
	"testing"
	"time"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

func TestAGuestThatNeverStopsAskingGetsATrickleFromAnIdleHost(t *testing.T) {
	h := newHost(job.Crash, 4)
	h.Offer(0, True)
	h.take(step.LinkUp{Link: 1, Peer: 1, Visit: true})
	want, served := &wire.Want{Pieces: []int{0}}, 0
	askOn := func() {
		for served < 100 && len(h.ask(1, want)) > 0 {
			served++
		}
	}
	askOn()
	for now := step.TickEvery; now < time.Minute; now += step.TickEvery {
		h.out.Reset()
		if h.Poller.Tick(now, 0); len(only[step.Serve](h.out.Effects)) > 0 {
			served++
			askOn()
		}
	}
	if served < 12 || served > 20 {
		t.Errorf("in a minute it got %d pieces, of a job of 4", served)
	}
	h.take(step.LinkUp{Link: 2, Peer: 2, Visit: true})
	if len(only[step.Serve](h.ask(2, want))) != 1 {
		t.Error("another guest has to wait for it")
	}
}

func TestAHostKeepsOnlySoManyVisitsOpen(t *testing.T) {
	const members, visitBytes, allowed = 10_000, 35_000, 80 << 20
	h := newHost(job.Crash, 1)
	h.Offer(0, True)
	open := 0
	for peer := 1; peer <= members; peer++ {
		open += 1 - len(only[step.Hangup](h.take(step.LinkUp{Link: step.LinkID(peer), Peer: peer, Visit: true})))
		if len(only[step.Serve](h.ask(step.LinkID(peer), &wire.Want{Pieces: []int{0}}))) != 1 {
			t.Fatalf("visitor %d is not served", peer)
		}
	}
	if open*visitBytes > allowed {
		t.Errorf("%d visits are open", open)
	}
}
