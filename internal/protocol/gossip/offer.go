package gossip

import (
	"slices"

	"mete/internal/job"
	"mete/internal/wire"
)

// This file tells each neighbour which notes this peer has, and sends those that it asks for.

// offer tells a neighbour of the series in which it is behind.
func (g *Gossip) offer(l *link) {
	var ids []wire.NoteID
	for series := range l.untold.All() {
		last := g.next(series)
		if last.Kind == wire.ClaimsNote { // a neighbour cannot tell how long a batch is until it has come
			last.Seq = g.View.Ledger.RegularBatches(last.Peer)
		}
		if last.Seq > int(l.theirs[series]) && !(l.open && last.Kind == wire.EvidenceNote) {
			last.Seq--
			ids = append(ids, last)
		}
	}
	clear(l.untold)
	for some := range slices.Chunk(ids, wire.MaxIDs) {
		g.send(l, &wire.Offer{IDs: some})
	}
}

func (g *Gossip) onOffer(l *link, m *wire.Offer) bool {
	for _, id := range m.IDs {
		if id.Peer >= g.job.Peers || id.Kind != wire.ClaimsNote && id.Seq > 0 {
			return false
		}
		series := g.series(id)
		if id.Seq < int(l.theirs[series]) {
			continue
		}
		l.theirs[series] = uint16(id.Seq + 1)
		if next := g.next(series); id.Seq >= next.Seq {
			l.pending.Put(series, g.supplies(l) && !(l.open && id.Kind == wire.EvidenceNote))
		} else if id.Kind == wire.ClaimsNote {
			g.View.Ledger.LeadingRoots(id.Peer, id.Seq, l.knowRoot)
		}
	}
	if k := g.job.Peers; g.job.Rule == job.Quorum && g.endorsing == 0 && l.pending.Count(k, 2*k) > g.job.Liars {
		g.endorsing = g.now + g.Links.Allowing(noteTimeout)
	}
	g.ask(l)
	return true
}

func (g *Gossip) onWant(l *link, m *wire.WantNotes) bool {
	v := g.View
	for _, id := range m.IDs[:min(len(m.IDs), maxWindow)] {
		switch l.given++; {
		case id.Peer >= g.job.Peers || l.open && (id.Kind == wire.EvidenceNote || l.given > 4*g.held+maxWindow):
			return false
		case id.Seq >= v.Notes(id.Kind, id.Peer):
		case id.Kind == wire.EvidenceNote:
			g.send(l, v.Ledger.Evidence(id.Peer))
		case id.Kind == wire.FarewellNote:
			g.send(l, v.Farewell(id.Peer))
		default:
			known := func(piece int) bool { return !m.Full && (m.Brief || l.knowRoot.Has(piece)) }
			g.send(l, v.Ledger.Batch(id.Peer, id.Seq, known))
			v.Ledger.LeadingRoots(id.Peer, id.Seq, l.knowRoot)
		}
	}
	return true
}
