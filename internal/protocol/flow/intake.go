package flow

import (
	"cmp"
	"time"

	"mete/internal/protocol/step"
)

// leastWindow is the narrowest that is worth its grants.
const leastWindow = 16 << 10

// intake finds out what the downlink carries, and keeps its queue to milliseconds while others wait for this node. The
// acknowledgements for all that it sends pass that queue, and so do its reads. Queues of seconds are for downlink.go.
type intake struct {
	filling time.Duration // for how long the downlink has had a queue, near its best rate
	filled  float64       // that rate, when it last had one for long
	roomy   time.Duration // for how long it has had none, with the usual windows

	room  float64 // bytes that all windows together may keep queued, or 0 for the usual
	tight float64 // the round trips by which the windows of far links are narrowed
}

func (c *Controller) queuedIn() bool { return c.queues.in > tolerated(fullQueue, c.Down.Best) }

func (c *Controller) measureIntake(elapsed time.Duration) {
	in, queued, choked := &c.intake, c.queuedIn(), c.uplink.choked > 0
	switch {
	case queued && !choked && c.Down.Best > 2*c.Down.Rate && c.now < rampUp: // the best was remembered, or a burst
		c.Down.measure(c.now, elapsed, shortestSample)
	case choked || in.room > 0 && in.room < usualLinks*c.queued(): // the rate is only what acknowledgements or windows allow
		c.Down.measure(c.now, elapsed, memory)
	case queued:
		c.Down.measure(c.now, elapsed, fullMemory)
	default:
		c.Down.measure(c.now, elapsed, idleMemory)
	}
	if in.filling += elapsed; !queued || choked || c.Down.Rate < 0.75*c.Down.Best {
		in.filling = 0
	} else if in.filling >= 2*step.TickEvery {
		in.filled = c.Down.Best
	}
	if in.roomy += elapsed; queued || in.room > 0 {
		in.roomy = 0
	} else if in.roomy > LongQueue {
		in.filled = 0 // that queue was a neighbour's
	}
}

// steerIntake narrows all windows together while there is a queue, and otherwise widens them.
func (c *Controller) steerIntake(elapsed time.Duration, need Need) {
	in, seconds := &c.intake, elapsed.Seconds()
	// A far link queues whatever its window has over one round trip, and so crowds out the near ones.
	limit, narrowest := 2*shortQueue, nearMargin
	if need.Uneven {
		limit, narrowest = fullQueue, 0.8
	}
	if margin := farMargin - in.tight; c.queues.in > tolerated(limit, c.Down.Best) {
		in.tight = farMargin - max(margin/(1+4*seconds), narrowest)
	} else {
		in.tight = max(farMargin-margin*(1+seconds), 0)
	}
	usual, least, queued := usualLinks*c.queued(), 2.0*leastWindow, c.queuedIn()
	if need.Reading {
		least, queued = leastWindow/2, queued || c.queues.in > leastQueue
	}
	switch {
	case !need.Fetching || !need.Awaited || in.room > 2*usual:
		in.room = 0
	case queued && c.Down.Rate > 0.8*c.Down.Best: // at a lower rate the queue is not this node's
		in.room = max(min(cmp.Or(in.room, usual), usual)*(1-min(2*seconds, 0.5)), least)
	case in.room > 0:
		in.room = max(in.room*(1+seconds), least)
	}
}

// MostPulls is how many links may have requests out, or -1 if there is no limit.
func (c *Controller) MostPulls() int {
	if room := c.intake.room; room > 0 && room <= usualLinks*leastWindow {
		return int(room / leastWindow)
	}
	return -1
}

// Full reports whether the downlink has been seen to carry no more than its best rate. If not, that rate may only be what the neighbours gave.
// Few uplinks are the wider. So if a node sends clearly faster than it receives, the queue that it has seen was more likely its neighbours'.
func (c *Controller) Full() bool {
	return c.Down.Best < 1.2*c.intake.filled && c.intake.filled < 1.2*c.Down.Best && c.Up.Rate < 1.25*c.Down.Best
}
