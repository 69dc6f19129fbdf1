package swarm

import (
	"fmt"
	"slices"

	"mete/internal/job"
	"mete/internal/order"
	"mete/internal/place"
)

// Where the rings lead. Package place divides the fleet into sites, and each peer has:
//
//   - nearRings rings through its rack, which carry most of its bytes;
//   - one through its zone and one through its site, where those are larger. Their links
//     are asked only for what no nearer neighbour offers;
//   - an export ring to each other region, for the pieces that it reads;
//   - an export ring to each other site of its region, for those and for the ones that it imports from other regions.
//
// So a piece crosses once to each region, and from where it lands once to each other site there.

// remote reports whether a link leaves this peer's site. Such a link carries only exports, and pieces that are overdue.
func (l *link) remote() bool { return l.distance >= place.OtherSite }

func (s *Swarm) distanceTo(peer int) place.Distance {
	return s.sites.Distance(s.members[s.self], s.members[peer])
}

// layRings lays out the rings and the tours. A peer that takes nothing from others has none.
func (s *Swarm) layRings() {
	k := s.job.Peers
	if s.job.Rule == job.Direct || k == 1 {
		return
	}
	var within [place.OtherRegion + 1][]int
	for peer := range s.members {
		for d := s.distanceTo(peer); d <= place.OtherRegion; d++ {
			within[d] = append(within[d], peer)
		}
	}
	region, everyone := within[place.OtherSite], within[place.OtherRegion]
	s.site, s.small = within[place.SameSite], s.sites.Small(s.members[s.self].Region)

	for range nearRings {
		s.addRing(within[place.SameZone], place.SameRack)
	}
	for d := place.SameZone; d <= place.SameSite; d++ {
		if len(within[d]) > len(within[d-1]) {
			s.addRing(within[d], d)
		}
	}
	// Among liars the rings above ignore racks, as one has too few neighbours to choose from. A few more still spare its uplink.
	if own := s.members[s.self]; own.Rack != "" && s.job.Liars > 0 {
		rack := slices.DeleteFunc(slices.Clone(within[place.SameRack]), func(peer int) bool { return s.members[peer] != own })
		for n := 0; n < min(rackRings, len(rack)/2) && len(rack) < len(within[place.SameRack]); n++ {
			s.addRing(rack, place.SameRack)
		}
	}
	if s.small {
		s.addRing(everyone, place.OtherRegion)
		s.addRing(everyone, place.OtherRegion)
	}
	s.addExportRings(region, everyone, func(p place.Place) place.Place { return place.Place{Region: p.Region} })
	s.addExportRings(s.site, region, s.sites.Site)
	s.tours = [2][]int{s.shuffled(s.site), s.shuffled(everyone)}
}

func (s *Swarm) shuffled(peers []int) []int {
	peers = slices.Clone(peers)
	s.rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	return peers
}

// addRing seats peers in an order that all of them derive alike. The ring leads to those
// within reach first, and then to the rest, so that the last peers alive in a rack still have neighbours.
func (s *Swarm) addRing(peers []int, reach place.Distance) {
	seats := order.Shuffle(s.job.FleetID(), fmt.Sprint("ring ", len(s.rings)), len(peers))
	for n, seat := range seats {
		seats[n] = peers[seat]
	}
	own := slices.Index(seats, s.self)
	var near, rest []int
	for _, peer := range slices.Concat(seats[own+1:], seats[:own]) {
		if s.distanceTo(peer) <= reach {
			near = append(near, peer)
		} else {
			rest = append(rest, peer)
		}
	}
	for n, peer := range near {
		s.seat(peer, len(near)-1-n)
	}
	s.rings = append(s.rings, ring{peers: append(near, rest...)})
}

// addExportRings leads from this peer's part of a whole, home, to each other part.
// Each peer starts at its own position there, so the work of importing is spread evenly.
func (s *Swarm) addExportRings(home, whole []int, partOf func(place.Place) place.Place) {
	var names []place.Place // in an order that all peers share
	parts := map[place.Place][]int{}
	for _, peer := range whole {
		name := partOf(s.members[peer])
		if parts[name] == nil {
			names = append(names, name)
		}
		parts[name] = append(parts[name], peer)
	}
	own, here := slices.Index(home, s.self), slices.Index(names, partOf(s.members[s.self]))
	// importerOf maps a position in one part to a position in another. Where that part is
	// larger, the exporting parts take turns within each stretch of it, so that no importer serves them all.
	importerOf := func(position, from, to int) int {
		turn, turns := (from-to+len(names))%len(names)-1, len(names)-1
		return (position*turns + turn) * len(parts[names[to]]) / (len(parts[names[from]]) * turns)
	}
	for there, name := range names {
		if there == here {
			continue
		}
		others := parts[name]
		if !s.sites.Small(name.Region) {
			start := importerOf(own, here, there)
			s.rings = append(s.rings, ring{peers: slices.Concat(others[start:], others[:start]), exports: true})
		}
		for n, peer := range others {
			s.seat(peer, (own-importerOf(n, there, here)+len(home))%len(home))
		}
	}
}

// seat records how soon one of peer's rings reaches this node: after is the number of members that come first.
func (s *Swarm) seat(peer, after int) { s.contacts[peer].seat = min(s.contacts[peer].seat, after) }
