package gossip

import (
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/wire"
)

// The ledger's quota is what an honest peer may sign on the worst night, which is hundreds of times
// what it signs on most. Liars that use it all would fill every link, so claims travel at the pace
// of the fleet: a signer that is far ahead of the honest waits, unless this peer starves.
type pace struct {
	allowed int        // claims of one signer, beyond which no more are fetched
	ahead   bitset.Set // the series that have that many
	paced   time.Duration
}

func (g *Gossip) keepPace() {
	if !g.job.Rule.Signed() || g.allowed > 0 && g.now-g.paced < compareEvery {
		return
	}
	k := g.job.Peers
	counts := make([]int, k)
	for peer := range counts {
		counts[peer] = g.View.Ledger.Claims(peer)
	}
	slices.Sort(counts)
	honest := max(counts[k-1-g.job.Liars], g.View.Ledger.Claims(g.View.Self)) // an honest peer has signed as many
	_, starved := g.Links.Starving()
	g.paced, g.allowed = g.now, (2*honest+g.View.Pieces()/k+8)<<min(starved/g.Patience, 16)
	for peer := range k {
		g.holdBack(peer)
	}
}

func (g *Gossip) holdBack(signer int) {
	g.ahead.Put(g.series(wire.NoteID{Kind: wire.ClaimsNote, Peer: signer}), g.View.Ledger.Claims(signer) >= g.allowed)
}
