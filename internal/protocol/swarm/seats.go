package swarm

import (
	"cmp"
	"slices"
	"time"

	"mete/internal/place"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// In a fleet with no roster every link is open, and every node finds its neighbours as a follower does. The holders
// of the seats stand in for the members: they are asked for addresses, export to each other, and feed zones that have none.

// seating is who holds the seats, as of the last SetSeats.
type seating struct {
	addresses []string // by seat; "" if it is vacant
	imports   []bool   // by seat: its holder's zone has holders enough to be sent exports
	importers [][]int  // for each region and zone that this node exports to: the seats to try, best first
	bridged   time.Duration
	islands
}

// SetSeats says where the holder of each seat is, and which is this node's own, or step.Follower. A vacant seat has no address.
func (s *Swarm) SetSeats(holders []wire.Node, own int) {
	t := &s.seeker.seating
	if t.addresses == nil {
		t.addresses, t.imports, s.members = make([]string, s.job.Peers), make([]bool, s.job.Peers), make([]place.Place, s.job.Peers)
	}
	var seats []int
	var places []place.Place
	for seat, h := range holders {
		if seat == own {
			h = s.open.own
		}
		if h.Address != t.addresses[seat] {
			s.contacts[seat].failures = 0
		}
		if t.addresses[seat], s.members[seat], t.imports[seat] = h.Address, h.Place, false; h.Address != "" || seat == own {
			seats, places = append(seats, seat), append(places, h.Place)
		}
	}
	sites := place.NewFollowedMap(places, false, place.Sizes{Zone: 1})
	for n, seat := range seats {
		t.imports[seat] = !sites.Small(places[n].Region) && sites.Site(places[n]) == places[n].WholeZone()
	}
	if s.self, t.importers = own, nil; own != step.Follower {
		s.chooseImporters(seats)
	}
	s.news, s.untended = true, true
}

// chooseImporters is addExportRings for a holder.
func (s *Swarm) chooseImporters(seats []int) {
	t, parts := &s.seeker.seating, map[place.Place]int{}
	for _, seat := range seats {
		part, d := s.members[seat].WholeZone(), s.openDistance(s.members[seat])
		if d == place.OtherRegion {
			part.Zone = ""
		}
		if d < place.OtherSite || !t.imports[seat] {
			continue
		} else if _, ok := parts[part]; !ok {
			parts[part], t.importers = len(t.importers), append(t.importers, nil)
		}
		t.importers[parts[part]] = append(t.importers[parts[part]], seat)
	}
	for n, others := range t.importers {
		// The holders that export to one part take its holders in turn.
		there, turn := s.members[others[0]], 0
		for _, seat := range seats[:slices.Index(seats, s.self)] {
			if place.Apart(s.members[seat], there) == s.openDistance(there) {
				turn++
			}
		}
		t.importers[n] = slices.Concat(others[turn%len(others):], others[:turn%len(others)])
	}
}

// AddressOf returns where the other end of an open link can be called, or "".
func (s *Swarm) AddressOf(id step.LinkID) string { return s.byID[id].node.Address }

// seatAddress is where to call a member that is on no roster.
func (s *Swarm) seatAddress(peer int) string {
	if s.seeker.addresses == nil {
		return ""
	}
	return s.seeker.addresses[peer]
}

// supplies reports whether a member is there, and its zone is sent all the pieces.
func (s *Swarm) supplies(peer int) bool {
	return !s.job.Seats || s.seeker.imports != nil && s.seeker.imports[peer]
}

// tendExports keeps a link to one importer in each part, and exports on no other.
func (s *Swarm) tendExports() {
	var chosen []*link
	for _, seats := range s.seeker.importers {
		at := slices.IndexFunc(seats, s.mayAnswer)
		if using := slices.IndexFunc(seats, func(seat int) bool { l := s.linkTo(seat); return l != nil && (l.exports || s.advice.Short()) }); using >= 0 && (at < 0 || s.advice.Short() || s.contacts[seats[at]].failures > 0 || s.now-s.linkTo(seats[using]).born > 2*shortTrial) {
			at = using // one that has failed before is not worth losing a working link for, and a new importer would fetch it all again, or come too late
		}
		if at < 0 || s.linkTo(seats[at]) == nil && s.advice.Short() && slices.ContainsFunc(seats, s.callsToExport) {
			continue
		} else if l := s.linkTo(seats[at]); l != nil {
			chosen = append(chosen, l)
		} else if !s.engaged(seats[at]) && !s.parting && len(s.seeker.calls) < maxCalls && s.makeRoomToAsk() {
			s.place(&call{peer: seats[at], address: s.seatAddress(seats[at]), asks: true, exports: true})
		}
	}
	for _, l := range s.links {
		if l.exports = slices.Contains(chosen, l); l.exports {
			l.offers.exporting = l.offers.exporting && l.stripe == nil
			l.stripe = nil
			s.startExporting(l)
		} else if l.stripe == nil {
			l.offers.exporting = false
		}
	}
	s.makeRoomForExports()
}

// callsToExport reports whether a call to make an importer of a seat's holder is under way, and may yet be answered.
func (s *Swarm) callsToExport(seat int) bool {
	c := s.callTo(seat, s.seatAddress(seat))
	return c != nil && c.exports && s.mayAnswer(seat)
}

// linkTo returns a link with a seat's holder, or nil. It may be one that the holder has dialled, since two often export to each other.
func (s *Swarm) linkTo(seat int) (found *link) {
	for _, l := range s.links {
		if l.node.Address == s.seatAddress(seat) && (found == nil || l.exports) {
			found = l
		}
	}
	return found
}

// bridge makes links whose only use is to carry word of the seats. Without them each zone would fill every seat for itself
// at the start, and the sides of a healed partition would never meet.
func (s *Swarm) bridge() {
	s.linkEntrances()
	s.recruit()
	t := &s.seeker.seating
	abroad := s.count((*link).remote) > 0 || slices.ContainsFunc(s.seeker.calls, func(c *call) bool { return c.distance > place.SameZone && s.isFresh(c) })
	if t.addresses == nil && !abroad && s.now < linkTimeout {
		_ = s.pulls.salt%2 == 0 && s.callCandidate(place.OtherSite) || s.callCandidate(place.OtherRegion) || s.callCandidate(place.OtherSite)
	}
	if s.self != step.Follower && s.now-t.bridged >= min(max(s.now/2, settleIn), routineAsks) && len(s.seeker.calls) < maxCalls {
		t.bridged = s.now
		s.seeker.turn++
		s.roam()
	}
}

// Crowded reports whether this node's downlink has been full for a while.
func (s *Swarm) Crowded() bool { return s.flow.Crowded() }

// drowning reports whether a node with no roster has a few links, and a full downlink. That makes it hungry and its neighbours
// look silent, but it must not call more: each new link would only lengthen the queue.
func (s *Swarm) drowning() bool {
	return s.job.Seats && s.flow.Crowded() && len(s.links) >= leastChosen
}

// nearLinks is how many links this node needs in its zone. An uplink is shared link by link, and whole
// zones wait for a holder's exports. So it keeps few enough that each export gets twice the rate that it needs.
func (s *Swarm) nearLinks() int {
	exports := len(s.seeker.importers)
	if exports == 0 || s.hungry() || s.view.Complete() {
		return usualLinks
	}
	seats := 1 // whose pieces go over one link
	if slices.ContainsFunc(s.links, func(l *link) bool { return l.exports && l.distance == place.OtherSite }) {
		seats += s.count(func(l *link) bool { return l.imports && l.distance == place.OtherRegion })
	}
	return min(max(s.job.Peers/(2*seats)-exports, sponsorPlaces), usualLinks)
}

// makeRoomForExports closes the link in its zone that brings least, if a holder has too many. It had them before it sat down.
func (s *Swarm) makeRoomForExports() {
	if s.nearLinks() == usualLinks || s.now-s.seeker.shed < balanceEvery/2 {
		return
	}
	if near := slices.DeleteFunc(slices.Clone(s.links), (*link).remote); len(near) > s.wantedLinks()+1 {
		s.seeker.shed = s.now
		s.hangUp(slices.MinFunc(near, func(a, b *link) int { return cmp.Compare(a.stream.Rate, b.stream.Rate) }))
	}
}
