package protocol

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/wire"
)

// A read from the vault can go wrong on the way. So before a peer blames a checksum,
// a seal or a quorum, what rests on a single read is read again, once in a run.
//
// Where nobody lies, every piece rests on one read, and no peer can tell whose went
// wrong. The fleet then makes another try at the whole file. Otherwise a peer has only
// its own reads to doubt; to the others, one that signed a bad read is one of the liars.

// tries is what this run has read again, or is about to.
type tries struct {
	doubted map[int]bool // pieces
	rereads []int        // those of them that this peer itself has yet to read again
}

// triesFiles reports whether a failed checksum leads to another try at its file.
func (p *Peer) triesFiles() bool {
	return p.job.Rule == job.Direct || p.job.Rule != job.Seal && p.job.Liars == 0
}

// signed reports whether a piece goes by claims. After a new try it does not, as the
// claims of the last one stand, and a second from the same reader would convict it.
func (p *Peer) signed(i int) bool {
	return p.job.Rule.Signed() && (p.job.Liars > 0 || p.fileOf(i).try == 0)
}

// anyCopyDoes reports whether a piece is settled by whichever copy comes first.
func (p *Peer) anyCopyDoes(i int) bool {
	return p.job.Rule == job.Crash || p.job.Rule.Signed() && !p.signed(i)
}

// tryAgain follows a mismatch that the disk does not explain. It reports false once
// nothing is left to try or to wait for.
func (p *Peer) tryAgain(n int) bool {
	f := &p.files.list[n]
	switch {
	case p.failed:
	case p.triesFiles() && !f.retried && f.try > 0 && !p.inCompany():
		// An earlier run has failed. Alone, another try could only wait for ever.
		return p.now-p.hints.since < 2*p.patience()
	case p.triesFiles() && !f.retried:
		p.startTry(&wire.Retry{File: n, Try: f.try + 1})
		return true
	case p.job.Rule == job.Seal:
		return p.pieces.unsealed.Count(f.first, f.end) > 0 // the seal has yet to say which piece
	case !p.triesFiles():
		var contested, rest []int
		for i := f.first; i < f.end; i++ {
			// A quorum is in doubt too if this peer made it, by convicting those who read otherwise.
			if p.signer.mine.Has(i) && len(p.ledger.Tallies(i)) > 1 {
				contested = append(contested, i)
			} else if !p.signer.settled.Has(i) {
				rest = append(rest, i)
			}
		}
		for _, i := range slices.Concat(contested, rest) {
			if p.doubt(i) {
				p.tries.rereads = append(p.tries.rereads, i)
			}
		}
		return slices.ContainsFunc(p.tries.rereads, f.has)
	}
	return false
}

// inCompany reports whether this run has heard of enough peers to read a file with, or needs none.
func (p *Peer) inCompany() bool {
	absent := 0
	for peer, heard := range p.hints.heard {
		if peer != p.self && heard == never {
			absent++
		}
	}
	return absent <= p.job.Faulty || p.job.Rule == job.Direct || p.cfg.Overdraft > p.reader.spent
}

func (p *Peer) onRetry(m *wire.Retry) bool {
	if m.File >= len(p.files.list) || !p.triesFiles() {
		return false
	}
	if m.Try > p.files.list[m.File].try {
		p.startTry(m)
	}
	return true
}

// startTry tells the neighbours of a new try, and starts the file afresh unless it has matched.
//
// No piece of an earlier try can come back. Every link ends here, with whatever is on its
// way, and on a new one the Retry goes ahead of any request, so the other end has let go too.
func (p *Peer) startTry(m *wire.Retry) {
	f, s := &p.files.list[m.File], &p.pieces
	p.noteTry(m)
	f.retried = true
	defer p.emit(Record{wire.Encode(nil, m)}) // last, or a restart could find the last try's pieces in this one
	for _, l := range p.mesh.links {
		p.send(l, m)
	}
	if f.verdict == match {
		return
	}
	for _, l := range p.mesh.links {
		p.hangUp(l)
	}
	p.emit(Forget{f.first, f.end})
	for i := f.first; i < f.end; i++ {
		if s.sure.Has(i) {
			s.sure.Remove(i)
			s.sureCount--
		}
		if s.held.Has(i) || s.busy.Has(i) {
			p.drop(i)
		}
		s.lost.Remove(i)
		p.pulls.fresh.Remove(i)
		p.pulls.imported.Remove(i)
		p.refresh(i)
	}
	p.endorsement.list = nil
	p.resetHints()
	p.reader.awake, p.reader.late, p.reader.stale = p.now, false, true
}

// noteTry moves a file on to a try, each of which brings its part of the credit again.
func (p *Peer) noteTry(m *wire.Retry) {
	f := &p.files.list[m.File]
	part := float64(f.end-f.first) / float64(max(p.pieces.count, 1))
	p.gate.credit.fixed += float64(m.Try-f.try) * part * p.gate.credit.perDepth
	f.try, f.depth = m.Try, 1
	p.signer.enough.AddRange(f.first, f.end)
	p.signer.shaky.RemoveRange(f.first, f.end)
}

// tellTries opens a link with the tries that have been made.
func (p *Peer) tellTries(l *link) {
	for n := range p.files.list {
		if try := p.files.list[n].try; try > 0 {
			p.send(l, &wire.Retry{File: n, Try: try})
		}
	}
}

// doubt reports whether a piece is doubted for the first time. What is left over from
// earlier reads is then let go, or reading it again would give the same bytes.
func (p *Peer) doubt(i int) bool {
	if p.tries.doubted[i] {
		return false
	}
	p.tries.doubted[i] = true
	p.emit(Forget{i, i + 1})
	return true
}

// reread starts the second reads. They pass no gate, as each repeats a read that did.
func (p *Peer) reread() {
	for _, i := range p.tries.rereads {
		if len(p.reader.active) < p.reader.parallel && p.readable(i) && p.affordable(p.job.Layout.Piece(i).Chunks) {
			p.startRead(i)
		}
	}
}

// believeRead holds a read against what is known, and reports whether its root now stands.
func (p *Peer) believeRead(e PieceRead) bool {
	s, i, verdict := &p.pieces, e.Piece, p.fileOf(e.Piece).verdict
	second := slices.Contains(p.tries.rereads, i)
	p.tries.rereads = slices.DeleteFunc(p.tries.rereads, func(other int) bool { return other == i })
	switch {
	case e.Mismatch:
		p.doubts.proved = append(p.doubts.proved, i)
		p.blameChecksum(p.job.Layout.Piece(i).File)
		return false
	case !s.sure.Has(i) || s.root[i] == e.Root:
		p.learn(i, e.Root)
	case second && p.job.Rule != job.Seal && (verdict == pending || verdict == mismatch): // the sum will judge
		p.disown(i, e.Root)
	case p.doubt(i):
		p.tries.rereads = append(p.tries.rereads, i)
	default:
		p.contradiction(i)
	}
	return s.root[i] == e.Root
}

// disown gives up a sure root that may have come of a bad read, for another.
func (p *Peer) disown(i int, root dataset.Hash) {
	if p.pieces.held.Has(i) || p.pieces.busy.Has(i) {
		p.drop(i)
	}
	p.pieces.root[i], p.endorsement.list = root, nil
	p.retract()
}

// retract keeps the next run from the convictions so far, which may rest on a bad read.
func (p *Peer) retract() {
	if p.job.Rule.Signed() {
		p.emit(Forget{0, p.pieces.count})
		p.emit(Record{})
	}
}
