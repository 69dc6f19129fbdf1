package adversary

import (
	"time"

	"mete/internal/bitset"
	"mete/internal/wire"
)

const (
	leechers    = 8  // that call on each peer, beside those that it calls itself
	leechWindow = 16 // pieces asked of one link at a time
)

func leech(l *liar)   { take(l, false) }
func glutton(l *liar) { take(l, true) }

// miser gives just enough not to pass for one that gives nothing.
func miser(l *liar) {
	const takesForEach = 24
	type account struct {
		taken   int
		offered bitset.Set
	}
	accounts := perLink[account](&l.swarm)
	l.swarm.onMessage = append(l.swarm.onMessage, func(c *Link, m wire.Message) bool {
		a := accounts(c)
		if a.offered == nil {
			a.offered = bitset.New(l.pieces)
		}
		if _, ok := m.(*wire.Piece); ok {
			if a.taken++; a.taken%takesForEach == 1 {
				for range 64 {
					if i := l.rand.IntN(l.pieces); !c.have.Has(i) {
						a.offered.Add(i)
						c.offer(true, i, i+1)
						break
					}
				}
			}
		}
		for w, word := range a.offered { // to ask for one of these would give it away
			c.have[w] &^= word
		}
		return false
	})
	take(l, true)
}

// take keeps the uplinks of honest peers busy: until the liar has asked for every piece, or for ever.
func take(l *liar, again bool) {
	type appetite struct{ asked, next int }
	appetites, taken := perLink[appetite](&l.swarm), bitset.New(l.pieces)
	ask := func(c *Link) {
		a, want := appetites(c), &wire.Want{}
		for n := 0; n < l.pieces && a.asked < leechWindow; n++ {
			a.next = (a.next + 1) % l.pieces
			if (c.have.Has(a.next) || l.promisesAll) && (again || !taken.Has(a.next)) {
				taken.Add(a.next)
				want.Pieces, a.asked = append(want.Pieces, a.next), a.asked+1
			}
		}
		if len(want.Pieces) > 0 {
			c.send(want)
		}
	}
	l.besiege(&l.swarm, leechers, time.Second)
	l.swarm.onOpen = append(l.swarm.onOpen, func(c *Link) { c.send(&wire.Widen{}) })
	l.each(&l.swarm, TickEvery, ask)
	answered := func(c *Link) {
		if appetites(c).asked--; appetites(c).asked <= leechWindow/2 {
			ask(c)
		}
	}
	on(&l.swarm, func(c *Link, _ *wire.Piece) { answered(c) })
	on(&l.swarm, func(c *Link, _ *wire.Recipe) { answered(c) })
	on(&l.swarm, func(c *Link, _ *wire.Lost) { appetites(c).asked-- })
}
