package swarm

import (
	"slices"
	"time"

	"mete/internal/place"
	"mete/internal/protocol/step"
)

// A topology chooses the neighbours.
//
// The peers of a rack or zone stand in a few seeded rings, and each dials the next one
// that answers on every ring. That gives everyone the same number of links,
// however many are dead, which matters when uplinks are as narrow as downlinks.
// Further rings lead to other racks, zones and regions; see layout.go.
// A lease keeps a link outside the rings for a while; see explore.
type topology struct {
	links    []*link
	byID     map[step.LinkID]*link
	contacts []contact
	rings    []ring
	dials    int // under way

	replaced []time.Duration // when each link was made that has been pruned, and would still be young

	site     []int         // this peer's, itself included
	small    bool          // the region is so small that nobody exports to it
	tours    [2][]int      // whom to explore next: in the site, and anywhere
	tour     int           // counts the explorations, so that the two tours take turns
	explored time.Duration // when explore last ran
	reviewed time.Duration // and reviewLinks
	heardOf  []int         // members that were introduced; see peers.go
	lacked   time.Duration // when the links were last tended with pieces still to come
}

// A ring lists whom to dial, best first.
type ring struct {
	peers   []int
	exports bool // it leads to an importer in another site
}

// tendLinks closes the links that are dead or unwanted, and dials better ones.
func (s *Swarm) tendLinks() {
	if s.rest() {
		return
	} else if !s.view.Complete() {
		s.lacked = s.now
	}
	s.reviewLinks()
	s.passOver()
	if len(s.rings) > 0 {
		s.explore()
		s.tendExtras()
		s.makeRoom()
	}
	var taken []int
	for _, r := range s.rings[s.restingRings():] {
		taken = s.tendRing(s.amongVolunteers(r), taken)
	}
	s.pruneLinks(taken)
	s.tendOpenLinks()
	s.feedSparseZones()
}

// pruneLinks closes the links that have gone silent, and those that this peer dialled and has no more use for.
// Those go at once. Kept for a while, they would pile up on the first peers to start, and leave the fleet uneven for the whole job.
func (s *Swarm) pruneLinks(onRings []int) {
	s.replaced = slices.DeleteFunc(s.replaced, func(born time.Duration) bool { return s.now-born >= 2*settleIn })
	for _, l := range slices.Clone(s.links) {
		c := &s.contacts[l.peer]
		switch {
		case s.now-l.heard > s.Allowing(linkTimeout<<c.patient):
			c.patient = min(c.patient+1, 5)
			s.expel(l)
		case l.dialed && !l.open && s.now > max(c.leased, c.extra) && !slices.Contains(onRings, l.peer):
			if s.young(l) {
				s.replaced = append(s.replaced, l.born)
			}
			s.hangUp(l)
		}
	}
}

// young reports whether this peer has only just dialled a link to a near member that is not suspect.
func (s *Swarm) young(l *link) bool {
	return l.dialed && !l.open && !l.remote() && s.now-l.born < 2*settleIn && !s.advice.Suspect(l.peer)
}

// tendRing keeps the best link that a ring has, and dials at most one peer ahead of it.
// taken has the peers that earlier rings lead to; it is returned with this ring's added.
//
// A neighbour that was passed over keeps its link until the ring has another. Dials may fail for
// a long time, and a peer that had hung up first would be left with whoever drips to it.
func (s *Swarm) tendRing(r ring, taken []int) []int {
	// Just after the last piece a fleet is likely to be leaving, and each link that ends would be replaced in vain.
	trying, passed := s.view.Complete() && s.view.Progress().FromPeers > 0 && s.now-s.lacked < 2*settleIn && s.ringLinks() > 0, -1
	// While a fleet starts, each newcomer is a better neighbour for somebody. Following them all would cost a small job more than its data.
	trying = trying || !r.exports && s.count(s.young)+len(s.replaced) > nearRings
	for _, peer := range r.peers {
		c := &s.contacts[peer]
		switch {
		case s.unwelcome(peer) || slices.Contains(taken, peer):
		case s.now < c.shunned || s.avoids(peer):
			if passed < 0 && c.out != nil && !r.exports {
				passed = peer
			}
		case r.exports && s.advice.Suspect(peer) && s.replacesImporters():
		case c.out != nil && c.out.thin && s.job.Liars > 0 && !r.exports && s.now-max(c.out.born, c.out.stream.moved) > settleIn && len(taken) < 2*nearRings:
			taken = append(taken, peer) // or liars could end every ring by saying that they are thin
		case c.out != nil && c.out.greeted:
			if r.exports {
				s.startExporting(c.out)
				if c.out.limited() {
					s.preferFaster(r, c.out)
				}
			}
			return append(taken, peer)
		case c.out != nil || c.dialing:
			taken = append(taken, peer)
			trying = trying || s.now-c.dialed < s.Allowing(slowDial)
		case !trying && s.promising(peer) && s.dial(peer):
			taken = append(taken, peer)
			trying = true
		}
	}
	if passed >= 0 {
		taken = append(taken, passed)
	}
	return taken
}

// avoids reports whether the rings pass over a member that this peer has seen to lie.
// If more seem to have lied than can have, this peer's own reads are at fault.
func (s *Swarm) avoids(peer int) bool {
	return s.view.Ledger.Exposed(peer) && s.view.Ledger.Liars() <= s.job.Liars && s.hasChoice()
}

// replacesImporters reports whether to pass over a suspect importer sooner than its link times out.
// That link may be the only way to the last pieces or farewells, and a peer that is done has nothing to export in haste.
func (s *Swarm) replacesImporters() bool {
	return !s.advice.CutOff() && !s.advice.Stalled() && s.view.Farewell(s.self) == nil
}

// promising reports whether a peer is likely to answer a dial.
func (s *Swarm) promising(peer int) bool {
	c := &s.contacts[peer]
	if c.failures == 0 {
		return s.SilentFor(peer) < linkTimeout
	}
	rested := s.now-c.failed >= backoff(firstBackoff, c.failures)
	justStarting := c.failures <= 3 && s.now-s.woke < linkTimeout
	return rested && (justStarting || s.alive[peer] > c.failed)
}

// backoff is the wait after so many failures in a row. It doubles with each.
func backoff(first time.Duration, times int) time.Duration {
	return min(first<<min(times-1, 16), longestWait)
}

// dial reports whether it has begun to connect to a peer.
func (s *Swarm) dial(peer int) bool {
	c := &s.contacts[peer]
	if c.dialing || c.out != nil || s.dials >= maxDials || s.unwelcome(peer) {
		return false
	}
	c.dialing, c.dialed = true, s.now
	s.dials++
	s.out.Emit(step.Dial{Peer: peer})
	return true
}

// call dials a peer outside the rings, and keeps the link for a while, unless
// there are so many such links already.
func (s *Swarm) call(peer int) bool {
	leases := 0
	for i := range s.contacts {
		if c := &s.contacts[i]; s.now < c.leased && (c.out != nil || c.dialing && s.now-c.dialed < slowDial) {
			leases++
		}
	}
	if leases >= maxLeases {
		return false
	}
	s.contacts[peer].leased = s.now + lease
	s.dial(peer)
	return true
}

// explore calls peers outside the rings: anyone while starved, and otherwise those who have
// gone silent, which is how the sides of a healed partition find each other.
func (s *Swarm) explore() {
	starved := s.starved > 2*time.Second && !s.view.Complete()
	every := reviewEvery
	if s.ringLinks() == 0 && s.now-s.woke > settleIn && !s.parting {
		every = firstBackoff
	} else if starved {
		every = max(3*time.Second, min(20*s.flow.Delay(), longestWait/2))
	}
	if s.now-s.explored < every {
		return
	}
	s.explored = s.now
	s.tour++
	tour := s.tours[s.tour%2]
	for n := range tour {
		peer := tour[n]
		if s.unwelcome(peer) || s.contacts[peer].out != nil {
			continue
		}
		if starved || s.ringLinks() == 0 || s.SilentFor(peer) > linkTimeout {
			if s.call(peer) {
				copy(tour[n:], tour[n+1:])
				tour[len(tour)-1] = peer
			}
			return
		}
	}
}

// reviewLinks judges the links by what they have brought since the last review.
func (s *Swarm) reviewLinks() {
	if s.now-s.reviewed < reviewEvery {
		return
	}
	y := s.nearYield()
	for _, l := range s.links {
		s.renewLeases(l, y)
		l.stream.recent = 0
		s.unbar(l)
	}
	s.reviewed = s.now
}

// passOver has a ring move on from a near neighbour that has brought under an eighth of its part.
// Each is judged once enough pieces have come, and enough time has passed, to tell.
func (s *Swarm) passOver() {
	fed, size := s.view.Progress().FromPeers, int64(s.job.Layout.PieceSize())
	for _, l := range s.links {
		c, t := &s.contacts[l.peer], &l.trial
		if s.now-t.began < s.Allowing(reviewEvery) || fed-t.fed < 64*size {
			continue
		}
		if l.dialed && l.distance == place.SameRack && !l.thin && meagre(c.given-t.given, fed-t.fed) && s.hasChoice() {
			c.shunned = s.now + shunFor
		}
		*t = trial{s.now, fed, c.given}
	}
}

// meagre reports whether one neighbour's bytes are under an eighth of its part of what all have given.
func meagre(given, byAll int64) bool { return given*8*usualLinks < byAll }

// A trial is the time over which a link is judged: when it began, and what all had given by then, and this one.
type trial struct {
	began      time.Duration
	fed, given int64
}

// A yield is what some links have brought since the last review.
type yield struct {
	links, bytes int
}

// nearYield is the yield of the links in this rack that were up all that time, and are not thin.
func (s *Swarm) nearYield() (y yield) {
	for _, l := range s.links {
		if l.distance == place.SameRack && l.born < s.reviewed && !l.thin {
			y.links++
			y.bytes += l.stream.recent
		}
	}
	return y
}

// renewLeases keeps a link outside the rings if it brings as much as the mean.
//
// A finished peer that has called a silent one stays until that is done too, for its own dials may be failing.
// Only half of the leases can be held so, or liars could keep this peer from calling anyone else.
func (s *Swarm) renewLeases(l *link, y yield) {
	c, brought := &s.contacts[l.peer], l.stream.recent
	if l.rescue && !l.finished {
		c.leased = s.now + lease
	}
	if !l.dialed || brought == 0 {
		return
	}
	if s.now < c.leased && brought*y.links >= y.bytes {
		c.leased = s.now + lease
	}
}

func (s *Swarm) rescues() (n int) {
	for _, l := range s.links {
		if l.rescue && !l.finished {
			n++
		}
	}
	return n
}

// hasChoice reports whether the site is large enough to pass a neighbour over for another.
func (s *Swarm) hasChoice() bool { return s.siteSize() > 4*nearRings }

// siteSize is how many nodes share this peer's imports. A follower counts those that it knows of.
func (s *Swarm) siteSize() int { return max(len(s.site), 1+s.seeker.known()) }

func (s *Swarm) endDial(c *contact) {
	if c.dialing {
		c.dialing = false
		s.dials--
	}
}

func (s *Swarm) dialFailed(peer int) {
	c := &s.contacts[peer]
	s.endDial(c)
	c.failures++
	c.failed = s.now
}
