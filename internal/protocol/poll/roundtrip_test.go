package poll_test

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

func TestAVisitAllowsForTheSwarmsRoundTripUntilAQuickOneRefutesThat(t *testing.T) {
	const least = 4 * time.Second
	for trip, want := range map[time.Duration]time.Duration{0: least, time.Millisecond: least, 3 * time.Second: 24 * time.Second, time.Hour: 2 * time.Minute} {
		h, now := newHost(job.Crash, 8), time.Duration(0)
		h.Poller.TakeRoundTrip(trip)
		for len(only[step.Visit](h.out.Effects)) == 0 {
			now += time.Second
			h.Poller.Tick(now, 0)
		}
		first := only[step.Visit](h.out.Effects)[0]
		if first.Limit != want {
			t.Errorf("with round trips of %v, the first visit may take %v", trip, first.Limit)
		}
		h.take(step.LinkUp{Link: 1, Peer: first.Peer, Dialed: true, Visit: true})
		if next := only[step.Visit](h.ask(1, &wire.Answer{}))[0]; next.Limit != least {
			t.Errorf("with round trips of %v, a visit that took no time leaves the next %v", trip, next.Limit)
		}
	}
}
