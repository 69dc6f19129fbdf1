package protocol

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/ledger"
	"mete/internal/merkle"
	"mete/internal/wire"
)

// What follows once the truth about a chunk is known, whether this peer found
// the forgery itself or was sent the evidence.

// refute acts on a root whose leaf at chunk is not the vault's.
func (p *Peer) refute(i int, root dataset.Hash, leaves []dataset.Hash, chunk int64, truth dataset.Hash) {
	index := p.indexOf(chunk)
	refutation := &wire.Evidence{Offence: wire.Forgery, Leaf: leaves[index], Proof: merkle.Prove(leaves, index), Truth: p.notary.Testify(chunk, truth)}
	p.refuteWith(i, root, refutation, true)
}

// refuteWith drops the bytes of a forged root, and convicts all who signed it.
func (p *Peer) refuteWith(i int, root dataset.Hash, refutation *wire.Evidence, record bool) {
	s := &p.pieces
	if s.root[i] == root && s.sure.Has(i) {
		p.contradiction(i)
		return
	}
	if s.root[i] == root && (s.held.Has(i) || s.busy.Has(i)) {
		p.drop(i)
	}
	t := p.ledger.Tally(i, root)
	if t == nil || t.Refutation != nil {
		return
	}
	t.Refutation = refutation
	p.expectMismatch(p.fileOf(i))
	for _, signer := range t.Signers {
		if !p.ledger.Convicted(int(signer)) {
			p.convict(ledger.Against(refutation, p.ledger.BatchOn(i, int(signer))), record)
		}
	}
}

// onEvidence convicts for an equivocation at once. For any other offence it queues
// the read that shows whether the accused lied, or the neighbour who accuses it.
func (p *Peer) onEvidence(l *link, e *wire.Evidence) bool {
	accused := ledger.Accused(e)
	if accused < 0 || accused >= p.job.Peers {
		return false
	}
	id := ledger.NoteAbout(ledger.EvidenceNote, accused)
	if _, ok := p.answered(l, id); !ok {
		return true
	}
	defer p.askMoreNotes(l)
	switch {
	case !p.needs(id):
		return true
	case p.notary.Examine(e) != nil:
		return false
	case e.Offence == wire.Equivocation:
		p.convict(e, true)
		return true
	case e.Truth.Witness != l.peer:
		return false
	case len(p.disputes.checks) >= 2*p.job.Peers+64:
		return true
	}
	p.notes.judging[id] = true // until it is decided, nobody else is asked for it
	p.disputes.checks = append(p.disputes.checks, &check{
		chunk: e.Truth.Chunk,
		parties: func() (int, int, bool) {
			return accused, l.peer, !p.ledger.Convicted(accused) && !p.ledger.Convicted(l.peer)
		},
		decide:  func(truth dataset.Hash) { p.judge(e, truth) },
		finally: func() { delete(p.notes.judging, id) },
	})
	p.runChecks()
	return true
}

// judge convicts the accused, the accuser or both, and passes the proof on
// under this peer's own word.
func (p *Peer) judge(e *wire.Evidence, truth dataset.Hash) {
	word := p.notary.Testify(e.Truth.Chunk, truth)
	if ledger.Lie(e) != truth {
		proof := *e
		proof.Truth = word
		p.convict(&proof, true)
	}
	if e.Truth.Leaf != truth {
		p.convict(&wire.Evidence{Offence: wire.Perjury, Lie: e.Truth, Truth: word}, true)
	}
}

// convict acts on verified evidence. It is the only way that a peer is convicted.
// record is false for evidence that comes from this peer's own disk.
func (p *Peer) convict(e *wire.Evidence, record bool) {
	peer := ledger.Accused(e)
	if peer == p.self {
		p.fail("this peer's key signed something false; the key is stolen, or the vault shows this peer other bytes than the rest. Run 'mete fleet rekey'")
		return
	}
	if !p.ledger.Convict(e) {
		return
	}
	p.publish(ledger.NoteAbout(ledger.EvidenceNote, peer))
	if record {
		p.emit(Record{wire.Encode(nil, e)})
	}
	p.emit(Convicted{peer, e})
	p.hints.suspect[peer], p.reader.stale = true, true
	for _, l := range slices.Clone(p.mesh.links) {
		if l.peer == peer {
			p.hangUp(l)
		}
	}
	if p.ledger.Convicts() > p.job.Liars {
		p.fail("%d peers are proven liars, but at most %d were declared, so no result can be trusted; raise --beta and --liars", p.ledger.Convicts(), p.job.Liars)
	}
	if e.Offence == wire.Forgery {
		i, _ := p.job.Layout.Locate(e.Truth.Chunk)
		root, _ := ledger.RootIn(&e.Claims[0], i)
		p.refuteWith(i, root, e, record)
	}
}
