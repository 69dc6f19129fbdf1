package adversary

import (
	"time"

	"mete/internal/wire"
)

// patientAttacks bear only on a peer that comes minutes after the rest, so no night draws them.
var patientAttacks = []attack{
	{"usury", "serves the truth for a minute, and then keeps asking those who are done", usury},
	{"feign-need", "does so, but every other liar asks for nothing, so that its credit lasts", feignNeed},
}

const (
	lendsFor     = time.Minute
	usurersAsk   = 8 // pieces at once, on each link
	visitsAllAt  = 2 * time.Minute
	placesSpared = 8 // at each victim, so that honest peers take from the liars too
)

func usury(l *liar) { l.giveThenAsk(usurersAsk) }

func feignNeed(l *liar) { l.giveThenAsk(l.seat % 2 * usurersAsk) }

// giveThenAsk sends no false byte. It earns a giver's place, and then takes: as a neighbour, and as a visitor.
func (l *liar) giveThenAsk(atOnce int) {
	type state struct {
		asking      bool
		asked, next int
	}
	finished, states := map[int]bool{}, perLink[state](&l.swarm)
	l.claim(l.part(l.self), l.trueRoot)
	l.answerCalls(letGo) // its partners must not take that for the end of its asking, or of anyone else's
	l.besiege(&l.swarm, squatters-placesSpared, time.Second)
	l.swarm.onOpen = append(l.swarm.onOpen, func(c *Link) {
		if states(c).asking = l.now >= lendsFor; l.now < lendsFor {
			c.offer(true, 0, l.pieces)
		}
	})
	on(&l.swarm, func(c *Link, m *wire.Heartbeat) { finished[c.peer] = m.Finished })
	on(&l.swarm, func(c *Link, _ *wire.Piece) { states(c).asked-- })
	l.each(&l.swarm, time.Second, func(c *Link) {
		switch s := states(c); {
		case l.now < lendsFor:
		case !s.asking: // a new link, so that its offers are forgotten
			c.hangUp()
		case finished[c.peer]:
			c.send(&wire.Want{})
			for ; s.asked < atOnce; s.asked++ {
				s.next = (s.next + 1) % l.pieces
				c.send(&wire.Want{Pieces: []int{s.next}})
			}
		}
	})
	l.keepVisiting(func(peer int) bool { return finished[peer] || l.now > visitsAllAt })
}

// keepVisiting asks some peers for the same slice of pieces, again and again.
func (l *liar) keepVisiting(wanted func(peer int) bool) {
	want := &wire.Want{}
	for i := range min(max(slice/l.job.Layout.PieceSize(), 1), l.pieces) {
		want.Pieces = append(want.Pieces, i)
	}
	owed := perLink[int](&l.visiting)
	l.every(time.Second, func() {
		for _, peer := range l.victims {
			if wanted(peer) {
				l.call(&l.visiting, peer)
			}
		}
	})
	l.each(&l.visiting, TickEvery, func(c *Link) {
		if *owed(c) == 0 {
			*owed(c) = len(want.Pieces)
			c.send(want)
		}
	})
	l.visiting.onMessage = append(l.visiting.onMessage, func(c *Link, _ wire.Message) bool { *owed(c)--; return true })
}
