package protocol

import (
	"slices"

	"mete/internal/job"
	"mete/internal/wire"
)

// doubts spread word of a wrong seal. Whoever reads a piece that does not match
// it tells the neighbours, who see for themselves rather than wait for a piece
// that can never come.
type doubts struct {
	own    *wire.Doubt // this peer's, if it has seen a mismatch
	pieces []int       // that others doubt, one for each of them at most
	heeded int         // how many it has read
	proved []int       // that this peer has found not to match, and will not pay for again
}

// spreadDoubt tells the neighbours of the first mismatch that this peer has seen.
func (p *Peer) spreadDoubt(i int) {
	d := &p.doubts
	if d.own != nil {
		return
	}
	d.own = &wire.Doubt{Piece: i}
	p.emit(Record{wire.Encode(nil, d.own)}) // after a restart there may be nobody left to tell it
	for _, l := range p.mesh.links {
		if l.greeted {
			p.send(l, d.own)
		}
	}
}

// onDoubt takes one new doubt from each peer, and ignores any more.
func (p *Peer) onDoubt(l *link, i int) bool {
	if i >= p.pieces.count || p.job.Rule != job.Seal {
		return false
	}
	c := &p.mesh.contacts[l.peer]
	c.doubted = c.doubted || p.doubts.add(i)
	return true
}

// add reports whether the doubt is new.
func (d *doubts) add(i int) bool {
	if slices.Contains(d.pieces, i) {
		return false
	}
	d.pieces = append(d.pieces, i)
	return true
}

// heedDoubts reads doubted pieces. Liars doubt too, so only a few are read, and
// as many again are kept for the end, when no false doubt is left to hide a true one.
func (p *Peer) heedDoubts() {
	r, d, s := &p.reader, &p.doubts, &p.pieces
	allowed := min(1+p.hints.stall, maxDoubts)
	if s.count-s.heldCount <= maxDoubts && p.desperate() {
		allowed += maxDoubts
	}
	d.pieces = slices.DeleteFunc(d.pieces, func(i int) bool {
		if !s.held.Has(i) && d.heeded < allowed && len(r.active) < r.parallel && s.sure.Has(i) && p.readable(i) && p.affordable(p.job.Layout.Piece(i).Chunks) {
			d.heeded++
			p.startRead(i)
		}
		return s.held.Has(i)
	})
}
