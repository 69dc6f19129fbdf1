package flow

import (
	"cmp"
	"slices"
	"time"

	"mete/internal/protocol/step"
)

const (
	leastQueue   = 4 * time.Millisecond  // the shortest wait that is more than noise
	fullQueue    = 9 * time.Millisecond  // the wait on the way in from which the downlink counts as full
	shortQueue   = 15 * time.Millisecond // the longest wait on the way out that costs the downlink nothing
	chokingQueue = 80 * time.Millisecond // and one that is longer than even links cause

	// Gap is the ratio from which one speed counts as higher than another.
	Gap = 1.4
)

// queues is how long messages wait at this node's own interface. Such a queue delays every link, and a
// neighbour's delays only one, so the least delay counts. One honest neighbour is then enough to deny a queue.
type queues struct {
	in, out  time.Duration
	ownOut   time.Duration // out, less what the neighbours say of their own queues in
	jitter   time.Duration // by how much the ticks have lately been late
	shortest time.Duration // the least round trip of any near link so far
}

// A Need says what there is to gain by limiting a node's links.
type Need struct {
	Leisure  time.Duration // a delay in acting that would cost the job little
	Top      float64       // the fastest downlink nearby, in bytes a second
	Fetching bool          // it still lacks pieces
	Uneven   bool          // speeds differ among its neighbours
	Ranked   bool          // some pieces are to be sent before others
	Awaited  bool          // other nodes wait for what it reads or sends
	Reading  bool          // its reads are behind
}

// Steer measures both directions of the link, and sets their limits.
func (c *Controller) Steer(elapsed time.Duration, paths []Path, need Need) {
	c.measureQueues(paths)
	c.queues.discount(elapsed, need.Leisure)
	if c.measureUplink(elapsed, need.Top); need.Fetching {
		c.measureIntake(elapsed)
	}
	c.steerUplink(elapsed, need)
	c.steerIntake(elapsed, need)
}

// tolerated stretches a wait for a slow link, on which one part of a piece takes longer.
func tolerated(wait time.Duration, rate float64) time.Duration {
	return wait + time.Duration(queuedPerLink/max(rate, queuedPerLink)*float64(time.Second))
}

// Busy reports whether this node has lately waited for a processor for long enough to slow its links.
func (c *Controller) Busy() bool { return c.queues.jitter > shortQueue }

// QueueIn is how long all messages wait on their way in.
func (c *Controller) QueueIn() time.Duration { return c.queues.in }

func (c *Controller) measureQueues(paths []Path) {
	q, near, unheard := &c.queues, 0, false
	for _, p := range paths {
		if p.recent() && !p.Far {
			near, q.shortest = near+1, min(cmp.Or(q.shortest, memory), p.RoundTrip)
		}
		unheard = unheard || p.Dialed && p.RoundTrip == 0 && !p.Far
	}
	var room [32]time.Duration
	own := room[:0]
	q.in, q.out = memory, memory
	for _, p := range paths {
		// A link that was made behind a queue takes that for distance. Only a near link shows by how much.
		if hidden := p.RoundTrip - q.shortest; p.recent() && (!p.Far || near < 2) {
			if p.Far {
				hidden = 0
			}
			q.in, q.out, own = min(q.in, p.In+hidden), min(q.out, p.Out+hidden), append(own, max(p.Out+hidden-p.TheirQueue*5/4, 0))
		}
	}
	if len(own) < 2 {
		q.in, q.out, q.ownOut = 0, 0, 0
		return
	}
	slices.Sort(own)
	low := len(own) * 3 / 10 // word of a long queue out is itself delayed, so the least is out of date
	if c.liars {
		low = 0
	}
	if q.ownOut = own[low]; c.liars && unheard && near <= usualLinks/2 { // liars can be the first to speak
		q.out, q.ownOut = 0, 0
	}
}

// discount takes off the queues what waiting for a processor could explain. Such waits also make the ticks late.
// They spoil the rates too, for some time after, so a job that is at leisure remembers them for longer.
func (q *queues) discount(elapsed, leisure time.Duration) {
	late, ticks := min(max(elapsed-step.TickEvery, 0), LongQueue), time.Duration(4)
	if late < q.jitter {
		ticks = max(ticks, min(2*leisure, memory/8)/step.TickEvery)
	}
	q.jitter += (late - q.jitter) / ticks
	j := 2 * q.jitter
	q.in, q.out, q.ownOut = max(q.in-j, 0), max(q.out-j, 0), max(q.ownOut-j, 0)
}

// recent reports whether the delays of a link are known, and still count.
func (p Path) recent() bool { return p.RoundTrip > 0 && p.Age <= 3*LongQueue/2 }
