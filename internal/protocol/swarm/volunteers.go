package swarm

import (
	"cmp"
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A job with little to read leaves that to the first members to begin it, the volunteers. Package advice decides
// who volunteers and what they read. This file floods their names, and routes exports through them.

// volunteers is the set of them, which only grows.
type volunteers struct {
	members bitset.Set
	count   int
	briefed time.Duration // when a member first told this one of its own set, or never
	abroad  []uint8       // by piece, for how many ticks it has been wanted and on offer in another site
}

// Volunteer adds this member to the volunteers.
func (s *Swarm) Volunteer() {
	s.volunteers.members.Add(s.self)
	s.countVolunteers()
}

// Volunteered reports whether a member is known to be one of the volunteers.
func (s *Swarm) Volunteered(peer int) bool { return s.volunteers.members.Has(peer) }

// Volunteers is how many are known.
func (s *Swarm) Volunteers() int { return s.volunteers.count }

// Briefed reports whether the first neighbours have had time to name the volunteers. The very first may itself have only just begun.
func (s *Swarm) Briefed() bool {
	return s.volunteers.briefed != never && s.now-s.volunteers.briefed >= briefing
}

// VolunteersMet reports whether the regions with a known volunteer have most of the members.
// Until the first links between regions are up, each region has volunteers enough to buy a copy of its own.
func (s *Swarm) VolunteersMet() bool {
	regions, members := map[string]bool{}, 0
	for peer := range s.volunteers.members.All() {
		regions[s.members[peer].Region] = true
	}
	for _, at := range s.members {
		if regions[at.Region] {
			members++
		}
	}
	return 2*members > s.job.Peers
}

// VolunteersNear reports whether this member's region has a known volunteer.
func (s *Swarm) VolunteersNear() bool {
	for peer := range s.volunteers.members.All() {
		if s.members[peer].Region == s.members[s.self].Region {
			return true
		}
	}
	return false
}

func (s *Swarm) countVolunteers() {
	if count := s.volunteers.members.Count(0, s.job.Peers); count > s.volunteers.count {
		s.volunteers.count, s.news = count, true
	}
}

func (s *Swarm) onVolunteers(l *link, m *wire.Volunteers) bool {
	own, k := s.volunteers.members, s.job.Peers
	if l.open || len(m.Members) != len(own) || m.Members.Count(k, 64*len(own)) > 0 {
		return false
	}
	for w, word := range m.Members {
		own[w] |= word
	}
	s.countVolunteers()
	if m.Members.Count(0, k) == s.volunteers.count {
		l.toldVolunteers = s.volunteers.count
	}
	return true
}

// tellVolunteers sends a member the set, if that has grown since.
func (s *Swarm) tellVolunteers(l *link) {
	if !l.open && l.toldVolunteers < s.volunteers.count {
		l.toldVolunteers = s.volunteers.count
		s.send(l, &wire.Volunteers{Members: slices.Clone(s.volunteers.members)})
	}
}

// amongVolunteers puts a ring's best importers for a short job first: one that is linked already, then the volunteers, and then others that are known to have begun.
// Each call to a member that has not costs a few long round trips, and so does each change of importer.
func (s *Swarm) amongVolunteers(r ring) ring {
	if !r.exports || s.volunteers.count == 0 || s.now > s.patience || !s.advice.Short() {
		return r
	}
	var linked, volunteers, begun, rest []int
	for _, peer := range r.peers {
		switch c := &s.contacts[peer]; {
		case c.out != nil && c.out.offers.exporting:
			linked = append(linked, peer)
		case s.Volunteered(peer):
			volunteers = append(volunteers, peer)
		case s.Heard(peer):
			begun = append(begun, peer)
		default:
			rest = append(rest, peer)
		}
	}
	return ring{peers: slices.Concat(linked, volunteers, begun, rest), exports: true}
}

// bypassImporters has a few of a site's nodes fetch from abroad what a short job lacks near its end, has waited a round for, or sees
// at a finished node. The piece's importer may be slow or frozen, or the whole site may have begun late. Their number doubles with each grace.
func (s *Swarm) bypassImporters() {
	if s.view.Complete() || !s.advice.Short() {
		return
	}
	round, ending, grace := s.advice.Round(), s.advice.Ending(), s.advice.Grace()
	var sources []*link
	for _, l := range s.links {
		if (round > 0 || ending || l.finished) && l.remote() && l.greeted && s.heeds(l) {
			s.widen(l)
			sources = append(sources, l)
		}
	}
	if sources == nil {
		return
	} else if s.volunteers.abroad == nil {
		s.volunteers.abroad = make([]uint8, s.view.Pieces())
	}
	// A thin way between the sites shows in the echoes, and more requests would only lengthen its queue.
	grace = max(grace, slices.MinFunc(sources, func(a, b *link) int { return cmp.Compare(a.echo, b.echo) }).echo)
	for w := range s.offered {
		var offered, due uint64
		for _, l := range sources {
			if offered |= l.have[w]; round > 0 || l.finished {
				due |= l.have[w]
			}
		}
		for i := range bitset.Members(w, offered&s.wanted(w)) {
			ticks := &s.volunteers.abroad[i]
			late := int(time.Duration(*ticks) * step.TickEvery / grace)
			if *ticks = min(*ticks, 254) + 1; (late > 0 || due>>(i&63)&1 != 0) && s.drawFor(i) < 2<<min(max(round, late), 16) {
				s.pulls.overdue.Add(i)
			}
		}
	}
}
