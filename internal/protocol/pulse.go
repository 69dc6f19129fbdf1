package protocol

import (
	"time"

	"mete/internal/wire"
)

// Pulses keep a link alive, measure its delays, and carry the gossip that hints.go goes by.

// gossip tells one neighbour at a time whom this peer has heard from, and
// keeps the others from timing out.
func (p *Peer) gossip() {
	h, links := &p.hints, p.mesh.links
	every := min(p.patience()/32, pulseEvery)
	if p.notes.fleetDone {
		every = pulseEvery
	}
	if len(links) > 0 && p.now-h.gossiped >= every {
		h.gossiped = max(h.gossiped+every, p.now-every)
		h.turn++
		if l := links[h.turn%len(links)]; l.greeted && (!l.jammed() || p.now-l.pulsed >= p.pulseGap(l)-every) {
			p.pulse(l, p.ages())
		}
	}
	for _, l := range links {
		if l.greeted && p.now-l.pulsed >= p.pulseGap(l) {
			p.pulse(l, nil)
		}
	}
}

// jammed reports whether a link's round trip is so long that it should get only the pulses
// that keep it alive. Those of thirty neighbours can fill a thin downlink all by themselves.
func (l *link) jammed() bool { return l.echo > 4*longQueue }

// pulseGap is short while a peer first finds out what its uplink can carry.
func (p *Peer) pulseGap(l *link) time.Duration {
	switch {
	case len(l.flow.requests) == 0 || l.jammed():
		return 2 * pulseEvery
	case p.uplink.busy < probeFor:
		return pulseEvery / 5
	}
	return pulseEvery
}

// ages says how long ago each peer was known to be alive. A swamped peer does not vouch for itself.
func (p *Peer) ages() []byte {
	ages := make([]byte, p.job.Peers)
	for peer, heard := range p.hints.heard {
		ages[peer] = byte(min((p.now-heard+ageUnit-1)/ageUnit, unknownAge))
	}
	ages[p.self] = 0
	if p.swamped() {
		ages[p.self] = unknownAge
	}
	return ages
}

// pulse sends a Pulse, with or without ages, and any offers that were waiting.
func (p *Peer) pulse(l *link, ages []byte) {
	l.pulsed = p.now
	m := &wire.Pulse{Clock: p.now.Microseconds(), Held: p.pieces.heldCount, Finished: p.complete, Endorsed: p.endorsed(),
		Parting: p.notes.partingAt != never, Thin: p.uplink.thin, Ample: p.uplink.ample(), Swamped: p.swamped(), Ages: ages}
	if l.briefed {
		m.Gap, m.LeastGap = l.gap.Microseconds(), l.leastGap.Microseconds()
	}
	p.send(l, m)
	p.tell(l)
}

func (p *Peer) onPulse(l *link, m *wire.Pulse) bool {
	const lifetime = 1 << 51 // microseconds; the gap to a wilder clock could not be sent back
	if len(m.Ages) != 0 && len(m.Ages) != p.job.Peers || m.Clock < -lifetime || m.Clock > lifetime {
		return false
	}
	p.timePulse(l, m)
	l.finished, l.thin, l.ample, l.flow.lead = m.Finished, m.Thin, m.Ample, m.Held-p.pieces.heldCount
	p.mesh.contacts[l.peer].parting, l.endorsing.offered = m.Parting, m.Endorsed
	if l.lateness() > bloated && p.now-l.pulsed > bloated {
		p.pulse(l, nil) // the sooner it hears of its queue, the sooner it can drain it
	}
	p.takeGossip(l, m)
	return true
}

// timePulse measures a link's delays. The two clocks need not agree: their difference
// cancels out of a round trip, and out of how far a gap is above the least one.
func (p *Peer) timePulse(l *link, m *wire.Pulse) {
	l.gap = p.now - time.Duration(m.Clock)*time.Microsecond
	if !l.briefed {
		l.briefed, l.leastGap = true, l.gap
	}
	l.leastGap = min(l.leastGap+200*time.Microsecond, l.gap) // creeps up, as clocks drift
	if m.Gap != 0 || m.LeastGap != 0 {
		theirGap, theirLeast := time.Duration(m.Gap)*time.Microsecond, time.Duration(m.LeastGap)*time.Microsecond
		l.echo = l.gap + theirGap
		l.flow.measureDelay(l.leastGap+theirLeast, theirGap-theirLeast)
	}
}

// takeGossip notes who was alive. It dates the news from when it was sent: were time
// on the way not counted, word of a dead peer could circle for ever without ageing.
func (p *Peer) takeGossip(l *link, m *wire.Pulse) {
	sent := p.now - l.lateness() - max(ageUnit, l.flow.roundTrip/2)
	heard := p.hints.heard
	if !m.Swamped {
		heard[l.peer] = max(heard[l.peer], sent)
	}
	for peer, age := range m.Ages {
		if age != unknownAge {
			heard[peer] = max(heard[peer], sent-time.Duration(age)*ageUnit)
		}
	}
}

// lateness is how much longer the last pulse took to come than the quickest did.
func (l *link) lateness() time.Duration { return l.gap - l.leastGap }
