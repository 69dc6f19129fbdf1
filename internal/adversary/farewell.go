package adversary

import (
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// These prey on a peer that is behind, and would settle every piece on the farewells of
// the others. They do nothing more than their part but under the quorum rule.

// pageDrip is a little less than a source of pages is waited for.
const pageDrip = 4500 * time.Millisecond

// list returns an author's list of roots.
func (l *liar) list(author int) *ledger.RootList {
	if l.lists[author] == nil {
		roots := make([]dataset.Hash, l.pieces)
		for i := range roots {
			roots[i] = l.root(version{i, author})
		}
		l.lists[author] = ledger.NewRootList(roots)
	}
	return l.lists[author]
}

// endorse has a liar say that it has finished, hand out a farewell for each of its allies, and answer for the pages.
func (l *liar) endorse(farewell func(ally *liar) note, page func(*Link, int)) {
	if l.job.Rule != job.Quorum {
		l.oblige(l.part(l.self))
		return
	}
	l.besiege(&l.swarm, 2, time.Second)
	l.onPulse = append(l.onPulse, func(_ *Link, m *wire.Heartbeat) { m.Finished, m.Held = true, l.pieces })
	for _, ally := range l.liars {
		l.publish(farewellOf(ally.self), func(peer int) wire.Message { return farewell(ally)(peer) })
	}
	on(&l.swarm, func(c *Link, m *wire.WantRoots) { page(c, m.Page) })
}

func (l *liar) farewell(author int) wire.Message {
	return l.notary.SignFarewell(l.list(author).Contents())
}

func trueFarewell(ally *liar) note { return always(ally.farewell(vault)) }

func endorseForgery(l *liar) {
	l.forged.AddRange(0, l.pieces)
	l.offered.AddRange(0, l.pieces)
	l.endorse(func(ally *liar) note { return always(ally.farewell(allies)) },
		func(c *Link, page int) { c.send(l.list(allies).Page(page)) })
}

// twoFarewells leaves peers with different counts for the true list.
func twoFarewells(l *liar) {
	l.endorse(func(ally *liar) note { return byParity(ally.farewell(vault), ally.farewell(allies)) },
		func(c *Link, page int) { c.send(l.list(vault).Page(page)) })
}

// endorseToSome makes one honest farewell enough for half of the fleet, and gives them no page.
func endorseToSome(l *liar) {
	l.endorse(func(ally *liar) note { return byParity(nil, ally.farewell(vault)) }, func(*Link, int) {})
}

func dripPages(l *liar) {
	owed := perLink[[]int](&l.swarm)
	l.endorse(trueFarewell, func(c *Link, page int) { *owed(c) = append(*owed(c), page) })
	l.each(&l.swarm, pageDrip, func(c *Link) {
		if pages := owed(c); len(*pages) > 0 {
			c.send(l.list(vault).Page((*pages)[0]))
			*pages = (*pages)[1:]
		}
	})
}

func alterPages(l *liar) {
	l.endorse(trueFarewell, func(c *Link, n int) {
		page := l.list(vault).Page(n)
		switch l.rand.IntN(4) {
		case 0:
			page.Roots[l.rand.IntN(len(page.Roots))][0]++
		case 1:
			page.Page ^= 1
		case 2:
			page.Roots = page.Roots[1:]
		default:
			page.Proof = append(slices.Clone(page.Proof), l.job.ID)
		}
		c.send(page)
	})
}
