package gossip

import (
	"time"

	"mete/internal/dataset"
)

const (
	farewellDelay = 3 * time.Second  // leaves the links to the stragglers
	farewellGap   = time.Second      // between two of one peer, since everyone checks each
	repeatAfter   = 15 * time.Second // at first
)

// parting is when this peer signs its farewells.
type parting struct {
	earliest time.Duration // when the next may be
	repeat   time.Duration // when the last is to be signed again
	stood    time.Duration // and how long it will have stood by then
}

// part has a farewell signed whenever there is something new to say. A peer that lost its records may have
// signed two under one number, which leaves the fleet with two rolls. So one that is kept waiting signs again.
func (g *Gossip) part() {
	v := g.View
	if !v.Concluded() {
		g.earliest = g.now + farewellDelay
	}
	if g.now < max(g.earliest, farewellDelay) {
		return
	}
	last := v.Farewell(v.Self)
	waiting := last != nil && last.Roll != dataset.Hash{} && !v.Unneeded()
	again := waiting && g.now > g.repeat
	if g.Notary.SayFarewell(again); v.Farewell(v.Self) != last {
		if g.stood = max(g.stood, repeatAfter); again {
			g.stood *= 2
		}
		g.earliest, g.repeat = g.now+farewellGap, g.now+g.stood
	}
}
