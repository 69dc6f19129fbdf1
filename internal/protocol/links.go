package protocol

import (
	"fmt"
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/order"
	"mete/internal/wire"
)

// mesh chooses the neighbours.
//
// The peers of a zone stand in a few seeded rings, and each dials the next one
// that answers on every ring. That gives everyone the same number of links,
// however many are dead, which matters when uplinks are as narrow as downlinks.
// One more ring per foreign region leads to the peer that imports what this one
// reads. Leases add links outside the rings, so any two peers meet in the end.
type mesh struct {
	links    []*link
	byID     map[LinkID]*link
	contacts []contact
	rings    []ring
	dials    int // under way

	region   []int         // this peer's, itself included
	small    bool          // nobody exports to it
	tours    [2][]int      // whom to explore next: in the region, and anywhere
	tour     int           // they take turns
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

// A contact is what this peer remembers of another across links.
type contact struct {
	conduct
	out, in  *link // dialled by this peer, and by the other
	dialing  bool
	dialed   time.Duration
	failures int // in a row
	failed   time.Duration

	shunned time.Duration // until then, no ring leads to it
	leased  time.Duration // until then, a link to it is kept
	extra   time.Duration // likewise, for balance
	patient int           // times that a link to it timed out; each doubles the next timeout

	stranger bool // it was reported to be working on another job
	doubted  bool // it has had its one doubt about the seal
	parting  bool // see wire.Pulse
}

// A link is one connection. Two peers may have two, one dialled by each.
type link struct {
	id       LinkID
	peer     int
	dialed   bool
	distance distance
	born     time.Duration
	heard    time.Duration // when anything last came
	pulsed   time.Duration // when it was last sent a Pulse

	greeted  bool // its Hello named this job
	briefed  bool // and it has said what it holds
	closed   bool
	finished bool // its peer says that it has everything
	thin     bool // see wire.Pulse
	ample    bool // likewise

	gap, leastGap time.Duration // see wire.Pulse
	echo          time.Duration // the last round trip, queues included

	have, fresh bitset.Set // its offers
	barred      bitset.Set // offers that turned out to be another version
	offers      offers
	flow        flow
	notes       noteFlow

	opening *wire.Open // asked of it
	opened  time.Duration
}

func (p *Peer) distanceTo(peer int) distance {
	switch us, them := p.cfg.Members[p.self], p.cfg.Members[peer]; {
	case us.Region != them.Region:
		return far
	case us.Zone != them.Zone:
		return sameRegion
	}
	return sameZone
}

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
			start := slices.Index(m.region, p.self) * len(abroad) / len(m.region)
			m.rings = append(m.rings, ring{peers: slices.Concat(abroad[start:], abroad[:start]), exports: true})
		}
	}
	for n, peers := range [][]int{m.region, everyone} {
		m.tours[n] = slices.Clone(peers)
		p.rand.Shuffle(len(peers), func(a, b int) { m.tours[n][a], m.tours[n][b] = m.tours[n][b], m.tours[n][a] })
	}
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
	for _, l := range slices.Clone(m.links) {
		c := &m.contacts[l.peer]
		switch {
		case p.now-l.heard > p.allowing(linkTimeout<<c.patient):
			c.patient = min(c.patient+1, 5)
			p.expel(l)
		case l.dialed && p.now > max(c.leased, c.extra, l.notes.pouring) && !slices.Contains(taken, l.peer):
			p.hangUp(l)
		}
	}
}

// tendRing keeps the best link that a ring has, and dials at most one peer ahead of it.
func (p *Peer) tendRing(r ring, taken []int) []int {
	trying := false
	for _, peer := range r.peers {
		c := &p.mesh.contacts[peer]
		switch {
		case p.now < c.shunned || p.unwelcome(peer) || slices.Contains(taken, peer):
		case r.exports && p.hints.suspect[peer] && !p.hints.cutOff && !p.job.Rule.Signed(): // sooner than a link times out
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

func backoff(first time.Duration, times int) time.Duration {
	return min(first<<min(times-1, 16), longestWait)
}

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
		if p.unwelcome(peer) || m.contacts[peer].out != nil {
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

// reviewLinks replaces the near neighbour that gives least, if it gives next to
// nothing, and keeps a leased one that gives its share.
func (p *Peer) reviewLinks() {
	m := &p.mesh
	if p.now-m.reviewed < reviewEvery {
		return
	}
	total, near := 0, 0
	var worst *link
	for _, l := range m.links {
		if l.distance == sameZone && l.born < m.reviewed && !l.thin {
			total, near = total+l.flow.recent, near+1
			if l.dialed && (worst == nil || l.flow.recent < worst.flow.recent) {
				worst = l
			}
		}
	}
	plenty := total > 32*near*p.job.Layout.PieceSize() // too few pieces say nothing
	if worst != nil && !p.complete && plenty && worst.flow.recent*near*10 < total && len(m.region) > 4*nearRings {
		m.contacts[worst.peer].shunned = p.now + shunFor
	}
	for _, l := range m.links {
		if c := &m.contacts[l.peer]; l.dialed && p.now < c.leased && l.flow.recent > 0 && l.flow.recent*near >= total {
			c.leased = p.now + lease
		}
		if c := &m.contacts[l.peer]; l.dialed && p.now < c.extra && l.flow.recent > 0 && (2*l.flow.recent*near >= total || p.generous()) {
			c.extra = p.now + lease
		}
		l.flow.recent = 0
		p.unbar(l)
	}
	m.reviewed = p.now
}

func (p *Peer) linkUp(e LinkUp) {
	m, c := &p.mesh, &p.mesh.contacts[e.Peer]
	side := &c.in
	if e.Dialed {
		side = &c.out
		p.endDial(c)
		if c.leased > c.dialed {
			// Where connecting is slow, so are the greeting, the request and the answer.
			c.leased += 3 * (p.now - c.dialed)
		}
	}
	if len(m.rings) == 0 || p.unwelcome(e.Peer) || !e.Dialed && c.in == nil && p.full() {
		p.emit(Hangup{e.Link})
		return
	}
	if *side != nil {
		p.hangUp(*side)
	}
	if !e.Dialed {
		c.arrivals++
		p.makeRoom(maxInbound)
	}
	n := p.pieces.count
	l := &link{id: e.Link, peer: e.Peer, dialed: e.Dialed, distance: p.distanceTo(e.Peer), born: p.now, heard: p.now,
		have: bitset.New(n), fresh: bitset.New(n), barred: bitset.New(n),
		notes: noteFlow{theyHave: map[int]bool{}, knowRoot: bitset.New(n), window: noteWindow}}
	*side, m.byID[l.id], m.links = l, l, append(m.links, l)
	p.send(l, &wire.Hello{Job: p.job.ID, About: p.job.String()})
}

// greet handles the first message on a link, and answers with all that this peer has.
func (p *Peer) greet(l *link, m wire.Message) {
	hello, ok := m.(*wire.Hello)
	if !ok || hello.Job != p.job.ID || job.OfAnotherVersion(hello.About) {
		if c := &p.mesh.contacts[l.peer]; ok && !c.stranger {
			c.stranger = true
			p.emit(Stranger{l.peer, hello.About})
		}
		p.expel(l)
		return
	}
	l.greeted = true
	if l.distance != far {
		p.onWiden(l)
	}
	if own := p.doubts.own; own != nil {
		p.send(l, own)
	}
	p.skipHistory(l)
	p.askRecap()
	p.offerNotes(l)
	p.pulse(l, p.ages())
}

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

// hangUp closes a link that this peer no longer wants.
func (p *Peer) hangUp(l *link) {
	if !l.closed {
		p.emit(Hangup{l.id})
		p.forget(l)
	}
}

// expel closes a link that failed or broke the protocol.
func (p *Peer) expel(l *link) {
	if !l.closed {
		p.emit(Hangup{l.id})
		p.lose(l)
	}
}

// lose forgets a link that ended against this peer's will.
func (p *Peer) lose(l *link) {
	c := &p.mesh.contacts[l.peer]
	if len(l.flow.requests) > 0 && p.now-l.born < linkTimeout {
		p.strike(l) // or a liar could hold pieces up by coming and going
	}
	if l.dialed {
		if p.now-l.born > shunFor {
			c.failures = 0
		}
		c.failures++
		c.failed = p.now
	}
	p.forget(l)
}

func (p *Peer) forget(l *link) {
	m, c := &p.mesh, &p.mesh.contacts[l.peer]
	l.closed = true
	if l.dialed {
		c.out = nil
	} else {
		c.in = nil
	}
	delete(m.byID, l.id)
	// A fresh slice, since a caller may be ranging over the old one.
	m.links = slices.DeleteFunc(slices.Clone(m.links), func(other *link) bool { return other == l })
	p.releaseRequests(l)
	p.takeBack(l)
	for _, r := range l.notes.asked {
		p.releaseNote(l, r.id)
	}
	l.notes.asked, l.notes.backlog, l.notes.parked = nil, nil, nil
}
