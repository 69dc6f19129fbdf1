package swarm

import (
	"slices"
	"time"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// uplink keeps a thin uplink from choking a wide downlink.
//
// Requests and acknowledgements leave by the same queue as the pieces served. If
// that queue is long, and far longer than the one coming in, this peer serves
// below its capacity, so that pieces wait here and not in front of them.
// If that leaves it little to give, it is thin: see relay.go.
type uplink struct {
	limit    float64 // bytes a second; 0 while there is no need for one
	capacity float64 // as last measured
	budget   float64 // bytes that may be served now
	cut      time.Duration
	proven   bool // the queue came back when the limit was raised, so it was no passing thing
	turn     int
	thin     bool
	unsent   []int         // while thin, the exports that no relay has been given
	backlog  time.Duration // by how much the queue out is longer than the queue in can explain

	hiccup time.Duration // until then, delays may be of this process's own making. It passes sooner than the downlink's
	busy   time.Duration // how long it has been serving
	spare  float64       // how much of the last few seconds it sent more than it can receive, and had room for more

	sent int // bytes since the last tick
	rate float64
}

func (u *uplink) ample() bool { return u.spare > 0.5 }

// serve sends a piece that a neighbour asked for, or queues it behind the limit.
func (s *Swarm) serve(l *link, i int) (ok bool) {
	// An honest neighbour asks for a piece again only after its disk has lost it.
	c := &s.contacts[l.peer]
	if c.served += int64(s.job.Layout.Piece(i).Size); c.served > 2*s.job.Layout.Bytes()+queuedPerLink {
		return false
	}
	if s.uplink.limit == 0 {
		s.sendPiece(l, i)
		return true
	}
	l.offers.owed = append(l.offers.owed, i)
	return len(l.offers.owed) <= 2*maxRequests
}

func (s *Swarm) sendPiece(l *link, i int) {
	if !s.view.Relayed().Has(i) {
		s.send(l, &wire.Lost{Piece: i})
		return
	}
	size := s.job.Layout.Piece(i).Size
	s.uplink.sent += size
	s.uplink.budget -= float64(size)
	s.out.Emit(step.Serve{Link: l.id, Piece: i, Check: wire.CheckOf(s.view.Root(i))})
	l.offers.carried = s.now
}

// paceUplink adjusts the limit, and serves the neighbours in turn up to it.
func (s *Swarm) paceUplink(elapsed time.Duration) {
	u, links := &s.uplink, s.links
	s.limitUplink(elapsed)
	s.setThin(u.limit > 0 && u.capacity < s.pulls.peak/8 && slices.ContainsFunc(links, (*link).relay))
	s.entrust()
	u.budget = min(u.budget, 0) + u.limit*elapsed.Seconds()
	for idle := 0; idle < len(links) && (u.limit == 0 || u.budget > 0); idle++ {
		u.turn++
		if l := links[u.turn%len(links)]; len(l.offers.owed) > 0 {
			s.sendPiece(l, l.offers.owed[0])
			l.offers.owed, idle = l.offers.owed[1:], -1
		}
	}
}

// limitUplink sets a limit when the queue out is long, and lifts it once it has had its time.
func (s *Swarm) limitUplink(elapsed time.Duration) {
	u := &s.uplink
	out, in := s.queues()
	u.backlog = max(out-2*in, 0)
	if u.spare *= 1 - elapsed.Seconds()/3; u.limit == 0 && u.rate > 1.1*s.pulls.peak && out < in {
		u.spare += elapsed.Seconds() / 3
	}
	if u.rate > 0 {
		u.busy += elapsed
	}
	if elapsed > step.TickEvery+bloated/2 {
		u.hiccup = s.now + 3*beatEvery/2
	}
	queueing := out > bloated/3 && out > 2*in && u.limit > u.capacity/2 && u.budget < 0
	u.proven = u.limit > 0 && (u.proven || queueing)
	switch {
	case s.view.Complete():
		u.limit = 0
	case out > bloated && out > 3*in && u.rate > 0 && s.now-u.cut > 4*time.Second && s.now >= u.hiccup:
		// The queue is full, so the rate is the capacity. Go well below it, to drain.
		if u.budget = 0; u.limit == 0 {
			u.capacity, u.budget = 0, -u.rate/2 // the first queue is the longest
		}
		u.capacity = max(u.rate, u.capacity*2/3, s.pulls.peak/50) // under a limit, the rate says less
		u.limit, u.cut = u.capacity/4, s.now
	case s.now-u.cut > longestWait || u.limit > s.pulls.peak && s.now-u.cut > 10*time.Second:
		u.limit = 0
	default:
		u.probe(elapsed, out, queueing)
	}
}

// probe raises a limit that is in use while the queue out stays short, more gently the nearer it is to trouble.
func (u *uplink) probe(elapsed, out time.Duration, queueing bool) {
	switch {
	case out < bloated/3 && u.budget < 0 && u.limit < u.capacity/2:
		u.limit *= 1 + elapsed.Seconds()/2
	case out < bloated/3 && u.budget < 0 && !u.proven:
		u.limit *= 1 + elapsed.Seconds()/5
		u.capacity = max(u.capacity, u.rate)
	case out < bloated/6 && u.budget < 0 && u.thin: // it has little to send, and much to lose
		u.limit *= 1 + elapsed.Seconds()/40
	case out < bloated/6 && u.budget < 0:
		u.limit *= 1 + elapsed.Seconds()/10
		u.capacity = max(u.capacity, u.rate)
	case queueing:
		u.limit *= 1 - elapsed.Seconds()/5
	}
}

// queues returns how long messages typically wait on their way out, and on their way in.
func (s *Swarm) queues() (out, in time.Duration) {
	var room [2][16]time.Duration
	outs, ins := room[0][:0], room[1][:0]
	shortest := longestWait
	for _, l := range s.links {
		if l.flow.roundTrip > 0 && l.distance == sameZone {
			shortest = min(shortest, l.flow.roundTrip)
		}
	}
	for _, l := range s.links {
		if out := l.flow.lastAskDelay; l.flow.roundTrip > 0 {
			if l.distance == sameZone { // a link made behind a full queue takes that for its round trip
				out += l.flow.roundTrip - shortest
			}
			outs, ins = append(outs, out), append(ins, l.lateness())
		}
	}
	if len(outs) == 0 {
		return 0, 0
	}
	slices.Sort(outs)
	slices.Sort(ins)
	if s.job.Declaration.Byzantine {
		// The way out is known only by the neighbours' word, and most of them may be
		// liars who want this peer to serve less. A full queue delays every link.
		return outs[0], ins[len(ins)/2]
	}
	return outs[len(outs)/2], ins[len(ins)/2]
}
