package adversary

// squatters is how many liars call on each peer: just as many as it keeps links from.
// Any more would displace each other, and not the honest callers.
const squatters = 32

// squat fills every peer's inbound places with links that give nothing. A liar that
// makes way for an honest caller is back before that one can prove its worth.
func squat(l *liar) {
	l.besiege(&l.swarm, squatters, TickEvery)
	l.swarm.onDown = append(l.swarm.onDown, func(c *Link) {
		if c.dialed && l.now > c.born { // one that is turned away at once waits for a tick
			l.call(&l.swarm, c.peer)
		}
	})
}
