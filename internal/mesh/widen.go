package mesh

import (
	"slices"
	"sync"
	"time"

	"mete/internal/wire"
)

// Nothing on a connection says whether it is the flow or the path that is full. So a mesh tries: it doubles the
// connections of its busy links, and keeps the new lanes only if the rate rises. A lane also wins its link a larger
// part of a full path, so the rate that counts is that of all such links together, whoever dialled them.

const (
	farDial = 40 * time.Millisecond // a link that took longer to make, which is two round trips, is far
	// A rate is measured over so many bytes of the fastest link, within these times.
	trialBytes               = 64 << 20
	leastTrial, longestTrial = 100 * time.Millisecond, time.Second
	steady                   = 1.08                 // times the rate before; one that still rises by itself would make any lane look good
	worthwhile               = 1.2                  // likewise
	fullQueue                = 5 * time.Millisecond // where packets queue for longer, the path itself is full
	// A near link that moves fewer bytes a second is held back by something else than its one connection.
	leastNearRate          = 10e6
	firstRest, longestRest = 4, 256 // periods, after a trial that failed
)

// A widener adds lanes to the near links of a mesh, or to the far ones. Those are judged
// apart, as a whole region may wait for a far link that carries little of this peer's traffic.
type widener struct {
	mesh    *Mesh
	far     bool
	active  chan struct{} // a piece has passed on a link that this side dialled
	fastest float64       // bytes a second of any such link, as last measured
}

// dialTime is how long a call took to make, less any wait for a busy processor if TCP can tell.
func dialTime(s *socket, began time.Time) time.Duration {
	if trip, _ := s.raw.roundTrip(); trip > 0 {
		return 2 * trip
	}
	return time.Since(began)
}

func (l *Link) far() bool { return l.dialTime > farDial }

// notePiece wakes the link's widener.
func (l *Link) notePiece(size int) {
	if l.far() {
		signal(l.mesh.farLinks.active)
	} else if l.Dialed && size > wire.LongPiece {
		signal(l.mesh.nearLinks.active)
	}
}

// run makes trials until the mesh closes.
func (w *widener) run() {
	var before float64
	for rest := firstRest; ; {
		select {
		case <-w.active:
		case <-w.mesh.ctx.Done():
			return
		}
		rate, busy := w.measure()
		rising := rate > before*steady
		if before = rate; len(busy) == 0 && !rising {
			w.sleep(longestTrial) // slow links should not pay for wake-ups
		}
		if len(busy) == 0 || rising {
			continue
		}
		for w.try(busy, &rate) {
			rest = firstRest
		}
		w.sleep(time.Duration(rest) * w.period())
		rest = min(4*rest, longestRest)
	}
}

// try doubles the connections of some links, and reports whether that has raised the rate.
func (w *widener) try(links []*Link, rate *float64) bool {
	var dials sync.WaitGroup
	added := make([]*lane, maxLanes*len(links))
	for i, l := range links {
		has, more := l.Lanes(), l.Lanes()+1
		if w.far { // where a trial takes seconds, and loss blurs a small gain
			more = max(more, 3)
		}
		for n := range min(more, min(max(w.mesh.laneQuota/len(links), 1), maxLanes)-has) {
			dials.Go(func() { added[i*maxLanes+n] = l.dialLane() })
		}
	}
	dials.Wait()
	if added = slices.DeleteFunc(added, func(n *lane) bool { return n == nil }); len(added) == 0 {
		return false
	}
	w.sleep(w.period()) // for slow start, and for the windows to follow
	before := *rate
	if *rate, _ = w.measure(); *rate > before*worthwhile {
		return true
	}
	for _, n := range added {
		n.retire()
	}
	return false
}

// links returns those whose rate counts. How far away a caller is, is not known.
func (w *widener) links() []*Link {
	return slices.DeleteFunc(w.mesh.beat.all(), func(l *Link) bool { return w.far && !l.far() })
}

// period is how long it takes to measure a rate. On far links that is eight round trips or so.
func (w *widener) period() time.Duration {
	period := leastTrial
	if w.fastest > leastNearRate {
		period = min(max(time.Duration(trialBytes/w.fastest*float64(time.Second)), leastTrial), longestTrial)
	}
	for _, l := range w.links() {
		if w.far {
			period = max(period, min(4*l.dialTime, 4*time.Second))
		}
	}
	return period
}

// measure watches the links for a period. It returns the bytes a second of them all, and those that lanes might help.
func (w *widener) measure() (rate float64, busy []*Link) {
	links, began, period := w.links(), time.Now(), w.period()
	moved, backlogs := make([]int64, len(links)), make([]int, len(links))
	for i, l := range links {
		moved[i] = -l.traffic.Load()
	}
	const looks = 8
	if !w.far {
		w.sleep(period)
	}
	for n := 0; w.far && n < looks; n++ {
		w.sleep(period / looks)
		for i, l := range links {
			if l.socket.raw.unsent() > 0 {
				backlogs[i]++
			}
		}
	}
	seconds, fastest := time.Since(began).Seconds(), int64(0)
	for i, l := range links {
		moved[i] += l.traffic.Load()
		if rate += float64(moved[i]) / seconds; l.Dialed {
			fastest = max(fastest, moved[i])
		}
	}
	w.fastest = float64(fastest) / seconds
	for i, l := range links {
		if _, queueing := l.socket.raw.roundTrip(); queueing > max(fullQueue, l.dialTime/16) {
			continue
		}
		if backlogs[i] > looks/2 || l.Dialed && 3*moved[i] >= fastest && float64(moved[i]) > leastNearRate*seconds {
			busy = append(busy, l)
		}
	}
	return rate, busy
}

func (w *widener) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-w.mesh.ctx.Done():
	}
}
