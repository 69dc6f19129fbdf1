package protocol

import (
	"slices"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
)

// hints are this peer's guesses about the others. They choose what is worth
// reading, and all of them may be wrong: gate.go bounds what that can cost.
type hints struct {
	// heard is when each peer was last known to be alive. Gossip only ever moves
	// it forward, so a liar can make the dead look alive but not the reverse.
	heard   []time.Duration
	since   time.Duration // nobody is blamed for silence before this
	suspect []bool
	// shirks marks peers that answer, yet sign far less than the others, or
	// that signed what this peer knows to be false.
	shirks, refuted []bool
	withholds       []bool // see withholders.go
	sightings       sightings
	signed          []int         // each peer's claims at the last check for shirkers
	typical         int           // and their median
	shirkCheck      time.Duration // when that check was

	suspects int
	cutOff   bool // so many look dead that this peer is likelier the one cut off
	// rejoining is until when it spends no credit: while it is cut off, and then
	// until the others have had time to show what they did meanwhile.
	rejoining time.Duration

	starving bool          // as of the last update
	starved  time.Duration // how long the neighbours have had too little to give
	stalled  time.Duration // how long that has been so with nothing to read either
	stall    int           // stalled, in units of patience
	updated  time.Duration

	gossiped time.Duration // when a neighbour was last told who is alive
	turn     int           // and which
}

func (p *Peer) initHints() {
	k := p.job.Peers
	p.hints = hints{heard: slices.Repeat([]time.Duration{never}, k), suspect: make([]bool, k),
		shirks: make([]bool, k), refuted: make([]bool, k), withholds: make([]bool, k), signed: make([]int, k)}
}

func (p *Peer) resetHints() {
	h := &p.hints
	h.since, h.updated, h.shirkCheck, h.starved, h.stalled, h.typical = p.now, p.now, p.now, 0, 0, 0
	clear(h.shirks)
	clear(h.withholds)
	h.sightings = sightings{}
	p.updateHints()
}

// patience is the configured one, but long enough to count in.
func (p *Peer) patience() time.Duration { return max(p.cfg.Patience, time.Second) }

func (p *Peer) silentFor(peer int) time.Duration {
	return p.now - max(p.hints.heard[peer], p.hints.since)
}

// secondsLeft is how long the rest would take at this peer's best rate. It is not a number before there is one.
func (p *Peer) secondsLeft() float64 {
	return float64((p.pieces.count-p.pieces.heldCount)*p.job.Layout.PieceSize()) / p.pulls.peak
}

// toleratedSilence is how long a peer may go unheard of. Where one reader settles
// a piece, nobody is waited for longer than the rest of the job would take, so that
// orphans are read before the links run dry. It stays well above the time that word takes to spread.
func (p *Peer) toleratedSilence() time.Duration {
	left := p.secondsLeft()
	if p.job.Rule.Signed() || !(left < p.cfg.Patience.Seconds()) {
		return p.cfg.Patience
	}
	silences := make([]time.Duration, p.job.Peers)
	for peer := range silences {
		silences[peer] = p.silentFor(peer)
	}
	slices.Sort(silences)
	usual := silences[(p.job.Peers-p.job.Faulty)/2]
	return min(max(time.Duration(left*float64(time.Second)), 3*usual, p.cfg.Patience/4), p.cfg.Patience)
}

func (p *Peer) updateHints() {
	h := &p.hints
	p.findShirkers()
	p.spotWithholders()
	h.suspects = 0
	tolerated := p.toleratedSilence()
	for peer := range h.suspect {
		doubtful := p.silentFor(peer) >= tolerated || h.shirks[peer] || h.refuted[peer] || h.withholds[peer]
		suspect := peer != p.self && (doubtful || p.ledger.Convicted(peer))
		if suspect != h.suspect[peer] {
			h.suspect[peer], p.reader.stale = suspect, true
		}
		if suspect {
			h.suspects++
		}
	}
	// With all f really gone, a few wrong guesses must not tip the balance.
	h.cutOff = h.suspects > p.job.Faulty+(p.job.Peers-p.job.Faulty)/8
	if h.cutOff {
		h.rejoining = p.now + p.patience()/2
	}

	elapsed := p.now - h.updated
	h.updated = p.now
	widening := p.widening()
	if h.starving = p.starving(); h.starving {
		h.starved += elapsed
		switch {
		case len(p.reader.active) > 0:
		case p.now < p.downlink.hiccup && p.behindWithNotes():
			// More readers would only sign more for a busy processor to check. Offers alone
			// are no reason to wait, since liars can make up any number.
			h.stalled += elapsed / 8
		default:
			h.stalled += elapsed * p.haste()
		}
	} else {
		h.starved, h.stalled = h.starved/2, max(h.stalled-elapsed, 0)
	}
	if h.stall == 0 && h.stalled >= p.patience() && p.findWithholders() {
		h.stalled = 0 // replacing them should do, and is cheaper than spare readers for everything
	}
	h.stalled = min(h.stalled, maxStall*p.patience())
	if stall := int(h.stalled / p.patience()); stall != h.stall || widening != p.widening() {
		h.stall, p.reader.stale = stall, true
	}
}

// haste speeds up the first stalls near the end. A wrong guess costs in
// proportion to what is lacking, so by then it is cheaper than waiting.
func (p *Peer) haste() time.Duration {
	if p.hints.stall >= 2 || p.complete || p.gate.lacking.Count(0, p.pieces.count) > p.pieces.count/8 {
		return 1
	}
	return time.Duration(3 - p.hints.stall)
}

// spare is how many of the readers ahead are presumed to fail unsuspected.
func (h *hints) spare() int { return 1<<h.stall - 1 }

// findShirkers marks those who, a whole patience later, are still far behind
// where the typical peer was, and have signed nothing meanwhile. Under the quorum
// rule one slow reader holds up many pieces, so the merely slow are marked too,
// if they are few enough to be cheap to replace.
func (p *Peer) findShirkers() {
	h := &p.hints
	if !p.job.Rule.Signed() || p.now-h.shirkCheck < p.patience() {
		return
	}
	h.shirkCheck = p.now
	if p.behindWithNotes() {
		return // what the others have signed may be waiting to be fetched
	}
	var slow []int
	for peer, before := range h.signed {
		_, claims := p.ledger.Signed(peer)
		h.shirks[peer] = claims == before && claims < (h.typical+1)/2
		h.signed[peer] = claims
		if !h.shirks[peer] && claims < h.typical*4/5 && p.silentFor(peer) < p.cfg.Patience && !p.ledger.Convicted(peer) {
			slow = append(slow, peer)
		}
	}
	if p.job.Rule == job.Quorum && len(slow) <= p.job.Peers/50 {
		for _, peer := range slow {
			h.shirks[peer] = true
		}
	}
	h.typical = slices.Sorted(slices.Values(h.signed))[len(h.signed)/2]
}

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
		if l := links[h.turn%len(links)]; l.greeted {
			p.pulse(l, p.ages())
		}
	}
	for _, l := range links {
		if l.greeted && p.now-l.pulsed >= p.pulseGap(l) {
			p.pulse(l, nil)
		}
	}
}

// pulseGap is short while a peer first finds out what its uplink can carry.
func (p *Peer) pulseGap(l *link) time.Duration {
	switch {
	case len(l.flow.requests) == 0:
		return 2 * pulseEvery
	case p.uplink.busy < probeFor:
		return pulseEvery / 5
	}
	return pulseEvery
}

func (p *Peer) ages() []byte {
	ages := make([]byte, p.job.Peers)
	for peer, heard := range p.hints.heard {
		ages[peer] = byte(min((p.now-heard+ageUnit-1)/ageUnit, unknownAge))
	}
	if ages[p.self] = 0; p.swamped() {
		ages[p.self] = unknownAge
	}
	return ages
}

func (p *Peer) pulse(l *link, ages []byte) {
	l.pulsed = p.now
	m := &wire.Pulse{Clock: p.now.Microseconds(), Held: p.pieces.heldCount, Finished: p.complete, Parting: p.notes.allDoneAt != never,
		Thin: p.uplink.thin, Ample: p.uplink.ample(), Swamped: p.swamped(), Ages: ages}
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
	l.finished, l.thin, l.ample, l.flow.lead = m.Finished, m.Thin, m.Ample, m.Held-p.pieces.heldCount
	p.mesh.contacts[l.peer].parting = m.Parting
	if l.gap-l.leastGap > bloated && p.now-l.pulsed > bloated {
		p.pulse(l, nil) // the sooner it hears of its queue, the sooner it can drain it
	}

	// Date the news from when it was sent. Were time on the way not counted,
	// word of a dead peer could circle for ever without ageing.
	sent := p.now - (l.gap - l.leastGap) - max(ageUnit, l.flow.roundTrip/2)
	heard := p.hints.heard
	if !m.Swamped {
		heard[l.peer] = max(heard[l.peer], sent)
	}
	for peer, age := range m.Ages {
		if age != unknownAge {
			heard[peer] = max(heard[peer], sent-time.Duration(age)*ageUnit)
		}
	}
	return true
}
