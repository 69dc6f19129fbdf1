package poll_test

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
)

// A table of connections may be full for an hour. The peer must not then rest for another, nor give each silent liar one.
func TestDialsThatFailAtOnceStretchNeitherTheRestNorTheLimit(t *testing.T) {
	h, last := newHost(job.Quorum, 8), time.Duration(0)
	for now := time.Second; now < time.Hour; now += time.Second {
		h.out.Reset()
		h.Poller.Tick(now, 0)
		for n := 0; n < len(h.out.Effects); n++ {
			if v, ok := h.out.Effects[n].(step.Visit); ok {
				if last = now; v.Limit > 4*time.Second {
					t.Fatalf("after %v a visit may take %v, though none has run out of time", now, v.Limit)
				}
				h.Poller.Step(now, step.DialFailed{Peer: v.Peer, Visit: true})
			}
		}
		if now-last > 31*time.Second {
			t.Fatalf("it has dialled nobody from %v to %v", last, now)
		}
	}
}

func TestTheLimitGrowsWithinACircleIfEveryVisitRunsOutOfTime(t *testing.T) {
	p, link := fleet(job.Crash, 800, 300, 60)[0], step.LinkID(0)
	for p.Now < 10*time.Minute {
		p.Tick(time.Second)
		for _, v := range only[step.Visit](p.Drain()) {
			if link++; v.Limit >= 16*time.Second {
				return
			}
			p.Step(step.LinkUp{Link: link, Peer: v.Peer, Dialed: true, Visit: true})
		}
	}
	t.Errorf("after %v and %d visits, none may take 16 s", p.Now, link)
}

// With no roster, the picks of one member reach the others by the fast path. If those passed for the job's pace, the members would pick one after another.
func TestATrickleOfDeltasDoesNotPutOffReading(t *testing.T) {
	for _, c := range []struct {
		name  string
		gains []int // pieces in each period, which come as deltas of an eighth unless the count is negative
		reads bool
	}{
		{"a trickle", []int{80, 0, 0, 2, 0, 2}, true},
		{"a fair part of the best pace", []int{80, 0, 0, 11, 0, 11}, false},
		{"whole pieces that fill the link", []int{80, -10, -10, -10, -10, -10}, false},
	} {
		h, next := newHost(job.Crash, 160), 0
		read := watch[step.Read](h.Peer)
		for period, gain := range c.gains {
			for range max(gain, -gain) {
				if h.Offer(next, coretest.True); gain > 0 {
					h.Discount(28 << 10)
				}
				next++
			}
			h.Do(func() { h.Poller.Tick(time.Duration(period+1)*10*time.Second, 0) })
		}
		if len(*read) > 0 != c.reads {
			t.Errorf("after %s it has read %d pieces", c.name, len(*read))
		}
	}
}
