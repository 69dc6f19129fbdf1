package protocol

import (
	"slices"
	"time"

	"mete/internal/ledger"
	"mete/internal/wire"
)

// A farewell is a peer's signed word that it needs nothing more: it is done, or
// has found the checksum or the seal wrong. Farewells travel as notes. A peer may
// leave when it and its neighbours have one from everybody who is not convicted.

func (p *Peer) onFarewell(l *link, m *wire.Farewell) bool {
	if m.Peer >= p.job.Peers {
		return false
	}
	if _, ok := p.answered(l, ledger.NoteAbout(ledger.FarewellNote, m.Peer)); !ok && l.endorsing.tried == 0 {
		return true
	}
	defer p.askMoreNotes(l)
	if had := p.notes.farewells[m.Peer]; had != nil {
		if e := &p.endorsement; had.Contents != m.Contents && l == e.source && !e.known {
			p.send(l, &wire.WantFarewells{}) // a liar signed two, so the source's count is one short here
		}
		return true
	}
	if !p.notary.ValidFarewell(m) {
		return false
	}
	p.admitFarewell(m)
	p.emit(Record{wire.Encode(nil, m)})
	return true
}

func (p *Peer) admitFarewell(f *wire.Farewell) {
	if p.notes.farewells[f.Peer] == nil {
		p.notes.farewells[f.Peer] = f
		p.notes.farewellLog = append(p.notes.farewellLog, ledger.NoteAbout(ledger.FarewellNote, f.Peer))
	}
}

// sharesFarewells reports whether to offer farewells on a link. They matter only
// to those who wait to leave, and would slow the rest.
func (p *Peer) sharesFarewells(l *link) bool {
	return p.blamed || p.complete && (l.finished || p.notes.farewells[l.peer] != nil)
}

// farewell signs this peer's own, and notices when it may leave. Both wait a little:
// the first to leave the links to the stragglers, the second for peers between links.
func (p *Peer) farewell() {
	n := &p.notes
	if !p.complete && !p.blamed || n.fleetDone {
		return
	}
	if len(p.mesh.rings) > 0 {
		if n.farewells[p.self] == nil && p.now-n.concludedAt >= farewellDelay {
			farewell := p.notary.SignFarewell(p.contents())
			p.admitFarewell(farewell)
			p.emit(Record{wire.Encode(nil, farewell)})
		}
		for peer, farewell := range n.farewells {
			if farewell == nil && !p.ledger.Convicted(peer) {
				return
			}
		}
		if n.partingAt == never {
			n.partingAt = p.now
		}
		if earliest := n.partingAt + farewellDelay; p.now < earliest || p.mayBeNeeded(earliest) {
			return
		}
	}
	n.fleetDone = true
	p.emit(FleetDone{})
}

// mayBeNeeded reports whether a neighbour may lack a farewell, or a peer that is
// being dialled. Only dials from before a moment count, as there can always be more.
func (p *Peer) mayBeNeeded(before time.Duration) bool {
	return slices.ContainsFunc(p.mesh.contacts, func(c contact) bool {
		return !c.parting && (c.in != nil || c.out != nil || c.dialing && c.dialed < before)
	})
}
