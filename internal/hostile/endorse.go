package hostile

import (
	"maps"
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/protocol"
	"mete/internal/wire"
)

// These prey on a peer that is behind, and would settle every piece on the farewells of the rest.
// They do nothing but under the quorum rule. Mixed draws none, so the night of every seed is as it was.
var endorsers = []behaviour{
	{"endorse-forgery", "endorses a false list of roots with its allies, and serves its pages and its pieces", underQuorum(endorseForgery)},
	{"two-farewells", "is first to endorse the true list, and hands each newcomer a farewell that endorses another", underQuorum(twoFarewells)},
	{"endorse-to-some", "shows its farewell, with all it has heard, to half of the fleet only, and gives no page", underQuorum(endorseToSome)},
	{"drip-pages", "hands over the list of roots just fast enough to be waited for", underQuorum(dripPages)},
	{"alter-pages", "serves pages that are altered, misplaced, cut short or unproved", underQuorum(alterPages)},
	{"flood-pages", "asks for farewells and pages without end, and repeats the pages that it was asked for", underQuorum(floodPages)},
}

// Endorsers lists the attacks on endorsement that Wrap knows.
func Endorsers() []string { return names(endorsers) }

const (
	pageDrip   = 4500 * time.Millisecond // a little less than a source of pages is waited for
	fakePieces = 64                      // one would do to spoil a copy, and each must be hashed
)

func underQuorum(adopt func(*liar)) func(*liar) {
	return func(l *liar) {
		if l.job.Rule == job.Quorum && l.job.Layout.Pieces() > 0 {
			adopt(l)
		}
	}
}

func (l *liar) list(root func(piece int) dataset.Hash) *ledger.RootList {
	roots := make([]dataset.Hash, l.job.Layout.Pieces())
	for i := range roots {
		roots[i] = root(i)
	}
	return ledger.NewRootList(roots)
}

// intercept adds a hook for the messages of one type that honest peers send.
func intercept[M wire.Message](l *liar, f func(from *link, m M) wire.Message) {
	l.onReceive = append(l.onReceive, func(c *link, m wire.Message) wire.Message {
		if m, ok := m.(M); ok && !l.allied.Has(c.peer) {
			return f(c, m)
		}
		return m
	})
}

// onceSure hands f a farewell that endorses the true list, sooner than the core would sign one.
func (l *liar) onceSure(f func(*wire.Farewell)) {
	n, signed := l.job.Layout.Pieces(), false
	if own := ledger.NoteAbout(ledger.FarewellNote, l.cfg.Self); !l.hidden(own) {
		l.notes[own] = note{}
	}
	l.every(protocol.TickEvery, func() {
		if !signed && len(l.truth) == n && l.sure.Count(0, n) == n {
			signed = true
			f(l.notary.SignFarewell(l.list(func(i int) dataset.Hash { return l.truth[i] }).Contents()))
		}
	})
}

// peddle says to some peers that it has an endorsed list, and gives them every farewell that it can get.
// Its own and its allies' go to those peers alone. It returns what adds one to the stock.
func (l *liar) peddle(to func(peer int) bool) (stock func(*wire.Farewell)) {
	farewells := map[int]*wire.Farewell{}
	shown := func(peer int) bool { return to(peer) || l.allied.Has(peer) }
	stock = func(d *wire.Farewell) {
		if d.Peer < l.job.Peers && farewells[d.Peer] == nil {
			farewells[d.Peer] = d
			l.publish(ledger.NoteAbout(ledger.FarewellNote, d.Peer), d, shown)
		}
	}
	l.onReceive = append(l.onReceive, func(_ *link, m wire.Message) wire.Message {
		if d, ok := m.(*wire.Farewell); ok {
			stock(d)
		}
		return m
	})
	l.pose(func(c *link, m *wire.Pulse) { m.Finished, m.Endorsed = true, to(c.peer) })
	drop[*wire.Farewell](l)
	intercept(l, func(c *link, _ *wire.WantFarewells) wire.Message {
		for _, peer := range slices.Sorted(maps.Keys(farewells)) {
			if to(c.peer) {
				l.send(c, farewells[peer])
			}
		}
		return nil
	})
	return stock
}

// endorseForgery needs nothing from the vault, so its list is out before any true one.
func endorseForgery(l *liar) {
	fake := func(piece int) []byte { return slices.Repeat([]byte{'?'}, l.job.Layout.Piece(piece).Size) }
	forged := l.list(func(piece int) dataset.Hash {
		if piece >= fakePieces {
			return l.job.ID
		}
		return l.job.Root(piece, fake(piece))
	})
	l.peddle(everyone)(l.notary.SignFarewell(forged.Contents()))
	intercept(l, func(c *link, m *wire.WantRoots) wire.Message {
		if m.Page < forged.Pages() {
			l.send(c, forged.Page(m.Page))
		}
		return nil
	})
	l.promiseAll(everyone, func(c *link, m *wire.Want) {
		for _, piece := range m.Pieces {
			l.sendPiece(c, piece, fake(piece))
		}
	})
}

// twoFarewells puts its true farewell at the head of every finished peer's log, where it is of no use
// to a newcomer that has the other. The allies pass those on, so that one of them next door is enough.
func twoFarewells(l *liar) {
	own := ledger.NoteAbout(ledger.FarewellNote, l.cfg.Self)
	others := []*wire.Farewell{l.notary.SignFarewell(l.job.ID)}
	sure, newcomers := false, map[int]bool{}
	l.onceSure(func(d *wire.Farewell) {
		sure = true
		l.publish(own, d, func(peer int) bool { return !newcomers[peer] })
	})
	l.every(time.Second, func() {
		for _, c := range l.links {
			for _, d := range others {
				if c.greeted && l.allied.Has(c.peer) {
					l.send(c, d)
				}
			}
		}
	})
	l.onReceive = append(l.onReceive, func(c *link, m wire.Message) wire.Message {
		d, ok := m.(*wire.Farewell)
		if !ok || d.Contents != l.job.ID {
			return m
		}
		if !slices.ContainsFunc(others, func(o *wire.Farewell) bool { return o.Peer == d.Peer }) {
			others = append(others, d)
		}
		return nil
	})
	intercept(l, func(c *link, m *wire.Pulse) wire.Message {
		if sure && m.Held == 0 && !newcomers[c.peer] {
			newcomers[c.peer] = true
			for _, d := range others {
				l.send(c, &wire.Offer{IDs: []wire.NoteID{ledger.NoteAbout(ledger.FarewellNote, d.Peer)}})
			}
		}
		return m
	})
	intercept(l, func(c *link, m *wire.WantNotes) wire.Message {
		for _, d := range others {
			if newcomers[c.peer] && slices.Contains(m.IDs, ledger.NoteAbout(ledger.FarewellNote, d.Peer)) {
				l.send(c, d)
			}
		}
		return m
	})
}

// endorseToSome makes one honest farewell enough for its victims, while no honest peer has enough to serve them the list.
func endorseToSome(l *liar) {
	l.onceSure(l.peddle(func(peer int) bool { return peer%2 == 1 }))
	intercept(l, func(*link, *wire.WantRoots) wire.Message { return nil })
}

func dripPages(l *liar) {
	owed := map[*link][]*wire.Roots{}
	rewrite(l, func(c *link, m *wire.Roots) wire.Message {
		owed[c] = append(owed[c], m)
		return nil
	})
	l.every(pageDrip, func() {
		left := map[*link][]*wire.Roots{}
		for _, c := range l.honestLinks() {
			if len(owed[c]) > 0 {
				l.send(c, owed[c][0])
				left[c] = owed[c][1:]
			}
		}
		owed = left
	})
}

func alterPages(l *liar) {
	rewrite(l, func(_ *link, m *wire.Roots) wire.Message {
		if len(m.Roots) == 0 {
			return m // it has been spoilt already
		}
		page := &wire.Roots{Page: m.Page, Roots: slices.Clone(m.Roots), Proof: m.Proof}
		switch l.rand.IntN(4) {
		case 0:
			page.Roots[l.rand.IntN(len(page.Roots))][0]++
		case 1:
			page.Page ^= 1
		case 2:
			page.Roots = page.Roots[1:]
		default:
			page.Proof = append(slices.Clone(m.Proof), l.job.ID)
		}
		return page
	})
}

// floodPages sends nothing malformed, which would only end the link.
func floodPages(l *liar) {
	pages := ledger.Paging(l.job.Layout.Pieces()).Pages()
	var last *wire.Roots
	var asker *link
	rewrite(l, func(c *link, m *wire.Roots) wire.Message {
		last, asker = m, c
		return m
	})
	l.every(5*protocol.TickEvery, func() {
		for _, c := range l.honestLinks() {
			l.send(c, &wire.WantFarewells{})
			l.send(c, &wire.WantRoots{Page: l.rand.IntN(pages)})
			if c == asker {
				l.send(c, last)
			}
		}
	})
}
