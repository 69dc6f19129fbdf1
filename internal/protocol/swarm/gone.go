package swarm

import (
	"slices"
	"time"

	"mete/internal/wire"
)

// Silence takes seconds to judge, which is most of a short job. A refused call says at once that no process
// is there. So a member whose link breaks, or whose port refuses, is put in doubt. If the job would soon have
// to wait for it, it is probed with one more call, and a refusal then marks it as gone. The neighbours are
// told, and probe it themselves, so that no liar can make a live member look gone.

const (
	startGrace    = 400 * time.Millisecond // for a member that has not started yet
	maxProbes     = 4                      // at once
	maxFalseHints = 8                      // after which a neighbour's hints are ignored
)

// A presence is what calls have shown of a member. It moves down this list, and any sign of life takes it back to the top.
type presence uint8

const (
	present presence = iota // as far as this peer knows
	doubted                 // its link broke, its port refused, or a neighbour says so
	probed                  // a call will decide
	gone                    // that call was refused
)

// An absence is one member's presence, and how it came about.
type absence struct {
	presence
	since      time.Duration // when it was doubted, or found gone
	hinter     int           // the neighbour on whose word it is doubted, or -1
	falseHints int           // that this member has given about others
}

// absences has the members that may be gone.
type absences struct {
	of      []absence // by member
	doubted []int     // oldest first; some may have moved on
	probes  []int     // likewise
	found   []int     // in the order in which they were found gone; each link knows how many it has been told
}

// Gone reports whether a member's port has refused a probe, with no sign of life since.
func (s *Swarm) Gone(peer int) bool {
	a := s.absences.of[peer]
	return a.presence == gone && s.alive[peer] <= a.since
}

// AnyGone reports whether Gone has ever been true of anyone.
func (s *Swarm) AnyGone() bool { return len(s.absences.found) > 0 }

// doubt has a member probed when the time comes.
func (s *Swarm) doubt(peer, hinter int) {
	a := &s.absences
	if was := a.of[peer]; was.presence == present || was.presence == gone && !s.Gone(peer) {
		a.of[peer] = absence{doubted, s.now, hinter, was.falseHints}
		if !slices.Contains(a.doubted, peer) {
			a.doubted = append(a.doubted, peer)
		}
		s.news = true
	}
}

// answered follows each new link with a member.
func (s *Swarm) answered(peer int) {
	a := &s.absences.of[peer]
	if a.presence == probed && a.hinter >= 0 {
		s.absences.of[a.hinter].falseHints++
	}
	a.presence, s.news = present, true
}

// unanswered follows each call to a member that failed.
func (s *Swarm) unanswered(peer int, refused bool) {
	switch a := &s.absences.of[peer]; {
	case a.presence == probed && refused:
		a.presence, a.since = gone, s.now
		s.absences.found = append(s.absences.found, peer)
		s.untended = true
	case a.presence == probed:
		s.answered(peer) // it may be paused or cut off, which is for its silence to show
	case refused:
		s.doubt(peer, -1)
	}
	s.news = true
}

// probe calls the doubted members that have had their time to start or restart. That is a quarter of
// what the rest of the job would take, and as much more as the operator has added to the usual patience.
func (s *Swarm) probe() {
	a, seconds := &s.absences, s.SecondsLeft()
	if len(a.doubted) == 0 || s.view.Complete() || !(seconds < s.patience.Seconds()) {
		return
	}
	grace := max(time.Duration(seconds/4*float64(time.Second)), s.patience-usualPatience)
	starting := s.starting()
	a.probes = slices.DeleteFunc(a.probes, func(peer int) bool { return a.of[peer].presence != probed })
	a.doubted = slices.DeleteFunc(a.doubted, func(peer int) bool {
		m, c := &a.of[peer], &s.contacts[peer]
		switch {
		case m.presence != doubted:
		case s.alive[peer] > m.since:
			m.presence = present
		case len(a.probes) == maxProbes || c.in != nil:
		case m.hinter < 0 && s.now-m.since < grace, starting && !s.Heard(peer):
		case s.dial(peer):
			m.presence, a.probes = probed, append(a.probes, peer)
		}
		return m.presence != doubted
	})
}

// starting reports whether more members may be about to start. The neighbours' clocks
// show how long they took to start, one after another, and the rest are given as long again.
func (s *Swarm) starting() bool {
	var first, last time.Duration // by this peer's clock, which began at 0
	for _, l := range s.links {
		if !l.open {
			first, last = min(first, l.leastGap), max(last, l.leastGap)
		}
	}
	return s.clock < last+max(last-first, startGrace)
}

// tellGone passes on what probes have just found.
func (s *Swarm) tellGone(l *link) {
	if l.open {
		return
	}
	untold := slices.DeleteFunc(slices.Clone(s.absences.found[l.toldGone:]), func(peer int) bool {
		return !s.Gone(peer) || s.now-s.absences.of[peer].since > settleIn/2 // it may have started since
	})
	l.toldGone = len(s.absences.found)
	for some := range slices.Chunk(untold, wire.MaxGone) {
		s.send(l, &wire.Gone{Peers: some})
	}
}

func (s *Swarm) onGone(l *link, m *wire.Gone) bool {
	for _, peer := range m.Peers {
		if peer >= s.job.Peers {
			return false
		} else if peer != s.self && s.absences.of[l.peer].falseHints < maxFalseHints {
			s.doubt(peer, l.peer)
		}
	}
	return true
}
