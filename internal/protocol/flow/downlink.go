package flow

import (
	"slices"
	"time"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// downlink keeps a peer from drowning in what it asks for.
//
// Each link has its own windows and timeouts. Where the way in is so thin that the
// windows add up to seconds, every neighbour looks slow. A peer that blamed them would
// ask again elsewhere and dial more, and so lengthen the queue for good. Instead it
// takes the delay that all links share for its own, and asks for less until that falls.
type downlink struct {
	delay  time.Duration // how long messages queue on their way in; 0 unless that is long
	scale  float64       // of every window, from leastScale to 1
	wary   time.Duration // until then, the queue is expected to come back
	hiccup time.Duration // until then, lateness is put down to a busy processor, which narrow windows would only give more to do
}

const leastScale = 1.0 / 64

// Congested reports whether the way in has been full within the last minute.
func (c *Controller) Congested() bool { return c.now < c.downlink.wary }

// Crowded reports whether it has been so for long enough to halve the windows.
func (c *Controller) Crowded() bool { return c.downlink.scale < 0.5 }

// Delay is how long messages queue on their way in, or 0 if that is not long.
func (c *Controller) Delay() time.Duration { return c.downlink.delay }

// WatchDownlink measures the delay, and sets the scale by it.
func (c *Controller) WatchDownlink(elapsed time.Duration, paths []Path) {
	d, delay := &c.downlink, c.sharedDelay(paths)
	d.delay = max(d.delay-elapsed/2, 0)
	if delay > LongQueue {
		// It rises by steps, since the end of a pause or a partition also brings some very late heartbeats.
		d.delay = max(d.delay, min(delay, d.delay+4*elapsed))
	}
	if elapsed > 3*step.TickEvery {
		d.hiccup = c.now + 3*time.Second
	}
	switch {
	case delay > LongQueue && c.now >= d.hiccup:
		d.wary = c.now + memory
		d.scale /= 1 + 0.7*elapsed.Seconds()
	case delay < LongQueue/8 && float64(len(paths))*c.queued() < c.Peak:
		// Full windows would drain in a second, so the queue was a passing thing, such as a burst from the vault.
		d.scale *= 1 + 1.5*elapsed.Seconds()
	case delay < LongQueue/2:
		d.scale *= 1 + 0.4*elapsed.Seconds()
	}
	d.scale = min(max(d.scale, leastScale), 1)
}

// sharedDelay is how late heartbeats come. Neither measure of that will do alone. A link
// made behind a full queue takes it for distance, so only some show the way in to be slow;
// but a few liars could show that too, so most round trips must be as long.
// Liars can be all of the inbound links, so that must also hold of the links that this peer dialled.
func (c *Controller) sharedDelay(paths []Path) time.Duration {
	var room [3][32]time.Duration
	ins, trips, chosen, late := room[0][:0], room[1][:0], room[2][:0], false
	for _, p := range paths {
		late = late || max(p.In, p.Echo) > LongQueue/2
		if in := max(p.In, p.Overdue); p.Echo > 0 || in > LongQueue {
			ins, trips = append(ins, in), append(trips, max(p.Echo, in))
			if p.Dialed {
				chosen = append(chosen, max(p.Echo, in))
			}
		}
	}
	if len(ins) < 3 || !late && !c.Congested() { // silence alone is likelier a partition
		return 0
	}
	slices.Sort(ins)
	slices.Sort(trips)
	delay := min(ins[len(ins)*3/4], trips[len(trips)/4], memory/4)
	if slices.Sort(chosen); len(chosen) > 0 {
		delay = min(delay, chosen[len(chosen)/4])
	}
	return delay
}

// Scaled narrows a window, to no less than least.
func (c *Controller) Scaled(window, least int) int {
	return min(window, max(int(float64(window)*c.downlink.scale), least))
}

// bearable narrows a window of pieces. The scale recovers while little is asked for, so for
// a while the links also share a second's worth between them, or they would all burst at once.
func (c *Controller) bearable(window, links int) int {
	unit := min(c.pieceSize, wire.LongPiece)
	if c.liars { // or squatters could narrow the useful links by adding idle ones
		links = min(links, 2*usualLinks)
	}
	// Where such a burst would drain in three seconds, a straggler has more need of its wide windows.
	if window = c.Scaled(window, unit); c.Congested() && float64(links)*c.queued() > 3*c.Peak {
		return min(window, max(4*unit, int(c.Peak)/links))
	}
	return window
}
