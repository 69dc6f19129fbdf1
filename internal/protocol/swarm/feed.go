package swarm

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"mete/internal/bitset"
	"mete/internal/place"
)

// A zone with no live member is fed by the nearest members outside it. Each of those feeders has one stripe of the
// pieces, and deals it out among a few of the zone's followers, its importers. So about one copy enters the zone.
const (
	maxFeeders   = 16
	feedLinks    = 48 // into one zone. Each gets only a small part of a busy uplink
	maxImporters = 32 // of one member
)

// rank orders the members differently for each name. All nodes derive it alike.
func (s *Swarm) rank(peer int, name string) uint64 {
	id := s.job.FleetID()
	return xxh3.HashStringSeed(name, binary.LittleEndian.Uint64(id[:])+uint64(peer))
}

// sponsorsOf returns the live members that supply a place: those of its zone, or else its feeders.
func (s *Swarm) sponsorsOf(p place.Place, live func(peer int) bool) (sponsors []int, inZone bool) {
	var zone, region, rest []int
	for peer, at := range s.members {
		switch {
		case !s.supplies(peer) || !live(peer):
		case at.Region != p.Region:
			rest = append(rest, peer)
		case at.Zone != p.Zone:
			region = append(region, peer)
		default:
			zone = append(zone, peer)
		}
	}
	if len(zone) > 0 && s.sparse(p) {
		return slices.DeleteFunc(slices.Concat(zone, region), func(peer int) bool { return s.sites.Site(s.members[peer]) != s.sites.Site(p) }), false
	} else if len(zone) > 0 {
		return zone, true
	}
	if sponsors = region; len(region) == 0 {
		sponsors = rest
	}
	name := p.WholeZone().String()
	slices.SortFunc(sponsors, func(a, b int) int { return cmp.Compare(s.rank(a, name), s.rank(b, name)) })
	return sponsors[:min(len(sponsors), maxFeeders)], false
}

// sparse reports whether a zone has so few members that their uplinks could not both import for it and feed it. All the
// members of its site then feed it, each with the pieces that it brings into the site.
func (s *Swarm) sparse(p place.Place) bool { return !s.job.Seats && s.sites.Sparse(p) }

// fedByFollowers reports whether this member leaves it to its zone's followers to fetch from the rest of its site.
func (s *Swarm) fedByFollowers() bool {
	return s.sparse(s.open.own.Place) && !s.starving && s.advice.Duties() == 0 && s.count(func(l *link) bool { return l.open && !l.remote() && s.useful(l) }) >= leastMates
}

// stripeFor returns which of how many stripes this node is to feed to a place. There are none if it is no feeder.
func (s *Swarm) stripeFor(p place.Place) (stripe, stripes int) {
	if !s.isMember(s.self) {
		return 0, 0
	}
	sponsors, inZone := s.sponsorsOf(p, func(peer int) bool { return !s.advice.Suspect(peer) && !s.lame(peer) })
	if stripe = slices.Index(sponsors, s.self); inZone || stripe < 0 {
		return 0, 0
	}
	return stripe, len(sponsors)
}

// importersIn returns this member's importers in a place's zone.
func (s *Swarm) importersIn(p place.Place) (importers []*link) {
	for _, l := range s.links {
		if l.stripe != nil && l.node.Place.WholeZone() == p.WholeZone() {
			importers = append(importers, l)
		}
	}
	return importers
}

// wantsImporter reports whether this member, as one of a zone's feeders, has room for another importer there. has
// is the number of importers that it already has in the zone.
func (s *Swarm) wantsImporter(has, feeders int) bool {
	return feeders > 0 && has < sponsorPlaces && has*feeders < feedLinks && s.count(func(l *link) bool { return l.stripe != nil }) < maxImporters
}

// takesImporter reports whether a caller is to be one of this member's importers, and dismisses another if need be. Each
// of the zone's callers has the same chance, or the first would import for every feeder. Among liars nobody stays long.
func (s *Swarm) takesImporter(p place.Place, first bool) bool {
	_, feeders := s.stripeFor(p)
	importers := s.importersIn(p)
	if wanted := s.wantsImporter(len(importers), feeders); wanted || feeders == 0 || len(importers) == 0 {
		return wanted
	}
	l := importers[s.rand.IntN(len(importers))]
	if l.finished || first && s.rand.IntN(s.open.callers.in(p)) < len(importers) || s.job.Declaration.Byzantine && s.now-l.born > s.Allowing(lease) {
		s.hangUp(l)
		return true
	}
	return false
}

// feed offers a follower in another zone its part of this member's stripe, if that has changed.
func (s *Swarm) feed(l *link) {
	if !l.remote() || l.exports {
		return
	}
	stripe, feeders := s.stripeFor(l.node.Place)
	importers := s.importersIn(l.node.Place)
	if l.stripe == nil {
		if !s.wantsImporter(len(importers), feeders) {
			return
		}
		importers = append(importers, l)
	}
	sparse := s.sparse(l.node.Place) && s.hasLiveMember(l.node.Place)
	if sparse {
		stripe, feeders = 0, min(feeders, 1)
	}
	pieces := bitset.New(s.view.Pieces())
	for i := stripe + feeders*slices.Index(importers, l); i < s.view.Pieces() && feeders > 0; i += feeders * len(importers) {
		pieces.Add(i)
	}
	for w := 0; w < len(pieces) && sparse; w++ {
		pieces[w] &= s.pulls.fresh[w] | s.pulls.imported[w]
	}
	s.restripe(l, pieces)
}

// feedSparseZones passes on what this member has brought into its site since the last time.
func (s *Swarm) feedSparseZones() {
	for _, l := range s.links {
		if l.stripe != nil && s.sparse(l.node.Place) {
			s.feed(l)
		}
	}
}

// restripe offers an importer the pieces that have joined its stripe, and withdraws those that have left it.
func (s *Swarm) restripe(l *link, pieces bitset.Set) {
	old := l.stripe
	if old == nil {
		old = bitset.New(s.view.Pieces())
	}
	l.stripe, l.offers.exporting = pieces, true
	var withdrawn []int
	for w := range pieces {
		withdrawn = slices.AppendSeq(withdrawn, bitset.Members(w, old[w]&^pieces[w]))
		for i := range bitset.Members(w, pieces[w]&^old[w]&s.offered[w]) {
			s.queueOffer(l, i)
		}
	}
	s.sendHave(l, withdrawn, false)
}

func (s *Swarm) hasLiveMember(p place.Place) bool {
	for peer, at := range s.members {
		if at.WholeZone() == p.WholeZone() && !s.advice.Suspect(peer) && !s.lame(peer) {
			return true
		}
	}
	return false
}

// dealtTo reports whether a piece that is new to this member's zone is for one of its followers there to fetch first.
func (s *Swarm) dealtTo(l *link, i int) bool {
	turn, turns := -1, 0
	for _, other := range s.links {
		if other.open && !other.remote() && !s.idles(other) {
			if other == l {
				turn = turns
			}
			turns++
		}
	}
	return turns > 0 && i%turns == turn
}
