package quorum

import (
	"math"
	"sort"
)

// ceilingRisk is the chance that a job's reader orders are such that some schedule can take some
// peer past its ceiling. The bounds below treat pieces as independent, which is not proved of
// the pieces of one stripe. If they fail, the bill is higher than planned; nothing stalls or is corrupted.
const ceilingRisk = 1e-9

// Ceiling is the most pieces that a peer reads at the gate under any schedule. Rank j opens
// when at most f others owe the peer anything from the ranks before j, and the gate
// then lets it read at stretch times as many ranks as are open.
//
// Cut the ranks into runs. When a peer makes its first read in a run, or beyond it, it lacks all
// that it will ever read in that run. So one set of f peers leaves all those pieces unsettled in
// the ranks that had to open, and few pieces are like that, whichever set it is. The first run needs no
// rank to open, so it costs all the peer's places in it. Any cuts give a bound; this looks for the best.
func (g *Gate) Ceiling(stretch float64) int {
	readable := func(open int) int { return min(max(int(stretch*float64(open)), g.quiet), g.peers) }
	last := 1 // no piece needs this rank, or all are readable without it
	for readable(last) < g.peers && !math.IsInf(g.lnAimed[last], -1) {
		last++
	}
	// Each peer has at most one run for each rank.
	runs := math.Log(float64(g.peers) * float64(last) / ceilingRisk)
	enough := g.ln.choose(g.peers, g.faulty) + runs

	beyond := make([]int, last+1) // by rank: the most that is read once it has opened
	least := g.places(readable(last), runs)
	for rank := last - 1; rank >= 1; rank-- {
		beyond[rank] = g.pieces
		for length, end := 1, 0; end < last; length += 1 + length/4 {
			end = min(rank+length, last)
			inRun := float64(readable(end)-readable(rank)) / float64(g.peers-max(rank, g.team)) // the chance that the peer's own rank is
			beyond[rank] = min(beyond[rank], most(g.pieces, g.lnAimed[rank]+math.Log(inRun), enough)+beyond[end])
		}
		least = min(least, g.places(readable(rank), runs)+beyond[rank])
	}
	return min(least, g.pieces)
}

// places is the most pieces that have a given peer among their first so many readers. Each draw of package
// order deals it one piece of each stripe. A later draw counts only where the earlier ones held a repeat.
func (g *Gate) places(ranks int, enough float64) int {
	if g.team > 0 {
		return g.teamPart() + most(g.pieces, math.Log(float64(ranks-g.team)/float64(g.peers-g.team)), enough)
	}
	peers, stripes := float64(g.peers), (g.pieces+g.peers-1)/g.peers
	among := float64(ranks) / peers
	late := 0.0
	if ranks > 1 {
		late = among + math.Expm1(float64(ranks)*math.Log1p(-1/peers))
	}
	return min(ranks*stripes+most(g.pieces, math.Log(late), enough), most(g.pieces, math.Log(among), enough))
}

// Lacking is the most pieces that a peer can lack once a rank has opened.
func (g *Gate) Lacking(rank int) int {
	return most(g.pieces, g.lnAimed[rank], g.ln.choose(g.peers, g.faulty)+math.Log(float64(g.peers)/ceilingRisk))
}

// most is how many of n trials succeed at the most, each with chance e^lnP, but for a chance of e^-enough.
func most(n int, lnP, enough float64) int {
	if math.IsInf(lnP, -1) {
		return 0
	}
	mean := float64(n) * math.Exp(lnP)
	return sort.Search(n, func(x int) bool { return float64(x+1) > mean && surprise(x+1, n, lnP) >= enough })
}

// surprise is the Chernoff-Hoeffding exponent n·KL(x/n ‖ p), for x above n·p.
func surprise(x, n int, lnP float64) float64 {
	share := float64(x) / float64(n)
	s := float64(x) * (math.Log(share) - lnP)
	if x < n {
		s += float64(n-x) * (math.Log1p(-share) - math.Log(-math.Expm1(lnP)))
	}
	return s
}
