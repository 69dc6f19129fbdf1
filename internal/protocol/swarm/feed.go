package swarm

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"mete/internal/bitset"
	"mete/internal/place"
)

// A zone with no live member is fed by the nearest members outside it. Each of those feeders takes one of the
// zone's followers for its importer, and offers it one stripe of the pieces, so about one copy enters the zone.
const (
	maxFeeders   = 16
	maxImporters = 16 // zones that one member feeds
)

// rank orders the members differently for each name. All nodes derive it alike.
func (s *Swarm) rank(peer int, name string) uint64 {
	return xxh3.HashStringSeed(name, binary.LittleEndian.Uint64(s.job.ID[:])+uint64(peer))
}

// sponsorsOf returns the live members that supply a place: those of its zone, or else its feeders.
func (s *Swarm) sponsorsOf(p place.Place, live func(peer int) bool) (sponsors []int, inZone bool) {
	var zone, region, rest []int
	for peer, at := range s.members {
		switch {
		case !live(peer):
		case at.Region != p.Region:
			rest = append(rest, peer)
		case at.Zone != p.Zone:
			region = append(region, peer)
		default:
			zone = append(zone, peer)
		}
	}
	if len(zone) > 0 {
		return zone, true
	}
	if sponsors = region; len(region) == 0 {
		sponsors = rest
	}
	name := p.WholeZone().String()
	slices.SortFunc(sponsors, func(a, b int) int { return cmp.Compare(s.rank(a, name), s.rank(b, name)) })
	return sponsors[:min(len(sponsors), maxFeeders)], false
}

// stripeFor returns which of how many stripes this node is to feed to a place. There are none if it is no feeder.
func (s *Swarm) stripeFor(p place.Place) (stripe, stripes int) {
	if s.view.Follows() {
		return 0, 0
	}
	sponsors, inZone := s.sponsorsOf(p, func(peer int) bool { return !s.advice.Suspect(peer) })
	if stripe = slices.Index(sponsors, s.self); inZone || stripe < 0 {
		return 0, 0
	}
	return stripe, len(sponsors)
}

func (s *Swarm) importerIn(p place.Place) *link {
	for _, l := range s.links {
		if l.stripe != nil && l.node.Place.WholeZone() == p.WholeZone() {
			return l
		}
	}
	return nil
}

func (s *Swarm) importers() int { return s.count(func(l *link) bool { return l.stripe != nil }) }

// takesImporter reports whether a caller is to be this member's importer in its zone, and dismisses any other. Each
// of the zone's callers has the same chance, or the first would import for every feeder. Among liars nobody stays long.
func (s *Swarm) takesImporter(p place.Place, first bool) bool {
	if _, stripes := s.stripeFor(p); stripes == 0 {
		return false
	}
	l := s.importerIn(p)
	if l == nil {
		return s.importers() < maxImporters
	}
	if l.finished || first && s.rand.IntN(s.open.callers.in(p)) == 0 || s.job.Declaration.Byzantine && s.now-l.born > s.Allowing(lease) {
		s.hangUp(l)
		return true
	}
	return false
}

// feed offers a follower in another zone the stripe that is due to it now.
func (s *Swarm) feed(l *link) {
	if !l.remote() || l.stripe == nil && (s.importerIn(l.node.Place) != nil || s.importers() == maxImporters) {
		return
	}
	stripe, stripes := s.stripeFor(l.node.Place)
	if stripes == 0 && l.stripe == nil {
		return
	}
	pieces := bitset.New(s.view.Pieces())
	for i := stripe; i < s.view.Pieces() && stripes > 0; i += stripes {
		pieces.Add(i)
	}
	if !slices.Equal(pieces, l.stripe) {
		l.stripe, l.offers.exporting = pieces, false
		s.startExporting(l)
	}
}
