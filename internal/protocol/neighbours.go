package protocol

import (
	"fmt"
	"slices"
	"time"

	"mete/internal/job"
	"mete/internal/order"
)

// mesh chooses the neighbours.
//
// The peers of a zone stand in a few seeded rings, and each dials the next one
// that answers on every ring. That gives everyone the same number of links,
// however many are dead, which matters when uplinks are as narrow as downlinks.
// One more ring per foreign region leads to the peer that imports what this one
// reads. A lease keeps a link outside the rings for a while; see call and explore.
// So any two peers meet in the end.
type mesh struct {
	links    []*link
	byID     map[LinkID]*link
	contacts []contact
	rings    []ring
	dials    int // under way

	region   []int         // this peer's, itself included
	small    bool          // the region is so small that nobody exports to it
	tours    [2][]int      // whom to explore next: in the region, and anywhere
	tour     int           // counts the explorations, so that the two tours take turns
	explored time.Duration // when explore last ran
	reviewed time.Duration // and reviewLinks
	balanced time.Duration // and balance
}

// A ring lists whom to dial, best first.
type ring struct {
	peers   []int
	exports bool // it leads to an importer abroad
}

// distance is how far away a peer is, in terms of the bill.
type distance int

const (
	sameZone distance = iota
	sameRegion
	far
)

func (p *Peer) distanceTo(peer int) distance {
	switch us, them := p.cfg.Members[p.self], p.cfg.Members[peer]; {
	case us.Region != them.Region:
		return far
	case us.Zone != them.Zone:
		return sameRegion
	}
	return sameZone
}

// initMesh lays out the rings and the tours. A peer that takes nothing from others has none.
func (p *Peer) initMesh() {
	m, k := &p.mesh, p.job.Peers
	m.byID, m.contacts = map[LinkID]*link{}, make([]contact, k)
	if p.job.Rule == job.Direct || k == 1 {
		return
	}
	var everyone, zone []int
	var names []string
	regions := map[string][]int{}
	for peer, member := range p.cfg.Members {
		if regions[member.Region] == nil {
			names = append(names, member.Region)
		}
		regions[member.Region] = append(regions[member.Region], peer)
		everyone = append(everyone, peer)
		if p.distanceTo(peer) == sameZone {
			zone = append(zone, peer)
		}
	}
	home := p.cfg.Members[p.self].Region
	m.region, m.small = regions[home], len(regions[home])*smallRegion < k

	for range nearRings {
		p.addRing(zone)
	}
	if len(zone) < len(m.region) {
		p.addRing(m.region)
	}
	if m.small {
		p.addRing(everyone)
		p.addRing(everyone)
	}
	for _, name := range names {
		if abroad := regions[name]; name != home && len(abroad)*smallRegion >= k {
			p.addExportRing(abroad)
		}
	}
	m.tours = [2][]int{p.shuffled(m.region), p.shuffled(everyone)}
}

func (p *Peer) shuffled(peers []int) []int {
	peers = slices.Clone(peers)
	p.rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	return peers
}

// addExportRing leads to another region. Each peer of this one starts at its own
// place in that, so the work of importing is spread evenly.
func (p *Peer) addExportRing(abroad []int) {
	m := &p.mesh
	start := slices.Index(m.region, p.self) * len(abroad) / len(m.region)
	m.rings = append(m.rings, ring{peers: slices.Concat(abroad[start:], abroad[:start]), exports: true})
}

// addRing seats peers in an order that all of them derive alike.
func (p *Peer) addRing(peers []int) {
	seats := order.Shuffle(p.job.ID, fmt.Sprint("ring ", len(p.mesh.rings)), len(peers))
	for n, seat := range seats {
		seats[n] = peers[seat]
	}
	own := slices.Index(seats, p.self)
	p.mesh.rings = append(p.mesh.rings, ring{peers: slices.Concat(seats[own+1:], seats[:own])})
}

// tendLinks closes the links that are dead or unwanted, and dials better ones.
func (p *Peer) tendLinks() {
	m := &p.mesh
	if len(m.rings) == 0 {
		return
	}
	p.reviewLinks()
	p.explore()
	p.balance()
	p.shed()
	var taken []int
	for _, r := range m.rings {
		taken = p.tendRing(r, taken)
	}
	p.pruneLinks(taken)
}

// pruneLinks closes the links that have gone silent, and those that this peer dialled and has no more use for.
func (p *Peer) pruneLinks(onRings []int) {
	m := &p.mesh
	for _, l := range slices.Clone(m.links) {
		c := &m.contacts[l.peer]
		switch {
		case p.now-l.heard > p.allowing(linkTimeout<<c.patient):
			c.patient = min(c.patient+1, 5)
			p.expel(l)
		case l.dialed && p.now > max(c.leased, c.extra, l.notes.historyAwaited) && !slices.Contains(onRings, l.peer):
			p.hangUp(l)
		}
	}
}

// tendRing keeps the best link that a ring has, and dials at most one peer ahead of it.
// taken has the peers that earlier rings lead to; it is returned with this ring's added.
func (p *Peer) tendRing(r ring, taken []int) []int {
	trying := false
	for _, peer := range r.peers {
		c := &p.mesh.contacts[peer]
		switch {
		case p.now < c.shunned || p.unwelcome(peer) || slices.Contains(taken, peer):
		case r.exports && p.hints.suspect[peer] && p.replacesImporters():
		case c.out != nil && c.out.thin && r.exports:
			c.shunned = p.now + longestWait // it could not pass the imports on
		case c.out != nil && c.out.thin && len(taken) < 2*nearRings:
			taken = append(taken, peer) // it needs the link, but this peer needs another
		case c.out != nil && c.out.greeted:
			if r.exports {
				p.startExporting(c.out)
			}
			return append(taken, peer)
		case c.out != nil || c.dialing:
			taken = append(taken, peer)
			trying = trying || p.now-c.dialed < p.allowing(slowDial)
		case !trying && p.promising(peer) && p.dial(peer):
			taken = append(taken, peer)
			trying = true
		}
	}
	return taken
}

// replacesImporters reports whether to pass over a suspect importer sooner than its link times out.
// That link may be the only way to the last pieces or farewells, and a peer that is done has nothing to export in haste.
func (p *Peer) replacesImporters() bool {
	return !p.job.Rule.Signed() && !p.hints.cutOff && !p.desperate() && p.notes.farewells[p.self] == nil
}

// promising reports whether a peer is likely to answer a dial.
func (p *Peer) promising(peer int) bool {
	c := &p.mesh.contacts[peer]
	if c.failures == 0 {
		return p.silentFor(peer) < linkTimeout
	}
	rested := p.now-c.failed >= backoff(firstBackoff, c.failures)
	justStarting := c.failures <= 3 && p.now-p.hints.since < linkTimeout
	return rested && (justStarting || p.hints.heard[peer] > c.failed)
}

// backoff is the wait after so many failures in a row. It doubles with each.
func backoff(first time.Duration, times int) time.Duration {
	return min(first<<min(times-1, 16), longestWait)
}

// dial reports whether it has begun to connect to a peer.
func (p *Peer) dial(peer int) bool {
	c := &p.mesh.contacts[peer]
	if c.dialing || c.out != nil || p.mesh.dials >= maxDials || p.unwelcome(peer) {
		return false
	}
	c.dialing, c.dialed = true, p.now
	p.mesh.dials++
	p.emit(Dial{peer})
	return true
}

// call dials a peer outside the rings, and keeps the link for a while, unless
// there are so many such links already.
func (p *Peer) call(peer, most int) bool {
	leases := 0
	for i := range p.mesh.contacts {
		if c := &p.mesh.contacts[i]; p.now < c.leased && (c.out != nil || c.dialing && p.now-c.dialed < slowDial) {
			leases++
		}
	}
	if leases >= most {
		return false
	}
	p.mesh.contacts[peer].leased = p.now + lease
	p.dial(peer)
	return true
}

// explore calls peers outside the rings: anyone while starved, and otherwise those who have
// gone silent, which is how the sides of a healed partition find each other.
func (p *Peer) explore() {
	m := &p.mesh
	starved := p.hints.starved > 2*time.Second && !p.complete
	every := reviewEvery
	if len(m.links) == 0 && p.now-p.hints.since > settleIn {
		every = firstBackoff
	} else if starved {
		every = max(3*time.Second, p.breather())
	}
	if p.now-m.explored < every || p.notes.fleetDone {
		return
	}
	m.explored = p.now
	m.tour++
	tour := m.tours[m.tour%2]
	for n := range tour {
		peer := tour[n]
		// A ring may drop its link at any moment, so in a long stall those get a lease too.
		if p.unwelcome(peer) || m.contacts[peer].out != nil && p.hints.stall < longStall {
			continue
		}
		if starved || len(m.links) == 0 || p.silentFor(peer) > linkTimeout {
			if p.call(peer, 2*maxLeases) { // disputes cannot use them all up
				copy(tour[n:], tour[n+1:])
				tour[len(tour)-1] = peer
			}
			return
		}
	}
}

// reviewLinks judges the links by what they have brought since the last review.
func (p *Peer) reviewLinks() {
	m := &p.mesh
	if p.now-m.reviewed < reviewEvery {
		return
	}
	y := p.nearYield()
	plenty := y.bytes > 32*y.links*p.job.Layout.PieceSize() // too few pieces say nothing
	if y.worst != nil && !p.complete && plenty && y.worst.flow.recent*y.links*10 < y.bytes && p.hasChoice() {
		m.contacts[y.worst.peer].shunned = p.now + shunFor // under a tenth of the mean, so its ring moves on
	}
	for _, l := range m.links {
		p.renewLeases(l, y)
		l.flow.recent = 0
		p.unbar(l)
	}
	m.reviewed = p.now
}

// A yield is what some links have brought since the last review.
type yield struct {
	links, bytes int
	worst        *link // of those that this peer dialled, if any
}

// nearYield is the yield of the links in this zone that were up all that time, and are not thin.
func (p *Peer) nearYield() (y yield) {
	for _, l := range p.mesh.links {
		if l.distance == sameZone && l.born < p.mesh.reviewed && !l.thin {
			y.links++
			y.bytes += l.flow.recent
			if l.dialed && (y.worst == nil || l.flow.recent < y.worst.flow.recent) {
				y.worst = l
			}
		}
	}
	return y
}

// renewLeases keeps a link outside the rings if it brings as much as the mean.
// One made for balance needs only half of that, or less if this peer has uplink to give away.
func (p *Peer) renewLeases(l *link, y yield) {
	c, brought := &p.mesh.contacts[l.peer], l.flow.recent
	if !l.dialed || brought == 0 {
		return
	}
	if p.now < c.leased && brought*y.links >= y.bytes {
		c.leased = p.now + lease
	}
	if p.now < c.extra && (2*brought*y.links >= y.bytes || p.generous()) {
		c.extra = p.now + lease
	}
}

// hasChoice reports whether the region is large enough to pass a neighbour over for another.
func (p *Peer) hasChoice() bool { return len(p.mesh.region) > 4*nearRings }

func (p *Peer) endDial(c *contact) {
	if c.dialing {
		c.dialing = false
		p.mesh.dials--
	}
}

func (p *Peer) dialFailed(peer int) {
	c := &p.mesh.contacts[peer]
	p.endDial(c)
	c.failures++
	c.failed = p.now
}
