package protocol

import (
	"slices"
	"time"

	"mete/internal/wire"
)

// offers is what this peer has yet to tell one neighbour.
//
// Near neighbours hear of every piece. One in another region hears only of the
// pieces that this peer exports, unless it asks for more, so that a piece
// crosses to each region about once.
type offers struct {
	wide      bool          // it hears of everything
	exporting bool          // it is this peer's importer in its region
	plain     []int         // pieces to announce
	fresh     []int         // and to announce as new to its region
	since     time.Duration // when the oldest of those was queued
	owed      []int         // pieces that it asked for, held back by the uplink's limit
	entrusted []int         // exports that it alone is to fetch; see courier.go
	carried   time.Duration // when it was last given one, or served
}

// exports reports whether it falls to this peer to send a piece abroad: whether
// it is the first of the piece's readers that seems to be alive. Those ahead
// have had their chance with a holdout that it had to read without ever seeing it.
func (p *Peer) exports(i int, readHere bool) bool {
	if readHere && (!p.job.Rule.Signed() || p.fileOf(i).depth == 1 || p.spareFor(i) > 0 && !p.pieces.held.Has(i)) {
		return true
	}
	for _, peer := range p.order.Readers(i) {
		if peer == p.self || !p.hints.suspect[peer] {
			return peer == p.self
		}
	}
	return false
}

// inheritExport takes over a held piece whose exporter seems to have died.
func (p *Peer) inheritExport(i int) {
	if p.pieces.held.Has(i) && !p.hints.cutOff && !p.pulls.fresh.Has(i) && p.exports(i, false) {
		p.export(i)
	}
}

// export makes it this peer's task to send a piece abroad, now or once it is held.
func (p *Peer) export(i int) {
	if p.pulls.fresh.Has(i) {
		return
	}
	if p.pulls.fresh.Add(i); p.uplink.thin {
		p.uplink.unsent = append(p.uplink.unsent, i)
	}
	for _, l := range p.mesh.links {
		if l.offers.exporting && p.pieces.held.Has(i) {
			p.queueOffer(l, i)
		}
	}
}

// readIn reports whether a piece's quorum has readers enough in a region to need no import.
func (p *Peer) readIn(i int, region string) bool {
	if !p.needsQuorum(i) {
		return false
	}
	local := 0
	for rank, peer := range p.order.Readers(i) {
		if rank >= p.ledger.Table.Quiet() {
			break
		}
		if p.cfg.Members[peer].Region == region && !p.hints.suspect[peer] {
			local++
		}
	}
	return local >= 4
}

func (p *Peer) announce(i int) {
	for _, l := range p.mesh.links {
		p.queueOffer(l, i)
	}
}

func (p *Peer) queueOffer(l *link, i int) {
	o := &l.offers
	// Whoever has the piece needs no word of it. Should it lose the piece, it says so.
	if !o.wide && !o.exporting || l.have.Has(i) {
		return
	}
	if len(o.plain)+len(o.fresh) == 0 {
		o.since = p.now
	}
	fresh := p.pulls.fresh.Has(i) || p.pulls.imported.Has(i)
	if l.distance == far {
		fresh = o.exporting && p.pulls.fresh.Has(i) && !p.readIn(i, p.cfg.Members[l.peer].Region)
	}
	if fresh && !p.uplink.thin {
		o.fresh = append(o.fresh, i)
	} else if o.wide {
		o.plain = append(o.plain, i)
	}
}

func (p *Peer) withdraw(i int) {
	for _, l := range p.mesh.links {
		if l.greeted {
			p.send(l, &wire.Lost{Piece: i})
		}
	}
}

func (p *Peer) onWiden(l *link) {
	if l.offers.wide {
		return
	}
	l.offers.wide = true
	for i := range p.pieces.held.All() {
		p.queueOffer(l, i)
	}
	p.tell(l)
}

func (p *Peer) startExporting(l *link) {
	if l.offers.exporting {
		return
	}
	l.offers.exporting = true
	for i := range p.pulls.fresh.All() {
		if p.pieces.held.Has(i) {
			p.queueOffer(l, i)
		}
	}
}

// tellIfDue sends the offers that found no other message to travel with.
// A neighbour with no requests waiting here may have run dry, so it hears sooner.
func (p *Peer) tellIfDue(l *link) {
	if len(l.offers.fresh) > 0 || p.now-l.offers.since >= tellAfter || p.now-l.flow.served > tellAfter {
		p.tell(l)
	}
}

func (p *Peer) tell(l *link) {
	o := &l.offers
	p.sendHave(l, o.fresh, true)
	p.sendHave(l, o.plain, false)
	o.fresh, o.plain = emptied(o.fresh), emptied(o.plain)
}

// emptied keeps a small buffer for reuse, and lets a large one go.
func emptied(list []int) []int {
	if cap(list) > 1024 {
		return nil
	}
	return list[:0]
}

func (p *Peer) sendHave(l *link, pieces []int, fresh bool) {
	slices.Sort(pieces)
	var runs []wire.Run
	for _, i := range pieces {
		switch last := len(runs) - 1; {
		case !p.pieces.held.Has(i) || p.pieces.unsealed.Has(i) || l.have.Has(i):
		case last >= 0 && runs[last].To >= i:
			runs[last].To = i + 1
		default:
			runs = append(runs, wire.Run{From: i, To: i + 1})
		}
	}
	for part := range slices.Chunk(runs, wire.MaxRuns) {
		p.send(l, &wire.Have{Fresh: fresh, Runs: part})
	}
}

func (p *Peer) onWant(l *link, m *wire.Want) bool {
	l.flow.served = p.now
	p.tell(l)
	for _, i := range m.Pieces {
		if i >= p.pieces.count || !p.serve(l, i) {
			return false
		}
	}
	return true
}

func (p *Peer) onBad(l *link, i int) bool {
	if i >= p.pieces.count {
		return false
	}
	p.loadFor(l, i, func([]byte) {})
	return true
}
