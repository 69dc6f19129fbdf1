package adversary

import "time"

const (
	backstopPeriod = 10 * time.Second
	rationEvery    = 25 * time.Second // the backstop reads after three lean periods in a row
	rationPart     = 4                // of a peer's best period: twice what counts as lean, as a ration may straddle two
)

// ration keeps the backstop from ever reading. The liars sign their part, and
// let it out in bursts that are just large and frequent enough to pass for progress.
func ration(l *liar) {
	unsent, best, served := l.part(l.self), 0, time.Duration(0)
	l.claim(unsent, l.trueRoot)
	l.besiege(&l.swarm, 2, time.Second)
	before := perLink[int](&l.swarm)
	l.each(&l.swarm, backstopPeriod, func(c *Link) {
		if *before(c) > 0 {
			best = max(best, c.held-*before(c))
		}
		*before(c) = c.held
	})
	l.every(TickEvery, func() {
		if l.now < served {
			return
		}
		served += rationEvery
		// From the end, where the pages of a seal are.
		for range min(best/rationPart/l.allies+1, len(unsent)) {
			piece := unsent[len(unsent)-1]
			unsent = unsent[:len(unsent)-1]
			l.offered.Add(piece)
			for _, c := range l.swarm.links {
				if c.open {
					c.offer(true, piece, piece+1)
				}
			}
		}
	})
}
