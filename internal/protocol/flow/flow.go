// Package flow decides how many bytes may be on their way to and from a peer. It is part of the
// fast path. It knows nothing of who holds what: it is told of bytes and delays, and gives windows.
//
//	flow.go      the window of each link
//	downlink.go  narrowing them all, when together they flood the way in
//	queues.go    how long this peer's own queues are
//	gauge.go     what one direction of its link carries
//	intake.go    keeping the queue in short, while others wait for this peer
//	uplink.go    the pace at which pieces leave (pacer.go carries that out)
package flow

import (
	"time"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// Bloated is the queue at which an uplink holds up the downlink; LongQueue that at which a downlink is asked for too much.
const (
	Bloated   = 450 * time.Millisecond
	LongQueue = time.Second
)

// These numbers cost time when they are wrong, and peers need not agree on them.
const (
	usualLinks    = 8
	queuedPerLink = 16 << 10               // bytes asked for beyond what the round trip holds
	answerTime    = 140 * time.Millisecond // see queued
	grantTime     = 35 * time.Millisecond  // likewise, for long pieces
	nearMargin    = 1.5                    // round trips in a window, so that one which is too small grows geometrically
	farMargin     = 6.0                    // a whole region waits for an import, and a lost packet stops it for a round trip or two
	recipesAhead  = 6                      // further pieces are asked of a link on which they take next to no room
	fastRate      = 20e6                   // bytes a second, from which a meter's memory is too slow a start
	rampUp        = 5 * time.Second        // before which the peak may be low only because the fleet is starting
	maxWindow     = 64 << 20
	memory        = time.Minute // of the peak, of a long queue, and of a limit
)

// A Meter turns bytes into a rate, with a memory of a second.
type Meter struct {
	Rate    float64 // bytes a second
	Pending int     // bytes since the last Tick
}

// Tick takes the pending bytes into the rate.
func (m *Meter) Tick(elapsed time.Duration) {
	m.Rate += min(elapsed.Seconds(), 1) * (float64(m.Pending)/elapsed.Seconds() - m.Rate)
	m.Pending = 0
}

// A Path is what has been measured of one link. A delay that is not known yet is 0.
type Path struct {
	Dialed, Far bool

	Rate       float64       // bytes a second that come by it
	RoundTrip  time.Duration // with empty queues
	Echo       time.Duration // the last round trip, queues included
	In, Out    time.Duration // how long the last heartbeat each way was queued
	TheirQueue time.Duration // that the other end says all its messages wait on their way in
	Age        time.Duration // of the last heartbeat
	Overdue    time.Duration // by how much the next heartbeat is
}

// A Controller is one peer's flow control. Its user adds to In and Out, and
// calls WatchDownlink, Measure and Steer at each tick, in that order.
type Controller struct {
	Down, Up Gauge // the bytes on the wire, each way

	In     Meter   // all that comes, from the vault too
	Peak   float64 // the best rate at which pieces like the latest could come, so it falls when recipes run out
	Spared Meter   // the part of In that recipes kept off the wire

	inPeak   float64 // of In.Rate, fading
	wirePeak float64 // likewise, without what was spared: what the links are known to carry

	pulled int // bytes from neighbours since the last tick

	pieceSize int
	liars     bool // the neighbours' word on delays may be false
	now       time.Duration
	measured  time.Duration // the last tick
	downlink  downlink
	queues    queues
	uplink    uplink
	intake    intake
}

// New returns a Controller that has seen no queue.
func New(pieceSize int, liars bool) *Controller {
	gauge := Gauge{enough: min(16*int64(pieceSize), 2*usualLinks*queuedPerLink)}
	return &Controller{pieceSize: pieceSize, liars: liars, downlink: downlink{scale: 1}, Down: gauge, Up: Gauge{enough: gauge.enough / 4}}
}

// SetTime comes before each event.
func (c *Controller) SetTime(now time.Duration) { c.now = now }

// Measure brings the rates up to date.
func (c *Controller) Measure(elapsed time.Duration) {
	c.pulled, c.measured = 0, c.now
	c.In.Tick(elapsed)
	c.Spared.Tick(elapsed)
	fade := 1 - min(elapsed.Seconds(), 1)/memory.Seconds()
	wire := c.In.Rate - c.Spared.Rate
	c.inPeak, c.wirePeak = max(c.inPeak*fade, c.In.Rate), max(c.wirePeak*fade, wire)
	if c.Peak = c.inPeak; wire > 0 {
		c.Peak = min(c.inPeak, c.wirePeak*(c.In.Rate/wire))
	}
}

// Pulled counts bytes that have come from a neighbour, of which recipes spared the wire some. What has come within one tick
// proves a rate at once. Bytes from the vault prove nothing so soon, as a long read is counted only when it ends.
func (c *Controller) Pulled(bytes, spared int) {
	c.In.Pending += bytes
	c.Down.Passed(max(bytes-spared, 0))
	c.pulled += max(bytes-spared, 0)
	if rate := float64(c.pulled) / max(c.now-c.measured, step.TickEvery).Seconds(); rate > max(fastRate, c.wirePeak) && c.pulled > 2*c.pieceSize {
		c.wirePeak, c.inPeak, c.Peak = rate, max(c.inPeak, rate), max(c.Peak, rate)
	}
}

// Fast reports whether this peer's links carry a great deal between two ticks.
func (c *Controller) Fast() bool { return c.wirePeak > fastRate }

// Window is how many bytes may be on their way on one of so many links: what the round trip holds
// at the rate seen, and weight times a constant more. Each link thus keeps the same few bytes queued
// at its narrowest point. Links stay full, share evenly, and no queue holds up requests for long.
//
// It covers the time that requests spend queued only as far as this peer's own uplink is to blame.
// The rest is queueing that windows cause, and growing to cover it would feed on itself.
func (c *Controller) Window(p Path, weight float64, links int) int {
	margin := nearMargin
	if p.Far {
		margin = farMargin - c.intake.tight
	}
	trip := time.Duration(float64(p.RoundTrip)*margin) + min(p.Out, max(c.queues.ownOut-2*c.queues.in, 0)) + 10*time.Millisecond
	queued := c.queued() * weight
	if room := c.intake.room; room > 0 {
		queued = min(queued, max(room/usualLinks, min(room/2, leastWindow)))
		if c.pieceSize <= wire.LongPiece {
			queued = max(queued, float64(c.pieceSize))
		}
	}
	return c.bearable(int(min(p.Rate*trip.Seconds(), maxWindow))+int(queued), links)
}

// Ahead is how much more to ask of a link whose pieces have each been so much shorter on the wire.
// The next may all be raw, so the links together get no more than they could carry in a second.
func (c *Controller) Ahead(spared int) int {
	return min(recipesAhead*spared, int(c.wirePeak)/usualLinks)
}

// queued is the constant part of a window. Slow links are read on a beat (see package
// mesh), so an answer may take two of those and a queue, and that much must be asked ahead.
func (c *Controller) queued() float64 {
	each := c.wirePeak / usualLinks
	if c.pieceSize > wire.LongPiece {
		return max(2*queuedPerLink, each*grantTime.Seconds())
	}
	least := min(queuedPerLink, each) // no more than a second's worth in all
	if c.now > rampUp {               // and a third of that will do, but on the thinnest links
		least = min(least, max(each/3, queuedPerLink/2))
	}
	return max(min(each*answerTime.Seconds(), 2*queuedPerLink), least, float64(2*c.pieceSize))
}
