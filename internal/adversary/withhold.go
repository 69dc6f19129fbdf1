package adversary

import (
	"time"

	"mete/internal/wire"
)

// drip is a little less than the time after which a link with nothing coming is given up on.
const drip = 2500 * time.Millisecond

// promise has a liar sign its part, so that nobody reads in its place, and offer everything
// to neighbours and visitors. It returns what each of them has asked for, and is still owed.
func (l *liar) promise() (owed func(*Link) *[]int) {
	l.claim(l.part(l.self), l.trueRoot)
	l.promisesAll = true
	l.offered.AddRange(0, l.pieces)
	l.each(&l.swarm, time.Second, func(c *Link) { c.offer(true, 0, l.pieces) })
	l.host(l.truly, false)
	neighbours, visitors := perLink[[]int](&l.swarm), perLink[[]int](&l.hosting)
	owed = func(c *Link) *[]int {
		if c.desk == &l.swarm {
			return neighbours(c)
		}
		return visitors(c)
	}
	for _, d := range []*desk{&l.swarm, &l.hosting} {
		on(d, func(c *Link, m *wire.Want) { *owed(c) = append(*owed(c), m.Pieces...) })
	}
	return owed
}

func withhold(l *liar) { l.promise() }

func trickle(l *liar) {
	owed := l.promise()
	// A long round trip makes the victim ask for more at a time.
	l.onPulse = append(l.onPulse, func(_ *Link, m *wire.Heartbeat) { m.Gap, m.LeastGap = m.Gap+3e6, m.LeastGap+1e6 })
	for _, d := range []*desk{&l.swarm, &l.hosting} {
		l.each(d, drip, func(c *Link) {
			if pieces := owed(c); len(*pieces) > 0 {
				c.serve((*pieces)[0])
				*pieces = (*pieces)[1:]
			}
		})
	}
}

// tease keeps every request young, and itself in good standing by giving one piece.
func tease(l *liar) {
	owed := l.promise()
	for _, d := range []*desk{&l.swarm, &l.hosting} {
		paid := perLink[bool](d)
		l.each(d, drip, func(c *Link) {
			for _, piece := range *owed(c) {
				if !*paid(c) {
					*paid(c) = true
					c.serve(piece)
				} else if c.send(&wire.Lost{Piece: piece}); d == &l.swarm {
					c.offer(false, piece, piece+1)
				}
			}
			*owed(c) = nil
		})
	}
}

// surround has all the liars call on one peer, and give it nothing but promises.
func surround(l *liar) {
	l.promise()
	l.every(time.Second, func() { l.call(&l.swarm, l.victims[0]) })
}

// dropRelay offers every peer's notes before they exist, which gets it asked first, and hands none over.
func dropRelay(l *liar) {
	l.besiege(&l.swarm, 4, time.Second)
	for _, peer := range l.victims {
		hidden := func(int) wire.Message { return nil }
		l.publish(farewellOf(peer), hidden)
		if l.job.Rule.Signed() {
			l.publish(wire.NoteID{Kind: wire.ClaimsNote, Peer: peer, Seq: mostBatches}, hidden)
			l.publish(wire.NoteID{Kind: wire.EvidenceNote, Peer: peer}, hidden)
		}
	}
}
