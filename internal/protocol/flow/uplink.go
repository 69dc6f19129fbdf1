package flow

import (
	"slices"
	"time"

	"mete/internal/protocol/step"
)

// uplink keeps a thin uplink from choking a wide downlink.
//
// Requests and acknowledgements leave by the same queue as the pieces served. If
// that queue is long, and far longer than the one coming in, this peer serves
// below its capacity, so that pieces wait here and not in front of them.
type uplink struct {
	state    uplinkState
	limit    float64       // bytes a second; 0 if and only if open
	capacity float64       // as last measured
	budget   float64       // bytes that may be served now
	cut      time.Duration // when the limit was last set low
	backlog  time.Duration // by how much the queue out is longer than the queue in can explain
	hiccup   time.Duration // until then, delays may be of this process's own making
	spare    float64       // how much of the last few seconds it sent more than it can receive, and had room for more
}

// An uplinkState moves down this list, and from anywhere back to open.
type uplinkState int

const (
	open    uplinkState = iota // there is no need for a limit
	probing                    // the queue was long once, perhaps by chance, so the limit rises quickly
	bounded                    // the queue came back when it rose
)

// Limit is the bytes a second that this peer serves at most, or 0 if it has no limit.
func (c *Controller) Limit() float64 { return c.uplink.limit }

// MayServe reports whether the limit allows another piece now.
func (c *Controller) MayServe() bool { return c.uplink.state == open || c.uplink.budget > 0 }

// Served counts a piece.
func (c *Controller) Served(bytes int) {
	c.Out.Pending += bytes
	c.uplink.budget -= float64(bytes)
}

// Thin reports whether the uplink carries less than an eighth of what the downlink does.
func (c *Controller) Thin() bool { return c.uplink.state != open && c.uplink.capacity < c.Peak/8 }

// Ample reports whether it has lately carried more than the downlink, and had room to spare.
func (c *Controller) Ample() bool { return c.uplink.spare > 0.5 }

// LimitUplink sets a limit when the queue out is long, and lifts it once it has had its time, or
// nothing more is wanted. relayed says that neighbours pass on this peer's pieces for it.
func (c *Controller) LimitUplink(elapsed time.Duration, paths []Path, done, relayed bool) {
	u, rate := &c.uplink, c.Out.Rate
	out, in := c.Queues(paths)
	u.backlog = max(out-2*in, 0)
	if u.spare *= 1 - elapsed.Seconds()/3; u.state == open && rate > 1.1*c.inPeak && out < in {
		u.spare += elapsed.Seconds() / 3
	}
	if elapsed > step.TickEvery+Bloated/2 {
		u.hiccup = c.now + 1500*time.Millisecond
	}
	queueing := out > Bloated/3 && out > 2*in && u.limit > u.capacity/2 && u.budget < 0
	if queueing && u.state == probing {
		u.state = bounded
	}
	switch held := c.now - u.cut; {
	case !done && out > Bloated && out > 3*in && rate > 0 && held > 4*time.Second && c.now >= u.hiccup:
		// The queue is full, so the rate is the capacity. Go well below it, to drain.
		if u.budget = 0; u.state == open {
			u.state, u.capacity, u.budget = probing, 0, -rate/2 // the first queue is the longest
		}
		u.capacity = max(rate, u.capacity*2/3, c.Peak/50) // under a limit, the rate says less
		u.limit, u.cut = u.capacity/4, c.now
	case done || held > memory || u.limit > c.Peak && held > 10*time.Second:
		u.state, u.limit = open, 0
	case queueing:
		u.limit *= 1 - elapsed.Seconds()/5
	case out < Bloated/3 && u.budget < 0:
		u.raise(elapsed, out, rate, relayed)
	}
	u.budget = min(u.budget, 0) + u.limit*elapsed.Seconds()
}

// raise lifts a limit that is in use while the queue out is short, more gently the nearer it is to trouble.
func (u *uplink) raise(elapsed, out time.Duration, rate float64, relayed bool) {
	switch {
	case u.limit < u.capacity/2:
		u.limit *= 1 + elapsed.Seconds()/2
	case u.state != bounded:
		u.limit, u.capacity = u.limit*(1+elapsed.Seconds()/5), max(u.capacity, rate)
	case out >= Bloated/6:
	case relayed: // it has little to send, and much to lose
		u.limit *= 1 + elapsed.Seconds()/40
	default:
		u.limit, u.capacity = u.limit*(1+elapsed.Seconds()/10), max(u.capacity, rate)
	}
}

// Queues returns how long messages typically wait on their way out, and on their way in.
func (c *Controller) Queues(paths []Path) (out, in time.Duration) {
	var room [2][16]time.Duration
	outs, ins, shortest := room[0][:0], room[1][:0], memory
	for _, p := range paths {
		if p.RoundTrip > 0 && p.SameZone {
			shortest = min(shortest, p.RoundTrip)
		}
	}
	for _, p := range paths {
		if p.RoundTrip > 0 {
			if p.SameZone { // a link made behind a full queue takes that for its round trip
				p.Out += p.RoundTrip - shortest
			}
			outs, ins = append(outs, p.Out), append(ins, p.In)
		}
	}
	if len(outs) == 0 {
		return 0, 0
	}
	slices.Sort(outs)
	slices.Sort(ins)
	if c.liars {
		// The way out is known only by the neighbours' word, and most of them may be
		// liars who want this peer to serve less. A full queue delays every link.
		// Liars can also be the first to speak, so each neighbour that this peer chose must have had its say.
		if slices.ContainsFunc(paths, func(p Path) bool { return p.Dialed && p.RoundTrip == 0 }) {
			outs[0] = 0
		}
		return outs[0], ins[len(ins)/2]
	}
	return outs[len(outs)/2], ins[len(ins)/2]
}
