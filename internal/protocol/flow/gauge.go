package flow

import (
	"time"

	"mete/internal/protocol/step"
)

// A Gauge measures one direction of a node's link.
type Gauge struct {
	Rate float64 // bytes a second, lately; 0 until enough have passed to tell
	Best float64 // the most that the link is known to carry now

	total   int64   // bytes that have passed
	samples []tally // of total, at the last few ticks
	enough  int64   // bytes over which a rate is more than a burst. Once the first rate is known there is time for longer samples
}

type tally struct {
	at    time.Duration
	bytes int64
}

const (
	shortestSample = 4 * step.TickEvery
	longestSample  = 4 * time.Second
	// After a lost packet, or a wait for the processor, all the windows can arrive at once. A sample of this many bytes dwarfs that.
	longestBurst = 8 * usualLinks * queuedPerLink
	// A best rate sinks soonest while traffic queues on the link, since its rate is then what it carries.
	fullMemory = 2 * time.Second
	idleMemory = 5 * time.Second
)

// Passed counts bytes that have crossed the link.
func (g *Gauge) Passed(bytes int) { g.total += int64(bytes) }

// measure brings the rates up to date. Best sinks towards Rate with the given memory.
func (g *Gauge) measure(now, elapsed, memory time.Duration) {
	if g.total == 0 {
		g.samples = g.samples[:0]
	}
	g.samples = append(g.samples, tally{now, g.total})
	telling := func(from tally) bool {
		return now-from.at >= longestSample || now-from.at >= shortestSample && g.total-from.bytes >= min(max(g.enough, g.total/2), longestBurst)
	}
	for len(g.samples) > 1 && telling(g.samples[1]) {
		g.samples = g.samples[1:]
	}
	if from := g.samples[0]; telling(from) {
		g.Rate = float64(g.total-from.bytes) / (now - from.at).Seconds()
	}
	if g.Rate > 0 {
		g.Best = max(g.Best-(g.Best-g.Rate)*min(elapsed.Seconds()/memory.Seconds(), 1), g.Rate)
	}
}

// span is the time over which Rate was measured.
func (g *Gauge) span(now time.Duration) time.Duration { return now - g.samples[0].at }

// Limits returns the speeds at which the links have been full.
func (c *Controller) Limits() step.Speeds {
	switch {
	case c.Narrow():
		return step.Speeds{Down: c.Down.Best, Up: c.Up.Best}
	case c.Full():
		return step.Speeds{Down: c.Down.Best}
	}
	return step.Speeds{}
}

// Recall starts from the Limits of an earlier job. They fade like any others, if the links have changed.
func (c *Controller) Recall(l step.Speeds) {
	c.Down.Best, c.intake.filled = l.Down, l.Down
	c.Up.Best, c.uplink.narrow = l.Up, l.Up > 0
}
