package protocol

import "mete/internal/bitset"

// Under the checksum rule, once somebody has lied, the end of a night waits for a
// few pieces whose readers are liars too: they sign nothing, or contradict each other,
// or keep the bytes. Spare readers for so few cost little, so those holdouts get them
// without waiting for a stall, and mostly while the download still fills the links.
// This is a hint like any other, and the gate bounds what it can cost.

// A holdout is what one piece has earned by not coming right.
type holdout struct {
	waited uint8 // half-seconds since it last got spare readers
	spare  uint8 // never falls, or the claims of those readers would be out of turn again
}

// spareFor is how many of a piece's readers are presumed to fail, since it has held out.
func (p *Peer) spareFor(i int) int { return int(p.signer.holdouts[i].spare) }

// ageHoldouts is called twice a second. The fewer they are, the more spare readers each may have.
func (p *Peer) ageHoldouts() {
	// While this peer reads, so may the others.
	if p.files.deepest == 1 || p.files.unverified == 0 || p.hints.cutOff || len(p.reader.active) > 0 {
		return
	}
	n, holding := p.pieces.count, p.holdingOut()
	most := uint8(min(n/spareBudget/max(holding.Count(0, n), 1), maxSpare))
	for i := range n {
		h := &p.signer.holdouts[i]
		if !holding.Has(i) || h.spare >= most {
			h.waited = 0
			continue
		}
		h.waited++
		if h.waited == holdoutStep {
			h.waited, h.spare = 0, min(max(2*h.spare+1, firstSpare), most)
			p.reader.stale = true
		}
	}
}

// holdingOut returns the pieces whose claims are too few or disagree, and, near the
// end of the download, those that no neighbour brings.
func (p *Peer) holdingOut() bitset.Set {
	s, n := &p.signer, p.pieces.count
	deep := bitset.New(n)
	for _, f := range p.files.list {
		if f.depth > 1 {
			deep.AddRange(f.first, f.end)
		}
	}
	holding, nearEnd := bitset.New(n), n-p.pieces.heldCount <= n/16
	for w := range deep {
		holding[w] = deep[w] &^ s.enough[w] &^ p.pieces.sure[w]
		for i := range bitset.Members(w, deep[w]&s.contested[w]&^p.pieces.sure[w]) {
			if p.spareFor(i) < firstSpare { // a forger that opens nothing is contested for ever
				holding.Add(i)
			}
		}
		if !nearEnd {
			continue
		}
		for i := range bitset.Members(w, deep[w]&^p.pieces.held[w]) {
			if !p.onItsWay(i) {
				holding.Add(i)
			}
		}
	}
	return holding
}
