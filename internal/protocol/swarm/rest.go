package swarm

import (
	"slices"
	"time"
)

// An agent serves a finished job for days, and may have dozens of them. So a node whose neighbours have long
// needed nothing rests: it hangs up the links that it has dialled, and makes no more. It still takes every call, and
// a neighbour that lacks pieces wakes it. With no roster, heartbeats keep the seats, so nobody rests.

const (
	restAfter = 2 * time.Minute
	// restingCall is how often a resting member calls one other, whose own dials may be failing.
	restingCall = time.Minute
)

// resting is the swarm's part in that. Its times go by the clock, since a resting node gets few ticks.
type resting struct {
	needed time.Duration // when this peer or a neighbour last wanted anything
	called time.Duration
}

// Resting reports whether the swarm has no link and wants none, so that ticks may be seconds apart.
func (s *Swarm) Resting() bool {
	return len(s.links) == 0 && s.dials+len(s.seeker.calls) == 0 && s.rests()
}

func (s *Swarm) rests() bool {
	return s.parting && !s.job.Seats && s.clock-s.resting.needed >= restAfter
}

// rest tends the links of a node that rests, and reports whether this one does.
func (s *Swarm) rest() bool {
	if !s.parting || slices.ContainsFunc(s.links, func(l *link) bool { return l.briefed && !l.parting }) {
		s.resting = resting{s.clock, s.clock + restAfter}
	}
	if !s.rests() {
		return false
	}
	for peer := range s.alive { // the others rest too, so their silence says nothing
		s.alive[peer] = s.now
	}
	var unheard []int
	for _, l := range s.links {
		if !l.briefed {
			unheard = append(unheard, l.peer)
		}
		if l.dialed {
			s.contacts[l.peer].leased, s.contacts[l.peer].extra = 0, 0
		}
	}
	s.pruneLinks(unheard)
	if s.tendOpenLinks(); len(s.rings) > 0 && s.clock-s.resting.called >= restingCall {
		s.resting.called = s.clock
		if peer := s.rand.IntN(s.job.Peers); peer != s.self {
			s.dial(peer)
		}
	}
	return true
}
