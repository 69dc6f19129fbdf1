package swarm

import (
	"cmp"
	"slices"
	"time"

	"mete/internal/place"
	"mete/internal/wire"
)

// Followers have places of their own, so however many call, they take no link from a member.
const (
	usualLinks    = 2 * nearRings  // in a node's zone. Uplinks are shared link by link, so all need about as many
	roomyLinks    = usualLinks + 2 // up to which a node takes callers
	sponsorPlaces = 4              // that a member keeps for the followers of its zone, at least
	hungryPlaces  = 2              // more for callers that get nothing elsewhere; and as many for those of other zones
	evictEvery    = time.Second
	shortTrial    = 2 * time.Second // in which a new link can be expected to bring something
)

// admits reports whether there is a place for a caller, and makes one if some link does not earn its own.
// first says that the caller is new to this node.
func (s *Swarm) admits(p place.Place, said *wire.Peers, first bool) bool {
	if said.Exports && s.job.Seats {
		return s.count(func(l *link) bool { return l.imports }) < maxImporters
	}
	near, hungry := s.openDistance(p) <= place.SameZone, said.Hungry
	if !near && s.takesImporter(p, first) {
		return true
	} else if !near && !hungry {
		return false
	}
	var rivals []*link
	others := 0
	for _, l := range s.links {
		if l.open && !l.dialed && l.stripe == nil && !l.imports && l.remote() != near {
			rivals = append(rivals, l)
		} else if !l.remote() && !(l.parting && s.parting) {
			others++
		}
	}
	places := 0
	if !s.view.Follows() { // its rings may have yet to connect
		others = min(usualLinks, 2*(s.siteSize()-1))
	}
	if links := s.nearLinks(); near && links < usualLinks {
		places = links + 1 - others
	} else if near {
		places = max(roomyLinks-others, sponsorPlaces)
	}
	if hungry {
		places += hungryPlaces
	}
	return len(rivals) < places || s.evict(rivals)
}

// evict closes one of some inbound links, and reports whether it did. A link that neither end needs goes first.
// Where nodes may lie, they could hold every place for ever, so now and then the one that gives least goes too.
func (s *Swarm) evict(links []*link) bool {
	if at := slices.IndexFunc(links, func(l *link) bool { return l.parting && s.parting }); at >= 0 {
		s.hangUp(links[at])
		return true
	}
	if !s.job.Declaration.Byzantine || s.now-s.open.evicted < evictEvery {
		return false
	}
	trial := s.Allowing(shortTrial)
	if s.view.Complete() || s.starving { // nobody can earn a place, so callers take turns
		trial = s.Allowing(lease)
	}
	links = slices.DeleteFunc(links, func(l *link) bool { return s.now-l.born < trial || s.gives(l) })
	if len(links) == 0 {
		return false
	}
	s.open.evicted = s.now
	s.hangUp(slices.MinFunc(links, func(a, b *link) int { return cmp.Compare(s.contacts[a.peer].given, s.contacts[b.peer].given) }))
	return true
}

// gives reports whether a link brings a quarter of what each would among the usual number.
func (s *Swarm) gives(l *link) bool {
	return !s.view.Complete() && !s.starving && s.contacts[l.peer].given > 0 && l.stream.Rate*4*usualLinks > s.pulls.fed
}

// restingRings is how many of its near rings a member does without, while followers give it pieces in their place.
// Its uplink is shared link by link, and a whole zone waits for what it exports and what it gives to followers.
func (s *Swarm) restingRings() int {
	givers := s.count(func(l *link) bool { return l.open && !l.remote() && (s.gives(l) || s.view.Complete() && !l.finished) })
	if len(s.rings) == 0 || givers < sponsorPlaces-1 || s.hungry() {
		return 0
	}
	if s.job.Liars > 0 { // the one neighbour left could be a liar
		return nearRings / 2
	}
	return nearRings - 1
}
