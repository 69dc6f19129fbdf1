package swarm

import (
	"slices"
	"time"
)

// HasMoreToPull reports whether a neighbour that answers promptly offers more than has been asked of it, and this peer has time to spare for its reads.
func (s *Swarm) HasMoreToPull() bool {
	return !s.relay.on && !s.reading.behind && s.due(0) < s.horizon()*3/4 && slices.ContainsFunc(s.links, func(l *link) bool {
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

// abreastFleet is the largest in which all members are neighbours.
const abreastFleet = nearRings + 1

// Abreast reports whether links are fast, and the fleet so small and near that no piece is rare.
// Then all pull in the same order. They want each piece at about the same time, while its reader has it in memory.
func (s *Swarm) Abreast() bool {
	return s.job.Peers <= abreastFleet && s.flow.Fast() && !s.speeds.uneven &&
		!slices.ContainsFunc(s.links, func(l *link) bool {
			return l.open || l.thin || l.roundTrip > nearTrip && !s.uplink.backlogs[l.peer].near
		})
}

// A backlog is the pieces that this peer has read, and that one member of a small fleet has yet to ask for.
type backlog struct {
	pieces []int         // in the order of their reading
	asked  time.Duration // when one of those was last served
	near   bool          // some link to it has had a short round trip. One that is made behind full queues never does
}

// Unasked is the shortest backlog of the neighbours that are busy asking, or 0 if none is. To wait for a longer one would let a slow neighbour hold up the others.
func (s *Swarm) Unasked() int {
	shortest := -1
	for _, b := range s.uplink.backlogs {
		if b.asked > 0 && s.now-b.asked <= tellAfter && (shortest < 0 || len(b.pieces) < shortest) {
			shortest = len(b.pieces)
		}
	}
	return max(shortest, 0)
}

func (u *uplink) noteRead(piece int) {
	for peer := range u.backlogs {
		b := &u.backlogs[peer]
		b.pieces = append(b.pieces[max(len(b.pieces)-maxRequests/4, 0):], piece)
	}
}

// noteAsked also drops the pieces that the neighbour has passed over, as it does not need those.
func (u *uplink) noteAsked(l *link, piece int, now time.Duration) {
	if l.peer >= abreastFleet {
		return
	}
	b := &u.backlogs[l.peer]
	b.near = b.near || 0 < l.roundTrip && l.roundTrip <= nearTrip
	if at := slices.Index(b.pieces, piece); at >= 0 {
		later := b.pieces[at+1:]
		b.pieces, b.asked = append(slices.DeleteFunc(b.pieces[:at], func(i int) bool { return i < piece }), later...), now
	}
}
