package swarm

import (
	"slices"
	"time"

	"mete/internal/wire"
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
	spared   int       // bytes by which its pieces have lately been shorter on the wire, each
	partial  int       // bytes that have come of a long piece; at most one piece's
	granted  int       // the window that long pieces were last given

	rate         float64       // bytes a second
	latency      time.Duration // from request to piece
	roundTrip    time.Duration // with empty queues
	askDelay     time.Duration // what this peer's requests spend queued
	lastAskDelay time.Duration

	lead    int           // how many more pieces it held than this peer, at its last Heartbeat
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
func (f *flow) window(queued, margin float64, backlog time.Duration) int {
	pipe := f.rate * (time.Duration(float64(f.roundTrip)*margin) + min(f.askDelay, backlog) + 10*time.Millisecond).Seconds()
	return int(min(pipe, maxWindow)) + int(queued)
}

// queued is the constant part of a window. Slow links are read on a beat (see package
// mesh), so an answer may take two of those and a queue, and that much must be asked ahead.
func (s *Swarm) queued() float64 {
	each, size := s.pulls.peak/(2*nearRings), s.job.Layout.PieceSize() // a link's part of the best rate
	if size > wire.LongPiece {
		return max(2*queuedPerLink, each*grantTime.Seconds())
	}
	least := min(queuedPerLink, each) // no more than a second's worth in all
	return max(min(each*answerTime.Seconds(), 2*queuedPerLink), least, float64(2*size))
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

func (s *Swarm) measureFlows(elapsed time.Duration) {
	if elapsed <= 0 {
		return
	}
	weight := min(float64(elapsed)/float64(rateMemory), 1)
	update := func(rate *float64, arrived *int) {
		*rate += weight * (float64(*arrived)/elapsed.Seconds() - *rate)
		*arrived = 0
	}
	s.pulls.quickest = longestWait
	fed := 0
	for _, l := range s.links {
		fed += l.flow.arrived
		update(&l.flow.rate, &l.flow.arrived)
		if l.flow.latency > 0 {
			s.pulls.quickest = min(s.pulls.quickest, l.flow.latency)
		}
	}
	if s.pulls.quickest == longestWait {
		s.pulls.quickest = 0
	}
	update(&s.pulls.rate, &s.pulls.arrived)
	update(&s.uplink.rate, &s.uplink.sent)
	s.pulls.peak = max(s.pulls.peak*(1-weight/60), s.pulls.rate)
	// Where pieces are few and large, a second's rate is mostly chance.
	memory := min(max(16*float64(s.job.Layout.PieceSize())/max(s.pulls.bestFed, 1), rateMemory.Seconds()), 10)
	s.pulls.fed += (float64(fed)/elapsed.Seconds() - s.pulls.fed) * min(elapsed.Seconds()/memory, 1)
	if !s.starving { // or a drip would come to look like plenty
		s.pulls.bestFed *= 1 - weight/60
	}
	s.pulls.bestFed = max(s.pulls.bestFed, s.pulls.fed)
}

// measureUrgency scales this peer's windows by how far it trails its neighbours.
// A larger window wins a larger part of each busy uplink, so stragglers catch up
// at the expense of leaders, and the job ends when the last of them does.
func (s *Swarm) measureUrgency() {
	// Those that are far behind have slower links, and say nothing of this peer's pace.
	leads := slices.DeleteFunc(s.leads(), func(lead float64) bool { return lead < -4*farBehind.Seconds() })
	if s.pulls.urgency = 1; len(leads) == 0 {
		return
	}
	behind := (leads[len(leads)/2] + leads[(len(leads)-1)/2]) / 2
	s.pulls.urgency = min(max(1+behind+s.pulls.quickest.Seconds()/2, 1), 2)
}

// expireRequests gives up on a neighbour that has stopped delivering.
func (s *Swarm) expireRequests(l *link) {
	f := &l.flow
	if f.inFlight > 0 && s.now-f.moved > max(s.Allowing(stuckAfter), 4*f.latency) {
		s.releaseRequests(l)
		s.strike(l)
	}
	before := len(f.requests)
	f.requests = slices.DeleteFunc(f.requests, func(r request) bool { return r.abandoned && s.now-r.at > 10*longestWait })
	f.excused += before - len(f.requests)
}

func (s *Swarm) releaseRequests(l *link) {
	for n := range l.flow.requests {
		s.release(l, l.flow.requests[n])
		l.flow.requests[n].abandoned = true
	}
}

func (s *Swarm) release(l *link, r request) {
	if !r.abandoned {
		l.flow.inFlight -= r.size
		s.pulls.asked[r.piece]--
		s.pulls.awaited.Put(r.piece, s.pulls.asked[r.piece] > 0)
	}
}
