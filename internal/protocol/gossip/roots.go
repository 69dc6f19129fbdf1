package gossip

import (
	"slices"
	"time"

	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// A peer that is behind under the quorum rule has a short way to the true roots. The long way is
// every claim of the night: megabytes, and thousands of signatures. But each finished peer's farewell
// endorses the list of all roots, and once more have done so than can be liars, that list is enough.

const (
	pagesAtOnce = 8
	// sparesFor is how long a starved peer lets claims wait for an endorsement that liars may only have promised.
	sparesFor = 30 * time.Second
)

// paging is the state of that exchange on one link. It holds one page at a time, as a liar may drip or withhold them.
type paging struct {
	page    int
	paged   time.Duration // when that was asked for
	owes    bool          // and it has yet to come
	refused bool          // it had no list, the last time
	pace    time.Duration // what the last page took
	served  map[int]bool  // pages that it has been sent
}

// seeksEndorsement reports whether this peer has a use for any member's farewell.
func (g *Gossip) seeksEndorsement() bool {
	return g.usesClaims() && (!g.View.Convincing() || g.View.LacksSpareEndorser())
}

// sparesClaims reports whether claims should wait, since this peer can expect to need none.
func (g *Gossip) sparesClaims() bool {
	if _, starved := g.Links.Starving(); g.job.Rule != job.Quorum || g.View.Concluded() || starved > sparesFor {
		return false
	}
	return g.View.Endorsed() || g.now < g.endorsing
}

// askRoots keeps a few pages on their way. One that is overdue is asked for elsewhere too.
func (g *Gossip) askRoots() {
	if !g.View.Endorsed() || g.View.Concluded() || g.View.Attested() && !g.View.Follows() {
		return
	}
	room := g.Links.Scaled(pagesAtOnce, 2)
	for _, l := range g.links {
		if l.owes && g.now-l.paged < g.Links.Allowing(noteTimeout) {
			room--
		}
	}
	for _, l := range g.links {
		if room > 0 && !l.owes && g.supplies(l) && g.Links.Finished(l.id) && (!l.refused || g.now-l.paged > noteTimeout) && g.askPage(l) {
			room--
		}
	}
}

func (g *Gossip) askPage(l *link) bool {
	paging := ledger.Paging(g.View.Pieces())
	wait := max(g.Links.Allowing(noteTimeout/4), 4*l.pace)
	for page := range paging.Pages() {
		from, to := paging.Range(page)
		coming := func(other *link) bool { return other.owes && other.page == page && g.now-other.paged < wait }
		if !g.View.AllSure(from, to) && !slices.ContainsFunc(g.links, coming) {
			l.page, l.paged, l.owes = page, g.now, true
			g.send(l, &wire.WantRoots{Page: page})
			return true
		}
	}
	return false
}

func (g *Gossip) onWantRoots(l *link, page int) bool {
	if l.served[page] {
		return false
	}
	roots := g.Notary.Roots(page)
	if len(roots.Roots) > 0 {
		if l.served == nil {
			l.served = map[int]bool{}
		}
		l.served[page] = true
	}
	g.send(l, roots)
	return true
}

func (g *Gossip) onRoots(l *link, m *wire.Roots) bool {
	if !l.owes || m.Page != l.page {
		return false
	}
	l.owes, l.pace, l.refused = false, g.now-l.paged, len(m.Roots) == 0
	if !l.refused && !g.Notary.Note(l.peer, m) {
		return false
	}
	g.askRoots()
	return true
}
