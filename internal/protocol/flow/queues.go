package flow

import (
	"cmp"
	"time"

	"mete/internal/protocol/step"
)

const (
	// shortQueue is the longest wait in a node's own queues that costs nothing.
	shortQueue = 15 * time.Millisecond
	// fullQueue is the wait on the way in from which the downlink counts as full.
	fullQueue = 9 * time.Millisecond
	// leastQueue is the shortest wait that shows a link to be full.
	leastQueue = 4 * time.Millisecond
	// leastWindow is the narrowest that is worth its grants.
	leastWindow = 16 << 10
	// Gap is the ratio from which one speed counts as higher than another.
	Gap = 1.4
)

// queues is how long messages wait at this node's own interface. Such a queue delays every link, and a
// neighbour's delays only one, so the least delay counts. One honest neighbour is then enough to deny a queue.
type queues struct {
	in, out time.Duration
	ownOut  time.Duration // out, less what the neighbours say of their own queues in
	choked  time.Duration // for how long ownOut has been long
	calm    time.Duration // for how long the uplink has had no queue
	room    float64       // bytes that all windows together may keep queued, or 0 for the usual
	filling time.Duration // for how long the downlink has had a queue, near its best rate
	filled  float64       // that rate, when it last had one for long
	roomy   time.Duration // for how long it has had none, with the usual windows
	strict  time.Duration // until then, all pieces are paced
	tight   float64       // how far the windows of far links are narrowed for a queue in, from 0 to 1
	narrow  bool          // the uplink has been full at a rate well below the downlink's
}

// A Need says what there is to gain by limiting a node's links.
type Need struct {
	Fetching bool // it still lacks pieces
	Ranked   bool // some neighbours are to be served before others
	Awaited  bool // other nodes wait for what it reads or sends
	Reading  bool // and it waits for the vault
}

// Steer measures both directions of the link, and sets their limits.
func (c *Controller) Steer(elapsed time.Duration, paths []Path, need Need) {
	q := &c.queues
	c.measureQueues(paths)
	longIn := q.in > tolerated(fullQueue, c.Down.Best)
	if q.choked += elapsed; q.ownOut <= tolerated(shortQueue, c.Up.Best) || q.ownOut < 2*q.in {
		q.choked = 0
	}
	if need.Fetching && q.choked > 0 { // acknowledgements wait, so the rate in says little
		c.Down.measure(c.now, elapsed, memory)
	} else if need.Fetching && longIn && c.Down.Best > 2*c.Down.Rate && c.now < rampUp { // it was remembered, or a burst
		c.Down.measure(c.now, elapsed, shortestSample)
	} else if need.Fetching {
		c.Down.measure(c.now, elapsed, speedMemory(longIn))
	}
	if q.filling += elapsed; !longIn || c.Down.Rate < 0.75*c.Down.Best || q.choked > 0 {
		q.filling = 0
	} else if q.filling >= 2*step.TickEvery {
		q.filled = c.Down.Best
	}
	if q.roomy += elapsed; longIn || q.room > 0 {
		q.roomy = 0
	} else if q.roomy > LongQueue {
		q.filled = 0 // that queue was a neighbour's
	}
	if c.pace.Strict && q.choked == 0 { // the rate is only what the limit allows
		c.Up.measure(c.now, elapsed, memory)
	} else {
		c.Up.measure(c.now, elapsed, speedMemory(q.choked > 0))
	}
	full := q.choked >= 3*shortestSample/4 && c.Up.Rate > 0.7*c.Up.Best
	q.narrow = (q.narrow || full) && Gap*c.Up.Best < c.Down.Best

	if need.Ranked && q.choked >= shortestSample {
		q.strict = c.now + 2*LongQueue
	}
	switch c.pace.Strict = need.Fetching && (q.narrow || c.now < q.strict); {
	case q.narrow && need.Fetching:
		c.steerUplink(elapsed, q.choked > 0, 0.4*max(min(c.Up.Best, c.Up.Rate), 0.7*c.Up.Best))
	case need.Ranked || c.pace.Strict:
		c.steerUplink(elapsed, q.out > tolerated(leastQueue, c.Uplink()), c.rankedRate())
	default:
		c.pace.Rate = 0
	}
	if q.in > tolerated(2*shortQueue, c.Down.Best) {
		q.tight = min(q.tight+2*elapsed.Seconds(), 1)
	} else {
		q.tight = max(q.tight-elapsed.Seconds()/2, 0)
	}
	c.steerDownlink(elapsed, (longIn || need.Reading && q.in > leastQueue) && c.Down.Rate > 0.8*c.Down.Best, need)
}

// rankedRate is just under what the uplink carries, and further under while its queue holds up the downlink.
func (c *Controller) rankedRate() float64 {
	if c.pace.Strict && c.queues.choked > 0 {
		return 0.8 * c.Up.Best
	}
	return 0.92 * max(c.Up.Best, c.Uplink())
}

// steerUplink drops the limit to floor while there is a queue. Otherwise it raises it, ever faster, to find out whether the uplink carries more.
func (c *Controller) steerUplink(elapsed time.Duration, queued bool, floor float64) {
	q := &c.queues
	switch {
	case queued || c.pace.Rate == 0:
		c.pace.Rate, q.calm = floor, 0
	case c.Up.Rate < 0.75*c.pace.Rate: // a limit that is not in use has not been put to the test
		c.pace.Rate, q.calm = max(c.pace.Rate, floor), q.calm/2
	default:
		q.calm += elapsed
		c.pace.Rate *= 1 + (0.05+0.15*q.calm.Seconds())*elapsed.Seconds()
	}
}

// steerDownlink narrows all windows together while there is a queue, and otherwise widens them.
func (c *Controller) steerDownlink(elapsed time.Duration, queued bool, need Need) {
	q, usual, least := &c.queues, usualLinks*c.queued(), 2.0*leastWindow
	if need.Reading {
		least = leastWindow / 2
	}
	switch {
	case !need.Fetching || !need.Awaited || q.room > 2*usual:
		q.room = 0
	case queued:
		q.room = max(min(cmp.Or(q.room, usual), usual)*(1-min(2*elapsed.Seconds(), 0.5)), least)
	case q.room > 0:
		q.room = max(q.room*(1+1*elapsed.Seconds()), least)
	}
}

// Pace is the limit on the uplink.
func (c *Controller) Pace() step.Pace { return c.pace }

// MostPulls is how many links may have requests out, or -1 if there is no limit.
func (c *Controller) MostPulls() int {
	if c.queues.room == 0 || c.queues.room > usualLinks*leastWindow {
		return -1
	}
	return int(c.queues.room / leastWindow)
}

// tolerated stretches a wait for a slow link, on which one part of a piece takes longer.
func tolerated(wait time.Duration, rate float64) time.Duration {
	return wait + time.Duration(queuedPerLink/max(rate, queuedPerLink)*float64(time.Second))
}

// Full reports whether the downlink has been seen to carry no more than its best rate so far. If not, that rate may only be what the neighbours gave.
func (c *Controller) Full() bool {
	return c.Down.Best < 1.2*c.queues.filled && c.queues.filled < 1.2*c.Down.Best
}

// Limits returns the speeds at which the links have been full.
func (c *Controller) Limits() (l step.Speeds) {
	if c.Full() {
		l.Down = c.Down.Best
	}
	if c.queues.narrow {
		l = step.Speeds{Down: c.Down.Best, Up: c.Up.Best}
	}
	return l
}

// Recall starts from the Limits of an earlier job. They fade like any others, if the links have changed.
func (c *Controller) Recall(l step.Speeds) {
	c.Down.Best, c.queues.filled = l.Down, l.Down
	c.Up.Best, c.queues.narrow = l.Up, l.Up > 0
}

// Narrow reports whether the uplink has been full at a rate well below the downlink's.
func (c *Controller) Narrow() bool { return c.queues.narrow }

// Uplink is the bytes a second that this node can send. Until it has been full, it is taken to match the downlink.
func (c *Controller) Uplink() float64 {
	if c.queues.narrow {
		return c.Up.Best
	}
	return c.Down.Best
}

// QueueIn is how long all messages wait on their way in.
func (c *Controller) QueueIn() time.Duration { return c.queues.in }

func (c *Controller) measureQueues(paths []Path) {
	q, shortest, heard := &c.queues, shortestTrip(paths), 0
	q.in, q.out, q.ownOut = memory, memory, memory
	for _, p := range paths {
		if c.liars && p.Dialed && p.RoundTrip == 0 && !p.Far { // liars can be the first to speak
			q.out, q.ownOut = 0, 0
		}
		if p.RoundTrip == 0 || p.Age > 3*LongQueue/2 {
			continue
		}
		var hidden time.Duration // a link that was made behind a queue takes that for distance
		if !p.Far {
			hidden = p.RoundTrip - shortest
		}
		heard++
		q.in, q.out, q.ownOut = min(q.in, p.In+hidden), min(q.out, p.Out+hidden), min(q.ownOut, max(p.Out+hidden-p.TheirQueue*5/4, 0))
	}
	if heard < 2 {
		q.in, q.out, q.ownOut = 0, 0, 0
	}
}

func shortestTrip(paths []Path) time.Duration {
	shortest := memory
	for _, p := range paths {
		if p.RoundTrip > 0 && !p.Far {
			shortest = min(shortest, p.RoundTrip)
		}
	}
	return shortest
}
