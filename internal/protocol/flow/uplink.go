package flow

import (
	"cmp"
	"time"

	"mete/internal/protocol/step"
)

// uplink sets the pace at which pieces leave. That has two uses. It lets some pieces go before others, which TCP
// would not. And it keeps a thin uplink from choking a wide downlink, whose requests and acknowledgements share its queue.
type uplink struct {
	pace       step.Pace
	choked     time.Duration // for how long the queue out has been long, and far longer than the queue in
	lastChoked time.Duration
	narrow     bool          // it has been choked at a rate well below the downlink's
	strict     time.Duration // until then all pieces are paced, though it is not narrow
	part       float64       // of its best rate, to which a narrow uplink is held
	calm       time.Duration // for how long the pace has been in use, with no queue
}

// probeNarrow is how long a narrow uplink is held under its known rate before a higher one is tried. A try that fails stalls the download.
// That costs less if the uplink is over a quarter as fast as the downlink, and so it is then tried sooner.
const probeNarrow = 15 * time.Second

func (c *Controller) measureUplink(elapsed time.Duration, top float64) {
	u, q := &c.uplink, &c.queues
	if q.ownOut > tolerated(shortQueue, c.Up.Best) && q.ownOut >= 2*q.in {
		u.choked, u.lastChoked = u.choked+elapsed, c.now
	} else {
		u.choked = 0
	}
	switch {
	case u.choked > 0:
		c.Up.measure(c.now, elapsed, fullMemory)
	case u.pace.Rate > 0: // the rate is only what the pace allows
		c.Up.measure(c.now, elapsed, memory)
	default:
		c.Up.measure(c.now, elapsed, idleMemory)
	}
	// A rate is the uplink's limit only if there was a queue for most of the time over which it was measured.
	full := u.choked >= max(2*step.TickEvery, c.Up.span(c.now)/2) && c.Up.Rate > 0.7*c.Up.Best
	// A choked uplink hides how wide the downlink is. So a very long queue counts too, until the downlink has had time to show that.
	hidden := !c.Full() && q.ownOut > tolerated(chokingQueue, c.Up.Best) || u.narrow && c.now-u.lastChoked < 3*LongQueue/2
	// In an even fleet many uplinks have such a queue, as all are needed in full. So some neighbour must be faster too.
	u.narrow = (u.narrow || full) && (Gap*c.Up.Best < c.Down.Best || hidden && Gap*c.Up.Best < top) && c.now-u.lastChoked < memory*3/4
}

func (c *Controller) steerUplink(elapsed time.Duration, need Need) {
	u := &c.uplink
	if need.Ranked && u.choked >= shortestSample {
		u.strict = c.now + 2*LongQueue
	}
	switch u.pace.Strict = need.Fetching && (u.narrow || c.now < u.strict); {
	case u.pace.Strict && u.narrow: // it has little to give, and much to lose
		c.steerNarrow(elapsed)
	case u.pace.Strict && u.choked > 0:
		c.probeUplink(elapsed, true, 0.8*c.Up.Best)
	case u.pace.Strict || need.Ranked:
		c.probeUplink(elapsed, c.queues.out > tolerated(leastQueue, c.Uplink()), 0.92*max(c.Up.Best, c.Uplink()))
	default:
		u.pace.Rate = 0
	}
}

// steerNarrow drains the queue while there is one. Otherwise it sets a part of the best rate, which falls with each queue and then creeps up.
func (c *Controller) steerNarrow(elapsed time.Duration) {
	u, most := &c.uplink, 0.85
	if u.calm += elapsed; u.calm.Seconds() > probeNarrow.Seconds()*min((c.Down.Best/max(c.Up.Best, 1)-1)/3, 1) {
		most = 1.25
	}
	u.part = min(cmp.Or(u.part, 0.8)+0.05*elapsed.Seconds(), most)
	if u.choked == elapsed {
		u.part = max(0.9*u.part, 0.5)
	}
	if u.pace.Rate = u.part * c.Up.Best; u.choked > 0 {
		u.pace.Rate, u.calm = 0.4*c.Up.Best, 0
	}
}

// probeUplink drops the pace to floor while there is a queue. Otherwise it raises it, ever faster, to find out whether the uplink carries more.
func (c *Controller) probeUplink(elapsed time.Duration, queued bool, floor float64) {
	switch u := &c.uplink; {
	case queued || u.pace.Rate == 0:
		u.pace.Rate, u.calm = floor, 0
	case c.Up.Rate < 0.75*u.pace.Rate: // a pace that is not in use has not been put to the test
		u.pace.Rate, u.calm = max(u.pace.Rate, floor), u.calm/2
	default:
		u.calm += elapsed
		u.pace.Rate *= 1 + (0.05+0.05*min(u.calm.Seconds(), 4))*elapsed.Seconds()
	}
}

// Pace is the limit on the uplink.
func (c *Controller) Pace() step.Pace { return c.uplink.pace }

// Narrow reports whether the uplink has been full at a rate well below the downlink's.
func (c *Controller) Narrow() bool { return c.uplink.narrow }

// Uplink is the bytes a second that this node can send. Unless it is narrow, it is taken to match the downlink.
func (c *Controller) Uplink() float64 {
	if c.uplink.narrow {
		return c.Up.Best
	}
	return c.Down.Best
}
