package leave

import (
	"slices"
	"time"

	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/wire"
)

// seated is the partners of a node in a fleet with no roster: all whom it has seen in the seats
// near one that it held. Once it has finished it calls each of them, says so, and hears whether that one has too.
// If not, the call stays open until it has: a straggler behind a thin link could not afford a handshake with each partner every few seconds.
// A partner whose port has refused for goneAfter is gone. A silent one may be paused, so it is waited for.
type seated struct {
	state *verify.State
	ring  ring
	self  wire.Holder // with the last seat that it held
	sat   bool        // it has held one
	sits  bool        // and does now

	partners []*neighbour
	visitors map[step.LinkID]string // where each inbound visit comes from. It may turn out to be a partner's call

	now      time.Duration
	finished bool
}

// briefSeat is how long seats change hands at the start of a job, with nobody at fault.
const briefSeat = 5 * time.Second

// A neighbour is a partner by its seat.
type neighbour struct {
	wire.Holder
	runs   []int64 // the IDs that it has had. A seat may still show an old one
	parted bool    // it has finished and knows that this node has, or it is gone

	owed   bool // it is one from the last job, and hangs up until it has followed to this one
	former bool // that job was of another version, and it has yet to show itself in this one; see Debts.Former
	met    time.Duration
	brief  bool // it lost its seat soon after that, as to an earlier taker. It may never have seen this node in one

	stage      stage
	link       step.LinkID
	began, due time.Duration // when the last call did, and when the next is
	limit      time.Duration
	refusals   int // in a row

	in step.LinkID // its call to this node, while that waits to hear this node finish
}

// See takes the holders of the seats, whenever they have changed. A node that has lost its seat
// goes on meeting those near it, since a new holder may not have heard of the loss, and would wait for it.
func (l *Leaver) See(holders []wire.Holder) {
	s := l.seated
	own := slices.IndexFunc(holders, func(h wire.Holder) bool { return h.ID == s.self.ID })
	if s.sits = own >= 0; s.sits {
		s.sat, s.self.Seat = true, holders[own].Seat
	}
	for _, h := range holders {
		if s.sat && h.ID != s.self.ID && s.ring.arePartners(s.self.Seat, h.Seat) {
			s.meet(h)
		}
	}
	for _, p := range s.partners {
		p.brief = (p.brief || s.now-p.met < briefSeat) && !slices.ContainsFunc(holders, func(h wire.Holder) bool { return h.Node.Address == p.Node.Address })
	}
}

// meet finds or adds a partner. A new process at an old one's address is the same node, restarted.
func (s *seated) meet(h wire.Holder) *neighbour {
	at := slices.IndexFunc(s.partners, func(p *neighbour) bool { return p.ID == h.ID || p.Node.Address == h.Node.Address })
	if at < 0 {
		at, s.partners = len(s.partners), append(s.partners, &neighbour{Holder: h, met: s.now, limit: firstLimit})
	}
	p := s.partners[at]
	if !slices.Contains(p.runs, h.ID) { // what an earlier run said no longer holds
		p.runs, p.ID, p.Finished, p.parted = append(p.runs, h.ID), h.ID, false, h.Node.Address == ""
	}
	p.Finished, p.former = p.Finished || h.Finished && h.ID == p.ID, false
	return p
}

// takes reports whether an event of the network is about a call between partners.
func (s *seated) takes(event step.Event) bool {
	switch e := event.(type) {
	case step.LinkUp:
		return e.Visit && e.Dialed && s.dialing(e.Address) != nil
	case step.DialFailed:
		return e.Visit && s.dialing(e.Address) != nil
	case step.LinkDown:
		return s.calledOn(e.Link) != nil
	case step.Received:
		_, isCall := e.Message.(*wire.SeatDone)
		_, isVisit := s.visitors[e.Link]
		return isCall && isVisit || s.calledOn(e.Link) != nil
	}
	return false
}

func (s *seated) dialing(address string) *neighbour {
	return s.find(func(p *neighbour) bool { return p.stage == dialing && p.Node.Address == address })
}

func (s *seated) calledOn(link step.LinkID) *neighbour {
	return s.find(func(p *neighbour) bool { return p.stage >= asking && p.link == link })
}

func (s *seated) find(is func(*neighbour) bool) *neighbour {
	if at := slices.IndexFunc(s.partners, is); at >= 0 {
		return s.partners[at]
	}
	return nil
}

// step follows every event, taken or not.
func (s *seated) step(now time.Duration, event step.Event, out *step.Out) {
	if s.now = now; s.finished != s.state.Finished() {
		s.finished = !s.finished
		s.tend(out)
	}
	switch e := event.(type) {
	case step.Tick:
		s.tend(out)
	case step.LinkUp:
		if s.takes(e) {
			p := s.dialing(e.Address)
			p.stage, p.link = asking, e.Link
			s.say(e.Link, out)
		} else if e.Visit && !e.Dialed {
			s.visitors[e.Link] = e.Address
		}
	case step.DialFailed:
		if s.takes(e) {
			s.fail(s.dialing(e.Address), e.Refused)
		}
	case step.LinkDown:
		if p := s.calledOn(e.Link); p != nil { // it is exiting, or works on another job
			s.fail(p, !p.former)
		} else if p := s.find(func(p *neighbour) bool { return p.in == e.Link }); p != nil {
			p.in = 0
		}
		delete(s.visitors, e.Link)
	case step.Received:
		if s.takes(e) {
			s.onMessage(e, out)
		}
	}
	for _, effect := range out.Effects {
		if e, ok := effect.(step.Hangup); ok {
			delete(s.visitors, e.Link)
		}
	}
}

func (s *seated) say(link step.LinkID, out *step.Out) {
	s.self.Finished = s.finished
	out.Send(link, &wire.SeatDone{Job: s.state.Job.FleetID(), From: s.self})
}

func (s *seated) onMessage(e step.Received, out *step.Out) {
	called := s.calledOn(e.Link)
	switch m, ok := e.Message.(*wire.SeatDone); {
	case !ok || m.Job != s.state.Job.FleetID():
		if called != nil {
			s.fail(called, !called.former)
		}
	case called != nil:
		called.Finished, called.parted, called.refusals = m.From.Finished, called.parted || m.From.Finished, 0
		if called.former = false; !called.parted {
			called.stage, called.due = open, s.now+askEvery
			return
		}
		called.stage, called.due = idle, s.now+retryAfter
	default:
		caller := m.From
		caller.Node = caller.Node.SeenAt(s.visitors[e.Link])
		p := s.meet(caller)
		if p.in != 0 && p.in != e.Link {
			out.Emit(step.Hangup{Link: p.in})
		}
		s.say(e.Link, out)
		if p.in, p.parted = 0, s.finished; !s.finished {
			p.in = e.Link
			return
		}
	}
	out.Emit(step.Hangup{Link: e.Link})
}

// fail ends a call that had no answer. A partner that has finished needs nothing, so it is tried only once.
// Nor is a refusal waited out where the two may never have sat together, since that partner leaves without a word.
func (s *seated) fail(p *neighbour, refused bool) {
	if p.refusals++; !refused {
		p.refusals = 0
	}
	if p.stage != open && s.now+step.TickEvery >= p.began+p.limit {
		p.limit = min(2*p.limit, longestLimit)
	}
	p.parted = p.parted || p.Finished || refused && !p.owed && (p.brief || s.sat && !s.sits) || time.Duration(p.refusals)*retryAfter > goneAfter
	p.stage, p.due = idle, s.now+retryAfter
}

// tend tells the partners that wait on a call, makes the calls that are due, and ends those that have taken too long.
func (s *seated) tend(out *step.Out) {
	for _, p := range s.partners {
		if p.in != 0 && s.finished {
			s.say(p.in, out)
			out.Emit(step.Hangup{Link: p.in})
			p.in, p.parted = 0, p.Finished // or else it has restarted since it called
		}
		p.parted = p.parted || p.former && s.now >= absentAfter
		switch {
		case p.stage == idle && s.finished && !p.parted && s.now >= p.due:
			p.stage, p.began = dialing, s.now
			out.Emit(step.Visit{Peer: step.Follower, Address: p.Node.Address, Limit: p.limit, Partner: true})
		case p.stage == open && p.parted:
			out.Emit(step.Hangup{Link: p.link})
			p.stage, p.due = idle, s.now
		case p.stage == open && s.now >= p.due:
			p.stage, p.began = asking, s.now
			s.say(p.link, out)
		case p.stage == asking && s.now > p.began+2*p.limit:
			out.Emit(step.Hangup{Link: p.link})
			s.fail(p, false)
		}
	}
}

// awaited returns the addresses of the partners that have yet to finish, or to hear that this node has. s may be nil.
func (s *seated) awaited() (addresses []string) {
	if s == nil {
		return nil
	}
	for _, p := range s.partners {
		if !p.parted {
			addresses = append(addresses, p.Node.Address)
		}
	}
	return addresses
}

// calling reports whether a call is under way. s may be nil.
func (s *seated) calling() bool {
	return s != nil && s.find(func(p *neighbour) bool { return (p.stage == dialing || p.stage == asking) && !p.parted }) != nil
}
