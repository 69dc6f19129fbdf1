package protocol

import (
	"time"

	"mete/internal/ledger"
	"mete/internal/wire"
)

// A farewell is a peer's signed word that it is done. Farewells travel as notes,
// and a peer that has one from everybody who is not convicted may leave.

func (p *Peer) onDone(l *link, m *wire.Done) bool {
	if m.Peer >= p.job.Peers {
		return false
	}
	if _, ok := p.answered(l, ledger.NoteAbout(ledger.DoneNote, m.Peer)); !ok {
		return true
	}
	defer p.askMoreNotes(l)
	if !p.notary.ValidDone(m) {
		return false
	}
	if p.admitDone(m) {
		p.emit(Record{wire.Encode(nil, m)})
	}
	return true
}

func (p *Peer) admitDone(d *wire.Done) bool {
	if p.notes.done[d.Peer] != nil {
		return false
	}
	p.notes.done[d.Peer] = d
	p.notes.doneLog = append(p.notes.doneLog, ledger.NoteAbout(ledger.DoneNote, d.Peer))
	return true
}

// farewell signs that this peer is done, and notices when everybody has. Both
// wait a little: the first to leave the links to the stragglers, the second so
// that the last farewell is passed on.
func (p *Peer) farewell() {
	n := &p.notes
	if !p.complete || n.fleetDone {
		return
	}
	if len(p.mesh.rings) > 0 {
		if n.done[p.self] == nil && p.now-n.completeAt >= farewellDelay {
			done := p.notary.SignDone()
			p.admitDone(done)
			p.emit(Record{wire.Encode(nil, done)})
		}
		for peer, done := range n.done {
			if done == nil && !p.ledger.Convicted(peer) {
				return
			}
		}
		if n.allDoneAt == never {
			n.allDoneAt = p.now
		}
		if p.now-n.allDoneAt < farewellDelay+p.slowestAnswer() {
			return
		}
	}
	n.fleetDone = true
	p.emit(FleetDone{})
}

// slowestAnswer is the time that a far neighbour needs to ask for what it is
// offered. Liars can make it longer, so it has a limit.
func (p *Peer) slowestAnswer() (slowest time.Duration) {
	for _, l := range p.mesh.links {
		slowest = max(slowest, l.notes.latency, l.flow.roundTrip)
	}
	return min(slowest, farewellDelay)
}
