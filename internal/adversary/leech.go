package adversary

import (
	"mete/internal/bitset"
	"mete/internal/wire"
)

const (
	leechers    = 8  // that call on each peer, beside those that it calls itself
	leechWindow = 16 // pieces asked of one link at a time
)

func leech(l *liar)   { take(l, false) }
func glutton(l *liar) { take(l, true) }

// take keeps the uplinks of honest peers busy: until the liar has asked for every piece, or for ever.
func take(l *liar, again bool) {
	type appetite struct{ asked, next int }
	taken := bitset.New(l.pieces)
	ask := func(c *Link, a *appetite) {
		want := &wire.Want{}
		for n := 0; n < l.pieces && a.asked < leechWindow; n++ {
			if a.next = (a.next + 1) % l.pieces; c.have.Has(a.next) && (again || !taken.Has(a.next)) {
				taken.Add(a.next)
				want.Pieces, a.asked = append(want.Pieces, a.next), a.asked+1
			}
		}
		if len(want.Pieces) > 0 {
			c.send(want)
		}
	}
	appetites := perLink(l, ask)
	l.besiege(leechers)
	l.onGreet = append(l.onGreet, func(c *Link) {
		if l.promisesAll {
			c.have.AddRange(0, l.pieces)
		}
		c.send(&wire.Widen{})
	})
	on(l, func(c *Link, _ *wire.Piece) {
		a := appetites(c)
		if a.asked--; a.asked <= leechWindow/2 {
			ask(c, a)
		}
	})
	on(l, func(c *Link, _ *wire.Lost) { appetites(c).asked-- })
}
