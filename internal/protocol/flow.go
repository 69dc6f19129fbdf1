package protocol

import (
	"slices"
	"time"
)

// A flow is the stream of pieces that one neighbour is asked for.
//
// Its window is what the round trip holds at the rate seen, and a constant
// more. Each flow thus keeps the same few bytes queued at its narrowest point:
// links stay full, flows share them evenly, and no queue grows long enough to
// drop packets or to hold up requests.
type flow struct {
	requests []request // oldest first
	inFlight int       // bytes, of the requests that have not been given up on

	rate         float64       // bytes a second
	latency      time.Duration // from request to piece
	roundTrip    time.Duration // with empty queues
	askDelay     time.Duration // what this peer's requests spend queued
	lastAskDelay time.Duration

	lead    int           // how many more pieces it held than this peer, at its last Pulse
	arrived int           // bytes since the last tick
	recent  int           // bytes since the last review
	moved   time.Duration // when a piece last came, or the wait for one began
	served  time.Duration // when the neighbour last asked for something
	dry     bool          // it has nothing more that is wanted
	widened bool
	excused int // requests that were closed without their piece, which may yet come
	refused int // pieces since the last review that it offered and did not give
}

type request struct {
	piece, size int
	at          time.Duration
	abandoned   bool // others may be asked, but an answer is still welcome
}

func (f *flow) measureDelay(roundTrip, askDelay time.Duration) {
	f.roundTrip = min(max(roundTrip, 0), time.Second)
	f.lastAskDelay = min(max(askDelay, 0), 2*time.Second)
	f.askDelay += (f.lastAskDelay - f.askDelay) / 2
}

// window covers the time that requests spend queued only up to backlog, the part
// that this peer's own uplink is to blame for. The rest is queueing that windows
// cause, and growing to cover it would feed on itself.
func (f *flow) window(queued float64, backlog time.Duration) int {
	// The margin on the round trip makes a window that is too small grow geometrically.
	pipe := f.rate * (f.roundTrip*3/2 + min(f.askDelay, backlog) + 10*time.Millisecond).Seconds()
	return int(min(pipe, maxWindow)) + int(queued)
}

// queued is the constant part of a window. Slow links are read on a beat (see package
// mesh), so an answer may take two of those and a queue, and that much must be asked ahead.
func (p *Peer) queued() float64 {
	ahead := p.pulls.peak / (2 * nearRings) * answerTime.Seconds()
	return max(min(ahead, 2*queuedPerLink), queuedPerLink, float64(2*p.job.Layout.PieceSize()))
}

// take removes the request for a piece.
func (f *flow) take(piece int) (r request, ok bool) {
	at := slices.IndexFunc(f.requests, func(r request) bool { return r.piece == piece })
	if at < 0 {
		return r, false
	}
	r = f.requests[at]
	f.requests = slices.Delete(f.requests, at, at+1)
	return r, true
}

// lag is how long a request on this flow can be expected to take.
func (f *flow) lag(now time.Duration) time.Duration {
	if len(f.requests) > 0 {
		return max(f.latency, now-f.requests[0].at)
	}
	return f.latency
}

func (p *Peer) measureFlows(elapsed time.Duration) {
	if elapsed <= 0 {
		return
	}
	weight := min(float64(elapsed)/float64(rateMemory), 1)
	update := func(rate *float64, arrived *int) {
		*rate += weight * (float64(*arrived)/elapsed.Seconds() - *rate)
		*arrived = 0
	}
	s := &p.pulls
	s.quickest = longestWait
	for _, l := range p.mesh.links {
		update(&l.flow.rate, &l.flow.arrived)
		if l.flow.latency > 0 {
			s.quickest = min(s.quickest, l.flow.latency)
		}
	}
	if s.quickest == longestWait {
		s.quickest = 0
	}
	update(&s.rate, &s.arrived)
	update(&p.uplink.rate, &p.uplink.sent)
	s.peak = max(s.rate, s.peak*(1-weight/60))
}

// measureUrgency scales this peer's windows by how far it trails its neighbours.
// A larger window wins a larger part of each busy uplink, so stragglers catch up
// at the expense of leaders, and the job ends when the last of them does.
func (p *Peer) measureUrgency() {
	// Those that are far behind have slower links, and say nothing of this peer's pace.
	leads := slices.DeleteFunc(p.leads(), func(lead float64) bool { return lead < -4*farBehind.Seconds() })
	s := &p.pulls
	if s.urgency = 1; len(leads) == 0 {
		return
	}
	behind := (leads[len(leads)/2] + leads[(len(leads)-1)/2]) / 2
	s.urgency = min(max(1+behind+s.quickest.Seconds()/2, 1), 2)
}

// expireRequests gives up on a neighbour that has stopped delivering.
func (p *Peer) expireRequests(l *link) {
	f := &l.flow
	if f.inFlight > 0 && p.now-f.moved > max(p.allowing(stuckAfter), 4*f.latency) {
		p.releaseRequests(l)
		p.strike(l)
	}
	before := len(f.requests)
	f.requests = slices.DeleteFunc(f.requests, func(r request) bool { return r.abandoned && p.now-r.at > 10*longestWait })
	f.excused += before - len(f.requests)
}

func (p *Peer) releaseRequests(l *link) {
	for n := range l.flow.requests {
		p.release(l, l.flow.requests[n])
		l.flow.requests[n].abandoned = true
	}
}

func (p *Peer) release(l *link, r request) {
	if !r.abandoned {
		l.flow.inFlight -= r.size
		p.pulls.asked[r.piece]--
		p.refresh(r.piece)
	}
}
