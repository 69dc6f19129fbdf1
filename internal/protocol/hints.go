package protocol

import (
	"slices"
	"time"

	"mete/internal/job"
)

// hints are this peer's guesses about the others. They choose what is worth
// reading, and all of them may be wrong: gate.go bounds what that can cost.
type hints struct {
	// heard is when each peer was last known to be alive. Gossip only ever moves
	// it forward, so a liar can make the dead look alive but not the reverse.
	heard   []time.Duration
	since   time.Duration // nobody is blamed for silence before this
	suspect []bool

	shirks     []bool // it answers, yet has stopped signing, far behind the others
	lags       []bool // it signs, but too slowly
	refuted    []bool // it signed what this peer knows to be false
	withholds  []bool // see withholders.go
	sightings  sightings
	signed     []int         // each peer's claims at the last check for shirkers
	typical    int           // and their median
	shirkCheck time.Duration // when that check was

	lastBatch []time.Duration // when each peer's latest came
	usualGap  time.Duration   // between two batches of one peer; see timeBatch

	suspects int
	cutOff   bool // so many look dead that this peer is likelier the one cut off
	// rejoining is until when it spends no credit: while it is cut off, and then
	// until the others have had time to show what they did meanwhile.
	rejoining time.Duration

	starving bool          // as of the last update
	starved  time.Duration // how long the neighbours have had too little to give
	stalled  time.Duration // how long that has been so with nothing to read either
	stall    int           // stalled, in units of patience
	putOff   time.Duration // how long, in all, a busy processor has slowed that clock
	updated  time.Duration

	gossiped time.Duration // when a neighbour was last told who is alive
	turn     int           // and which
}

func (p *Peer) initHints() {
	k := p.job.Peers
	p.hints = hints{heard: slices.Repeat([]time.Duration{never}, k), suspect: make([]bool, k),
		shirks: make([]bool, k), lags: make([]bool, k), refuted: make([]bool, k), withholds: make([]bool, k), signed: make([]int, k),
		lastBatch: make([]time.Duration, k)}
}

// resetHints forgives everyone's silence and slowness so far.
func (p *Peer) resetHints() {
	h := &p.hints
	h.since, h.updated, h.shirkCheck, h.starved, h.stalled, h.typical = p.now, p.now, p.now, 0, 0, 0
	clear(h.shirks)
	clear(h.lags)
	clear(h.withholds)
	h.sightings = sightings{}
	p.updateHints()
}

// patience is the configured one, but long enough to count in.
func (p *Peer) patience() time.Duration { return max(p.cfg.Patience, time.Second) }

func (p *Peer) silentFor(peer int) time.Duration {
	return p.now - max(p.hints.heard[peer], p.hints.since)
}

func (p *Peer) sinceBatch(peer int) time.Duration {
	return p.now - max(p.hints.lastBatch[peer], p.hints.since)
}

// timeBatch keeps the running mean of the gaps between a peer's batches. That is the pace of the whole fleet,
// of which this peer's own links say little. Only under the quorum rule is a wrong suspicion dear enough to wait for it.
func (p *Peer) timeBatch(signer int) {
	if h := &p.hints; p.job.Rule == job.Quorum {
		h.usualGap += (min(p.sinceBatch(signer), longestGap) - h.usualGap) / 32
		h.lastBatch[signer] = p.now
	}
}

// secondsLeft is how long the rest would take at this peer's best rate. It is not a number before there is one.
func (p *Peer) secondsLeft() float64 {
	return float64((p.pieces.count-p.pieces.heldCount)*p.job.Layout.PieceSize()) / p.pulls.peak
}

// toleratedSilence is how long a peer may go unheard of: a patience, or up to two where word of
// the living, or what they sign, is slow to spread. Where one reader settles a piece, nobody is waited for longer
// than the rest of the job would take, so that orphans are read before the links run dry.
func (p *Peer) toleratedSilence() time.Duration {
	silences := make([]time.Duration, p.job.Peers)
	for peer := range silences {
		silences[peer] = p.silentFor(peer)
	}
	slices.Sort(silences)
	if left := p.secondsLeft(); !p.job.Rule.Signed() && left < p.cfg.Patience.Seconds() {
		usual := silences[(p.job.Peers-p.job.Faulty)/2]
		return min(max(time.Duration(left*float64(time.Second)), 3*usual, p.cfg.Patience/4), p.cfg.Patience)
	}
	living, _ := slices.BinarySearch(silences, p.cfg.Patience)
	if living == 0 {
		return p.cfg.Patience
	}
	return max(p.cfg.Patience, 2*silences[living/2], min(p.hints.usualGap*3/2, 2*p.cfg.Patience))
}

func (p *Peer) updateHints() {
	p.updateSuspects()
	p.updateStall()
}

// updateSuspects decides who does not count as a reader, and whether that is so many that this peer must be cut off.
func (p *Peer) updateSuspects() {
	h := &p.hints
	p.findShirkers()
	p.markEarlyWithholders()
	h.suspects = 0
	tolerated := p.toleratedSilence()
	for peer := range h.suspect {
		doubtful := p.silentFor(peer) >= tolerated || h.shirks[peer] || h.lags[peer] || h.refuted[peer] || h.withholds[peer]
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
}

// updateStall measures how long this peer has gone short of data with nothing to read.
func (p *Peer) updateStall() {
	h := &p.hints
	elapsed := p.now - h.updated
	h.updated = p.now
	widening := p.widening()
	h.starving = p.starving()
	if h.starving {
		h.starved += elapsed
		switch {
		case len(p.reader.active) > 0:
		case p.now < p.downlink.hiccup && p.behindWithNotes() && h.putOff < busyFor:
			// More readers would only sign more for a busy processor to check. Liars can make up
			// any number of offers, so those alone are no reason to wait, and the waiting must end.
			h.stalled, h.putOff = h.stalled+elapsed/8, h.putOff+elapsed
		default:
			h.stalled += elapsed * p.haste()
		}
	} else {
		h.starved, h.stalled = h.starved/2, max(h.stalled-elapsed, 0)
	}
	if h.stall == 0 && h.stalled >= p.patience() && p.markLateWithholders() {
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
	// Where notes are slow, honest peers too leave a long time between their batches.
	if least, _ := p.batchWaits(); !p.job.Rule.Signed() || p.now-h.shirkCheck < max(p.patience(), least*3/2) {
		return
	}
	h.shirkCheck = p.now
	// What the others have signed may be waiting to be fetched. Liars can make up
	// offers, but they cannot slow an honest link that is quick with its notes.
	if p.sparesNotes() || p.floodedWithClaims() || p.behindWithNotes() && p.noteLag() > TickEvery {
		return
	}
	var slow []int
	for peer, before := range h.signed {
		_, claims := p.ledger.Signed(peer)
		h.shirks[peer] = claims == before && claims < (h.typical+1)/2 && p.sinceBatch(peer) >= 2*h.usualGap
		h.signed[peer] = claims
		if !h.shirks[peer] && claims < h.typical*4/5 && p.silentFor(peer) < p.cfg.Patience && !p.ledger.Convicted(peer) {
			slow = append(slow, peer)
		}
	}
	clear(h.lags)
	if p.job.Rule == job.Quorum && len(slow) <= p.job.Peers/50 {
		for _, peer := range slow {
			h.lags[peer] = true
		}
	}
	h.typical = slices.Sorted(slices.Values(h.signed))[len(h.signed)/2]
}
