package protocol

import (
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/merkle"
	"mete/internal/wire"
)

// endorsement is the short way to the true roots, for a peer that is behind under the quorum rule.
//
// The long way is every claim of the night: megabytes, and thousands of signatures. But each
// finished peer's farewell endorses the whole list of roots, and once more have done so than can
// be liars, their farewells and that list are enough. If nobody gives them, the long way remains.
type endorsement struct {
	contents dataset.Hash // the hash of the list, once it is endorsed
	known    bool
	weighed  int            // the farewells and convictions that had been heard at the last count
	leaves   []dataset.Hash // one for each page, once this peer has the whole list

	source *link         // who was last asked
	moved  time.Duration // when that was, or when it last brought something
	pages  []int         // asked of it, and not yet come
}

// endorsing is the state of that exchange on one link.
type endorsing struct {
	offered bool          // it says that it has an endorsed list
	tried   time.Duration // when it was last turned to, or 0
	told    int           // how much of the log of farewells it has been sent
}

const (
	rootsPerPage = 512
	pagesAtOnce  = 8
)

func (p *Peer) pageCount() int { return (p.pieces.count + rootsPerPage - 1) / rootsPerPage }

func (p *Peer) pageRange(page int) (from, to int) {
	return page * rootsPerPage, min((page+1)*rootsPerPage, p.pieces.count)
}

// contents is what this peer's farewell endorses, or zero.
func (p *Peer) contents() dataset.Hash {
	if p.job.Rule != job.Quorum || p.pieces.sureCount < p.pieces.count {
		return dataset.Hash{}
	}
	if e := &p.endorsement; e.leaves == nil {
		for page := range p.pageCount() {
			from, to := p.pageRange(page)
			e.leaves = append(e.leaves, ledger.PageLeaf(page, p.pieces.root[from:to]))
		}
	}
	return merkle.RootOf(p.endorsement.leaves)
}

// endorsed reports whether this peer has every root, and the farewells to prove them.
func (p *Peer) endorsed() bool {
	return p.endorsement.known && p.pieces.sureCount == p.pieces.count
}

// sparesNotes reports whether notes should wait for the roots and the pieces, since this peer needs none itself.
func (p *Peer) sparesNotes() bool {
	return p.endorsement.known && !p.complete && !p.blamed && !p.desperate()
}

// awaitsCopy reports whether a piece is better fetched than read for the sake of a claim. The claim
// is still owed once the piece is held: liars can endorse to one peer what they deny to another.
func (p *Peer) awaitsCopy(i int) bool {
	return p.endorsement.known && p.pieces.sure.Has(i) && !p.pieces.held.Has(i)
}

// seekEndorsement asks one neighbour at a time for the farewells, and then for the roots.
func (p *Peer) seekEndorsement() {
	e := &p.endorsement
	if p.job.Rule != job.Quorum {
		return
	}
	if heard := len(p.notes.doneLog) + p.ledger.Convicts(); !e.known && heard > e.weighed {
		e.weighed = heard
		if e.contents, e.known = p.ledger.Endorsed(p.notes.done); e.known && !p.complete {
			p.hints.stalled, p.reader.late = 0, true // more readers are not what it lacks
		}
	}
	if p.pieces.sureCount == p.pieces.count {
		return
	}
	if e.source == nil || e.source.closed || p.now-e.moved > p.allowing(stuckAfter) {
		if e.source, e.pages = p.nextEndorser(), nil; e.source == nil {
			return
		}
		e.source.endorsing.tried, e.moved = p.now, p.now
		if !e.known {
			p.send(e.source, &wire.WantFarewells{})
		}
	}
	p.askRoots()
}

// nextEndorser gives each neighbour its turn. A newcomer joins the back of the queue.
func (p *Peer) nextEndorser() (next *link) {
	since := func(l *link) time.Duration { return max(l.endorsing.tried, l.born) }
	for _, l := range p.mesh.links {
		if l.endorsing.offered && (next == nil || since(l) < since(next)) {
			next = l
		}
	}
	return next
}

func (p *Peer) askRoots() {
	e := &p.endorsement
	for page := 0; e.known && page < p.pageCount() && len(e.pages) < p.scaled(pagesAtOnce, 2); page++ {
		if from, to := p.pageRange(page); p.pieces.sure.Count(from, to) < to-from && !slices.Contains(e.pages, page) {
			e.pages = append(e.pages, page)
			p.send(e.source, &wire.WantRoots{Page: page})
		}
	}
}

// onWantFarewells sends those that endorse the list, and none twice on one link.
func (p *Peer) onWantFarewells(l *link) {
	log, told := p.notes.doneLog, &l.endorsing.told
	for sent := 0; p.endorsed() && *told < len(log) && sent <= p.job.Liars; *told++ {
		_, peer := ledger.Subject(log[*told])
		if done := p.notes.done[peer]; done.Contents == p.endorsement.contents && !p.ledger.Convicted(peer) {
			p.send(l, done)
			sent++
		}
	}
}

func (p *Peer) onWantRoots(l *link, page int) bool {
	if page >= p.pageCount() {
		return false
	}
	if p.endorsed() && p.contents() == p.endorsement.contents {
		from, to := p.pageRange(page)
		p.send(l, &wire.Roots{Page: page, Roots: slices.Clone(p.pieces.root[from:to]), Proof: merkle.Prove(p.endorsement.leaves, page)})
	}
	return true
}

func (p *Peer) onRoots(l *link, m *wire.Roots) bool {
	e := &p.endorsement
	if !e.known || l.endorsing.tried == 0 || m.Page >= p.pageCount() {
		return false
	}
	from, to := p.pageRange(m.Page)
	if len(m.Roots) != to-from || !merkle.Verify(e.contents, ledger.PageLeaf(m.Page, m.Roots), m.Page, p.pageCount(), m.Proof) {
		return false
	}
	for n, root := range m.Roots {
		p.learn(from+n, root)
	}
	p.reader.stale = true
	if at := slices.Index(e.pages, m.Page); at >= 0 && l == e.source {
		e.pages, e.moved = slices.Delete(e.pages, at, at+1), p.now
		p.askRoots()
	}
	return true
}
