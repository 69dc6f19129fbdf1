package protocol

import (
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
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
	weighed  int              // the farewells and convictions that had been heard at the last count
	list     *ledger.RootList // once this peer has every root

	source *link         // who was last asked for the farewells
	asked  time.Duration // and when
}

// endorsing is the state of that exchange on one link.
type endorsing struct {
	offered bool          // it says that it has an endorsed list
	tried   time.Duration // when it was last asked for the farewells, or 0
	pages   []pageRequest // asked of it and not yet come, oldest first
	latency time.Duration // of the last page that came, or 0

	told   int          // how much of the log of farewells it has been sent
	served map[int]bool // and which pages
}

type pageRequest struct {
	page int
	at   time.Duration
}

func (e *endorsing) owes(page int) int {
	return slices.IndexFunc(e.pages, func(r pageRequest) bool { return r.page == page })
}

// lag is how long its next page can be expected to take.
func (e *endorsing) lag(now time.Duration) time.Duration {
	if len(e.pages) == 0 {
		return e.latency
	}
	return max(e.latency, now-e.pages[0].at)
}

func (p *Peer) paging() ledger.Paging { return ledger.Paging(p.pieces.count) }

// contents is what this peer's farewell endorses, or zero.
func (p *Peer) contents() dataset.Hash {
	if p.job.Rule != job.Quorum || p.pieces.sureCount < p.pieces.count {
		return dataset.Hash{}
	}
	if p.endorsement.list == nil {
		p.endorsement.list = ledger.NewRootList(p.pieces.root)
	}
	return p.endorsement.list.Contents()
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

// seekEndorsement asks one neighbour at a time for the farewells, and then several for the roots.
func (p *Peer) seekEndorsement() {
	e := &p.endorsement
	if p.job.Rule != job.Quorum {
		return
	}
	if heard := len(p.notes.farewellLog) + p.ledger.Convicts(); !e.known && heard > e.weighed {
		e.weighed = heard
		if e.contents, e.known = p.ledger.Endorsed(p.notes.farewells); e.known && !p.complete {
			p.hints.stalled, p.reader.late = 0, true // more readers are not what it lacks
		}
	}
	switch {
	case p.pieces.sureCount == p.pieces.count:
	case e.known:
		p.askRoots()
	case e.source == nil || e.source.closed || p.now-e.asked > p.allowing(stuckAfter):
		if e.source = p.nextEndorser(); e.source != nil {
			e.source.endorsing.tried, e.asked = p.now, p.now
			p.send(e.source, &wire.WantFarewells{})
		}
	}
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

// askRoots keeps a few pages on their way. One that is overdue is asked for elsewhere too.
func (p *Peer) askRoots() {
	room, latest := p.scaled(pagesAtOnce, 2), map[int]time.Duration{}
	for _, l := range p.mesh.links {
		for _, r := range l.endorsing.pages {
			if p.now-r.at <= p.allowing(stuckAfter) {
				room, latest[r.page] = room-1, max(latest[r.page], r.at)
			}
		}
	}
	for page := 0; page < p.paging().Pages() && room > 0; page++ {
		if from, to := p.paging().Range(page); p.pieces.sure.Count(from, to) == to-from {
			continue
		}
		at, coming := latest[page]
		l := p.pageSource(page, coming)
		if l != nil && (!coming || p.now-at > max(p.allowing(hedgeAfter), 4*l.endorsing.lag(p.now))) {
			l.endorsing.pages = append(l.endorsing.pages, pageRequest{page, p.now})
			p.send(l, &wire.WantRoots{Page: page})
			room--
		}
	}
}

// pageSource is the quickest link to ask for a page. A liar may drip or withhold pages, so a link
// holds only a few, and just one until it has delivered. Liars can also make any number of
// untried links, so those come oldest first, and after any that has been quick.
func (p *Peer) pageSource(page int, proven bool) (best *link) {
	var least time.Duration
	for _, l := range p.mesh.links {
		e := &l.endorsing
		lag, most := e.lag(p.now), pagesPerLink
		if e.latency == 0 {
			lag, most = p.allowing(longQueue), 1
		}
		if e.offered && len(e.pages) < most && e.owes(page) < 0 && (e.latency > 0 || !proven) && (best == nil || lag < least) {
			best, least = l, lag
		}
	}
	return best
}

// onWantFarewells sends those that endorse the list, and none twice on one link.
func (p *Peer) onWantFarewells(l *link) {
	log, told := p.notes.farewellLog, &l.endorsing.told
	for sent := 0; p.endorsed() && *told < len(log) && sent <= p.job.Liars; *told++ {
		_, peer := ledger.Subject(log[*told])
		if farewell := p.notes.farewells[peer]; farewell.Contents == p.endorsement.contents && !p.ledger.Convicted(peer) {
			p.send(l, farewell)
			sent++
		}
	}
}

func (p *Peer) onWantRoots(l *link, page int) bool {
	if page >= p.paging().Pages() {
		return false
	}
	if served := l.endorsing.served; !served[page] && p.endorsed() && p.contents() == p.endorsement.contents {
		served[page] = true
		p.send(l, p.endorsement.list.Page(page))
	}
	return true
}

func (p *Peer) onRoots(l *link, m *wire.Roots) bool {
	e, asked := &p.endorsement, l.endorsing.owes(m.Page)
	if asked < 0 {
		return e.known && m.Page < p.paging().Pages()
	}
	if !p.paging().Verify(e.contents, m) {
		return false
	}
	from, _ := p.paging().Range(m.Page)
	for n, root := range m.Roots {
		p.learn(from+n, root)
	}
	p.reader.stale = true
	l.endorsing.latency = max(p.now-l.endorsing.pages[asked].at, 1)
	l.endorsing.pages = slices.Delete(l.endorsing.pages, asked, asked+1)
	p.askRoots()
	return true
}
