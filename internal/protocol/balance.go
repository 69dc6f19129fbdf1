package protocol

import (
	"slices"
)

// The rings give every peer the same number of neighbours, whatever their links
// can carry. So a peer may find itself among slow ones, and a wide uplink may
// have too few takers. Either calls a few more peers of its zone.

// balance makes such a link, if there is need and room for one.
func (p *Peer) balance() {
	m := &p.mesh
	if p.now-m.balanced < balanceEvery {
		return
	}
	m.balanced = p.now
	if p.complete || !p.generous() && !p.amongSlow() {
		return
	}
	var strangers []int
	extra := 0
	for _, peer := range m.region {
		switch c := &m.contacts[peer]; {
		case p.now < c.extra && (c.out != nil || c.dialing):
			extra++
		case c.out == nil && c.in == nil && p.distanceTo(peer) == sameZone && !p.hints.suspect[peer] && p.now >= c.shunned && !p.unwelcome(peer):
			strangers = append(strangers, peer)
		}
	}
	if extra < maxExtra && len(strangers) > 0 {
		peer := strangers[p.rand.IntN(len(strangers))]
		m.contacts[peer].extra = p.now + lease
		p.dial(peer)
	}
}

// generous reports whether this peer's uplink has proved to be much wider than its downlink.
func (p *Peer) generous() bool { return p.uplink.ample() && p.uplink.rate > 1.5*p.pulls.peak }

// favour is what a link's window gets beyond the usual. A neighbour that says it has uplink
// to spare is believed while it answers as soon as most others.
func (p *Peer) favour(l *link) float64 {
	if !l.ample || l.distance == far || !p.reliable(l) {
		return 0
	}
	quicker, others := 0, 0
	for _, other := range p.mesh.links {
		if other.distance != far && !other.ample && !other.thin && other.flow.latency > 0 {
			others++
			if other.flow.latency*4/3 < l.flow.latency {
				quicker++
			}
		}
	}
	if 2*quicker > others {
		return 0
	}
	return ampleWeight
}

// amongSlow reports whether this peer trails two of its neighbours for want of givers,
// though its downlink has room. Trailing alone is no reason: after an uneven start
// most peers do, and if they all took more links the queues would slow them further.
func (p *Peer) amongSlow() bool {
	if p.trailsBy() < farBehind.Seconds() || p.givers() > nearRings+1 {
		return false
	}
	_, in := p.queues()
	return in < bloated/4
}

// givers counts the near links that are new, or bring half of what each would among the usual number.
func (p *Peer) givers() (n int) {
	for _, l := range p.mesh.links {
		if l.distance != far && (l.flow.rate*4*nearRings > p.pulls.rate || p.now-l.born < 2*settleIn) {
			n++
		}
	}
	return n
}

// trailsBy is how many seconds two near neighbours are both ahead. One alone could be a liar, or lucky.
func (p *Peer) trailsBy() float64 {
	leads := p.leads()
	if len(leads) < 2 {
		return 0
	}
	return max(leads[len(leads)-2], 0)
}

// leads returns how many seconds each near neighbour is ahead, in ascending order.
func (p *Peer) leads() (seconds []float64) {
	for _, l := range p.mesh.links {
		if l.briefed && l.distance != far && p.pulls.rate > 0 {
			seconds = append(seconds, float64(l.flow.lead)*float64(p.job.Layout.PieceSize())/p.pulls.rate)
		}
	}
	slices.Sort(seconds)
	return seconds
}
