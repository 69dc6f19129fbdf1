package protocol

import (
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
)

// Under the checksum rule a piece needs no quorum, only claims from as many of its
// first readers as its file's depth. This file counts those; files.go sets the depth.

// reviewDepth is review for a piece that its file's checksum will settle.
func (p *Peer) reviewDepth(i int, f *file) {
	s, pieces := &p.signer, &p.pieces
	if f.verdict == match {
		// Nothing is left to find out. One living claim lets others fetch the piece.
		s.enough.Put(i, p.backed(i))
		s.shaky.Remove(i)
		return
	}
	h := p.hear(i, f)
	wanted := p.wantsClaim(i)
	s.reached[i] = uint16(h.reached)
	s.enough.Put(i, h.claims+h.excused >= f.depth)
	s.contested.Put(i, h.contested)
	s.provisional.Put(i, h.claims > 0)

	onlyRivals := h.claims > 0 && !h.ours
	// A restart can lose the claim on a piece that was read, and a liar's must not stand in for it.
	unsaid := onlyRivals && pieces.sure.Has(i)
	short := h.credible+h.excused < f.depth || h.contested && h.credible < f.depth+p.spareFor(i)
	s.shaky.Put(i, unsaid || f.depth > 1 && short)
	if !wanted && p.wantsClaim(i) {
		p.reader.stale = true
	}
	// Bytes whose signers are all convicted are kept while no other root is
	// claimed: most of what a careful liar signs is true.
	if onlyRivals && pieces.held.Has(i) && !pieces.sure.Has(i) && !p.backed(i) {
		p.drop(i)
	}
}

// backed reports whether an unconvicted peer has claimed the root that this one has for a piece.
func (p *Peer) backed(i int) bool {
	_, ok := p.ledger.Backer(p.ledger.Tally(i, p.pieces.root[i]), 0)
	return ok
}

// A hearing is what has been heard from a piece's readers.
type hearing struct {
	claims    int  // that were made in turn
	credible  int  // of those
	excused   int  // readers that count without a claim
	reached   int  // the greatest depth at which all that would be enough
	ours      bool // some claim is on the root that this peer has
	contested bool // the credible claims are on more than one root
}

func (p *Peer) hear(i int, f *file) (h hearing) {
	var last dataset.Hash
	p.inTurn(i, f, func(root dataset.Hash, credible bool) {
		h.claims++
		h.ours = h.ours || root == p.pieces.root[i]
		if credible {
			h.contested = h.contested || h.credible > 0 && root != last
			h.credible++
			last = root
		}
	})
	h.reached = h.claims
	if h.claims == 0 || h.credible >= f.depth {
		return h
	}
	for rank, peer := range p.order.Readers(i) {
		if rank == f.depth-1 {
			break
		}
		if p.excused(f, rank, peer) && p.ledger.ClaimBy(i, peer) == nil {
			h.excused++
			if heard := h.claims + h.excused; heard >= rank+2 { // at a lesser depth this reader would not be excused
				h.reached = heard
			}
		}
	}
	return h
}

// excused reports whether a reader counts towards a file's depth without a claim.
// One that is silent may yet sign a forgery, so replacing it would not shorten the
// longest run of liars, and only the last is replaced. A known liar is never excused:
// the pieces that it heads are where a forgery is likeliest to have lasted.
// Peers suspect differently, so in a long stall nobody is excused.
func (p *Peer) excused(f *file, rank, peer int) bool {
	h := &p.hints
	return rank < f.depth-1 && h.suspect[peer] && !h.refuted[peer] && !p.ledger.Convicted(peer) && !h.cutOff && h.stall < longStall
}

// inTurn calls visit with each claim on a piece whose signer is next in its order.
// Claims out of turn are ignored, or any liar could poison every piece.
// A claim is credible unless this peer knows another by its signer to be false.
func (p *Peer) inTurn(i int, f *file, visit func(root dataset.Hash, credible bool)) {
	unseen := 0
	for _, t := range p.ledger.Tallies(i) {
		unseen += len(t.Signers)
	}
	window := f.depth + max(p.widening(), p.spareFor(i))
	for _, peer := range p.order.Readers(i) {
		if unseen == 0 || window == 0 {
			return
		}
		t := p.ledger.ClaimBy(i, peer)
		if t != nil {
			unseen--
		}
		switch {
		case p.ledger.Convicted(peer):
		case t != nil && p.hints.refuted[peer]:
			visit(t.Root, false)
		case t != nil:
			visit(t.Root, true)
			window--
		case !p.hints.suspect[peer]:
			window--
		}
	}
}

// widening is how far past its turn a claim is still taken. Others may have
// passed over a reader that this peer has no reason to suspect.
func (p *Peer) widening() int {
	switch {
	case p.job.Rule != job.Checksum:
		return 0
	case p.reader.late:
		return p.job.Peers
	}
	return min(max(1<<min(p.hints.starved/(2*time.Second), maxStall)-1, p.hints.spare()), p.job.Peers)
}

// standing reports whether bytes with this root may be held as provisional.
func (p *Peer) standing(i int, root dataset.Hash) (ok bool) {
	if f := p.fileOf(i); p.job.Rule.Signed() && f.depth != byQuorum {
		p.inTurn(i, f, func(claimed dataset.Hash, _ bool) { ok = ok || claimed == root })
	}
	return ok && p.ledger.Tally(i, root).Refutation == nil
}
