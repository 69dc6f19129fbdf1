package adversary

import (
	"time"

	"mete/internal/bitset"
	"mete/internal/wire"
)

// These attack the backstop from the visitor's side.

const (
	visitors = 16       // that call on each peer
	slice    = 32 << 10 // the most bytes that a host lets one Want ask for
)

// pollAll is the poll that costs a host most.
func (l *liar) pollAll() *wire.Poll {
	all := bitset.New(l.pieces)
	all.AddRange(0, l.pieces)
	return &wire.Poll{Job: l.job.FleetID(), Start: l.rand.IntN(l.pieces), Missing: all, Unsure: all}
}

// hog never ends a visit: it asks for the same pieces as fast as they come.
func hog(l *liar) {
	type greed struct {
		want *wire.Want
		owed int // answers
	}
	greeds := perLink[greed](&l.visiting)
	l.besiege(&l.visiting, visitors, time.Second)
	l.each(&l.visiting, time.Second, func(c *Link) {
		if g := greeds(c); g.owed == 0 {
			g.owed = 1
			c.send(l.pollAll())
		}
	})
	l.visiting.onMessage = append(l.visiting.onMessage, func(c *Link, message wire.Message) bool {
		g := greeds(c)
		if m, ok := message.(*wire.Answer); ok && len(m.Holdings) > 0 {
			g.want = &wire.Want{}
			for _, h := range m.Holdings[:min(len(m.Holdings), max(slice/l.job.Layout.PieceSize(), 1))] {
				g.want.Pieces = append(g.want.Pieces, h.Piece)
			}
		}
		if g.owed--; g.owed == 0 && g.want != nil {
			g.owed = len(g.want.Pieces)
			c.send(g.want)
		}
		return true
	})
}

// pester polls again as soon as it is answered, since an answer is many times the size of a poll.
// It also complains of pieces, each of which the host reads back.
func pester(l *liar) {
	waiting := perLink[bool](&l.visiting)
	l.besiege(&l.visiting, visitors, time.Second)
	l.each(&l.visiting, TickEvery, func(c *Link) {
		if !*waiting(c) {
			*waiting(c) = true
			c.send(&wire.Bad{Piece: l.rand.IntN(l.pieces)})
			c.send(l.pollAll())
		}
	})
	on(&l.visiting, func(c *Link, _ *wire.Answer) { *waiting(c) = false })
}
