package quorum

import "math"

// A Cost is what one non-faulty peer reads from the vault, in units of n/k:
// the dataset's size over the fleet's. It assumes that hints are right, and
// leaves out spot checks.
type Cost struct {
	Mean  float64 // exact
	Worst float64 // an estimate of what the unluckiest peer typically reads
}

// Quiet is the cost of the gate's rule on a night when everyone answers.
func (g *Gate) Quiet() Cost {
	return g.cost(float64(g.quiet), g.peers, func(rank int) float64 {
		if rank < g.quiet {
			return 1
		}
		return 0
	})
}

// Silent is the cost of the gate's rule when all the faulty stay silent, and
// were not picked with the reader orders in view.
func (g *Gate) Silent() Cost {
	sound := g.peers - g.faulty
	return g.cost(g.readers*float64(g.peers)/float64(sound), sound, func(rank int) float64 {
		return math.Exp(g.lnUnsettled[rank])
	})
}

// cost adds to a mean the luck of the unluckiest of so many readers. Each draw
// of package order deals a peer one piece per stripe, which it reads unless the
// piece is no longer wanted at that rank or was dealt to it before. Those are
// taken as independent coin flips, whose sum is near normal. A team's pieces come before the draws, and take no luck.
func (g *Gate) cost(mean float64, readers int, wanted func(rank int) float64) Cost {
	if g.pieces == 0 {
		return Cost{}
	}
	peers := float64(g.peers)
	stripes, partial := float64(g.pieces/g.peers), float64(g.pieces%g.peers)/peers
	variance := 0.0
	for fresh := 1 - float64(g.team)/peers; ; fresh *= 1 - 1/peers {
		rank := int(math.Round(peers * (1 - fresh)))
		if rank >= g.peers || wanted(rank) < 1e-9 {
			break
		}
		p := fresh * wanted(rank)
		variance += stripes*p*(1-p) + partial*p*(1-partial*p)
	}
	// Blom's approximation of the mean of the largest of n normal values.
	luck := math.Sqrt2 * math.Erfinv(2*(float64(readers)-0.375)/(float64(readers)+0.25)-1)
	perPeer := float64(g.pieces) / peers
	worst := mean*perPeer + luck*math.Sqrt(variance)
	if g.team > 0 { // members also read what those who are left over do not
		worst += float64(g.teamPart()) - float64(g.team)*perPeer
	}
	worst = math.Ceil(worst - 1e-6)
	return Cost{Mean: mean, Worst: min(worst/perPeer, peers)}
}

// Floor is the least mean cost, in n/k, of any protocol that has no trusted
// hash and keeps to the risk, on a night when so many peers stay silent. If all
// who read a chunk lie, nobody else can tell; and the silent may be honest and
// slow, so that all the liars are among those who answer.
func Floor(peers, liars, silent int, risk float64) float64 {
	answering := peers - silent
	readers, allLie := 0, 1.0
	for readers < answering && (readers == 0 || allLie > risk) {
		allLie *= float64(liars-readers) / float64(answering-readers)
		readers++
	}
	return float64(readers) * float64(peers) / float64(answering)
}
