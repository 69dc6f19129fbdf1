package protocol

import (
	"slices"

	"mete/internal/job"
)

// A peer that has just started, or woken from a pause, looks at what the fleet
// has done before it pays for anything.

// lookedAround holds the first reads back until the neighbours have said what
// they have, so that a peer that comes late pays for nothing. After a pause its
// links have said so once already, but long ago.
func (p *Peer) lookedAround() bool {
	r := &p.reader
	if r.started && r.awake == never {
		return true
	}
	waited := p.now - r.awake
	finishedAbroad := p.widenFinished()
	if len(p.mesh.rings) > 0 && (waited < settleIn && (!p.briefed() || finishedAbroad || r.started) || waited < p.patience() && (p.unanswered() || p.catchingUp())) {
		return false
	}
	if !r.started && p.countedOnByTheFinished() {
		r.heldBack = p.now + 2*p.patience()
	}
	r.started, r.awake, r.lastIn = true, never, p.now+2*p.patience()
	r.late = p.endorsement.known || p.job.Rule.Signed() && p.piecesDealtWith() > p.pieces.heldCount+p.pieces.count/2
	r.stale = r.stale || r.late
	return true
}

// unanswered reports whether calls are under way and no neighbour has spoken yet.
// That says nothing of the fleet: either end may only be short of a processor.
func (p *Peer) unanswered() bool {
	m := &p.mesh
	return m.dials+len(m.links) > 0 && !slices.ContainsFunc(m.links, func(l *link) bool { return l.briefed })
}

// amongTheFinished reports whether every neighbour since this peer looked around has
// said that it is done. Their pieces and claims are then worth waiting for, however
// few have come so far. Liars can say so too, but one honest peer at work ends the wait.
func (p *Peer) amongTheFinished() bool {
	r, links := &p.reader, p.mesh.links
	if p.now < r.lastIn && (!slices.ContainsFunc(links, func(l *link) bool { return l.finished }) ||
		slices.ContainsFunc(links, func(l *link) bool { return l.briefed && !l.finished })) {
		r.lastIn = never
	}
	return p.now < r.lastIn
}

// countedOnByTheFinished reports whether the fleet has the data, as it does when it
// has inherited it, and lacks at most this newcomer's claims. Once those peers have
// stalled they sign in its place, for nothing. Liars cannot fake the settled pieces.
func (p *Peer) countedOnByTheFinished() bool {
	return p.job.Rule == job.Quorum && p.claimedPieces() == p.pieces.count && p.signer.settled.Count(0, p.pieces.count) > p.pieces.count/3 &&
		slices.ContainsFunc(p.mesh.links, func(l *link) bool { return l.finished })
}

// widenFinished asks finished neighbours in other regions for all that they
// hold, and reports whether there are any. Unasked, they offer only their exports.
func (p *Peer) widenFinished() (found bool) {
	for _, l := range p.mesh.links {
		if l.distance == far && l.finished {
			found = true
			p.widen(l)
		}
	}
	return found
}

// briefed reports whether the first neighbours have all said what they hold.
func (p *Peer) briefed() bool {
	m := &p.mesh
	return len(m.links) > 0 && m.dials == 0 && !slices.ContainsFunc(m.links, func(l *link) bool { return !l.briefed })
}

// catchingUp reports whether the neighbours have far more notes than this peer.
// Anyone can say that it has much, so most of those that this peer chose must.
func (p *Peer) catchingUp() bool {
	chosen, ahead, more := 0, 0, false
	for _, l := range p.mesh.links {
		much := l.finished || l.have.Count(0, p.pieces.count) > p.pieces.count/2
		pending := len(l.notes.backlog)+len(l.notes.asked) > 0 || p.job.Rule.Signed() && !p.notes.informed
		more = more || much && pending && l.notes.window == noteWindow
		if l.dialed && l.briefed && (l.distance != far || l.finished) {
			if chosen++; much {
				ahead++
			}
		}
	}
	return more && 2*ahead > chosen
}

func (p *Peer) claimedPieces() (n int) {
	for i := range p.pieces.count {
		if len(p.ledger.Tallies(i)) > 0 {
			n++
		}
	}
	return n
}

// piecesDealtWith counts the pieces that are settled, or claimed by their first
// reader. Liars can claim anything, but are first for fewer than half.
func (p *Peer) piecesDealtWith() (n int) {
	for i := range p.pieces.count {
		if p.signer.settled.Has(i) || p.ledger.ClaimBy(i, p.order.First(i)) != nil {
			n++
		}
	}
	return n
}
