package flow

import "time"

const (
	leastQueue = 4 * time.Millisecond  // the shortest wait that is more than noise
	fullQueue  = 9 * time.Millisecond  // the wait on the way in from which the downlink counts as full
	shortQueue = 15 * time.Millisecond // the longest wait on the way out that costs the downlink nothing

	// Gap is the ratio from which one speed counts as higher than another.
	Gap = 1.4
)

// queues is how long messages wait at this node's own interface. Such a queue delays every link, and a
// neighbour's delays only one, so the least delay counts. One honest neighbour is then enough to deny a queue.
type queues struct {
	in, out time.Duration
	ownOut  time.Duration // out, less what the neighbours say of their own queues in
}

// A Need says what there is to gain by limiting a node's links.
type Need struct {
	Fetching bool // it still lacks pieces
	Ranked   bool // some pieces are to be sent before others
	Awaited  bool // other nodes wait for what it reads or sends
	Reading  bool // its reads are behind
}

// Steer measures both directions of the link, and sets their limits.
func (c *Controller) Steer(elapsed time.Duration, paths []Path, need Need) {
	c.measureQueues(paths)
	if c.measureUplink(elapsed); need.Fetching {
		c.measureIntake(elapsed)
	}
	c.steerUplink(elapsed, need)
	c.steerIntake(elapsed, need)
}

// tolerated stretches a wait for a slow link, on which one part of a piece takes longer.
func tolerated(wait time.Duration, rate float64) time.Duration {
	return wait + time.Duration(queuedPerLink/max(rate, queuedPerLink)*float64(time.Second))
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
