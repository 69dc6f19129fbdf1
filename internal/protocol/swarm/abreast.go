package swarm

import (
	"slices"
	"time"
)

// HasMoreToPull reports whether a neighbour that answers promptly offers more than has been asked of it, and none waits for this peer.
func (s *Swarm) HasMoreToPull() bool {
	return !s.pulls.yielding && slices.ContainsFunc(s.links, func(l *link) bool {
		return !l.stream.dry && l.stream.inFlight > 0 && l.stream.lag(s.now) < sluggish && s.heeds(l)
	})
}

// Furthest is how many pieces the neighbour that is furthest ahead holds, or this peer if none is ahead.
func (s *Swarm) Furthest() int {
	lead := 0
	for _, l := range s.links {
		lead = max(lead, l.stream.lead)
	}
	return s.view.Progress().Held + lead
}

// nearTrip is the longest round trip at which the last pieces spread in no time.
const nearTrip = 5 * time.Millisecond

// Abreast reports whether links are fast, and the fleet so small and near that no piece is rare.
// Then all pull in the same order. They want each piece at about the same time, while its reader has it in memory.
func (s *Swarm) Abreast() bool {
	return s.job.Peers <= nearRings+1 && s.flow.Fast() &&
		!slices.ContainsFunc(s.links, func(l *link) bool {
			return l.roundTrip > nearTrip || l.thin || l.open || l.stream.race.standing != level
		})
}

// Unasked is how many of this peer's latest reads wait for the neighbours to come to them. It is 0 unless those are busy asking.
func (s *Swarm) Unasked() int {
	if s.now-s.uplink.asked > tellAfter {
		return 0
	}
	return len(s.uplink.unasked)
}

// noteRead and noteAsked keep that count. A piece that the neighbours pass over is one that they do not need.
func (u *uplink) noteRead(piece int) {
	u.unasked = append(u.unasked[max(len(u.unasked)-maxRequests/4, 0):], piece)
}

func (u *uplink) noteAsked(piece int, now time.Duration) {
	if slices.Contains(u.unasked, piece) {
		u.unasked, u.asked = slices.DeleteFunc(u.unasked, func(i int) bool { return i <= piece }), now
	}
}
