package adversary

import (
	"time"

	"mete/internal/wire"
)

const (
	lullers   = 3                       // that call on each peer
	lullDelay = 2500 * time.Millisecond // a little less than makes a link unreliable
	lullAhead = 8                       // pieces that a peer may choose from
)

// lull makes every piece seem to be on its way, so that a peer need not read
// it. A thin neighbour is asked only for what it calls fresh. So the liars
// choose what they drip, and give all peers the same, which leaves none to trade.
func lull(l *liar) {
	type request struct {
		piece int
		due   time.Duration
	}
	type debt struct {
		owed    []request
		fresh   int  // pieces below this have been called fresh
		trusted bool // a caller must deliver once before its offers count
	}
	debts := perLink[debt](&l.swarm)
	firstPage, _ := l.job.Pages()
	l.besiege(&l.swarm, lullers, TickEvery)
	l.claim(l.part(l.self), l.trueRoot) // so that nobody reads in its place
	l.promisesAll = true
	l.onPulse = append(l.onPulse, func(_ *Link, m *wire.Heartbeat) { m.Thin = true })
	l.swarm.onOpen = append(l.swarm.onOpen, func(c *Link) {
		c.offer(false, 0, l.pieces)
		c.offer(true, firstPage, l.pieces) // without the seal's table, no piece is asked for
	})
	on(&l.swarm, func(c *Link, m *wire.Want) {
		d := debts(c)
		for _, piece := range m.Pieces {
			if !d.trusted || piece >= firstPage {
				c.serve(piece)
			} else {
				d.owed = append(d.owed, request{piece, l.now + lullDelay})
			}
			d.trusted = true
		}
	})
	l.each(&l.swarm, TickEvery, func(c *Link) {
		d := debts(c)
		for ; len(d.owed) > 0 && d.owed[0].due <= l.now; d.owed = d.owed[1:] {
			c.serve(d.owed[0].piece)
		}
		// One link to each peer drips. The others only promise.
		if feeder := l.feeders[c.peer]; feeder == nil || feeder.closed {
			l.feeders[c.peer] = c
		} else if feeder != c && d.trusted {
			return
		}
		if ahead := min(c.held+len(d.owed)+lullAhead, firstPage); ahead > d.fresh {
			c.offer(true, d.fresh, ahead)
			d.fresh = ahead
		}
	})
}
