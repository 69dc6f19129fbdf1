package quorum

import (
	"math"
	"slices"
)

// A Gate knows how likely a piece is to need each rank of its order while the faulty stay silent.
// From that follows what the gate of package budget will cost (cost.go), and the most that it can (ceiling.go).
//
// Nothing here decides whether a piece is read at the gate, so rounding may differ between machines.
type Gate struct {
	peers, faulty, pieces int
	ln                    lnFactorials

	// lnUnsettled is, by rank, ln of the chance that the ranks before it leave a piece unsettled. It never rises.
	lnUnsettled []float64
	// lnAimed is the most that this chance can be, if the faulty were picked with the teams in view.
	lnAimed []float64

	team    int     // its size, or 0
	quiet   int     // readers of a piece when all answer
	readers float64 // mean of those who do answer, when the faulty don't
}

// DepthGate is the gate for pieces that are settled once depth non-faulty
// peers have read them, or all of those if they are fewer.
func DepthGate(peers, faulty, pieces, depth int) *Gate {
	faulty = min(faulty, peers-1)
	sound := peers - faulty
	depth = max(1, min(depth, sound))
	g := newGate(peers, faulty, pieces)
	g.quiet, g.readers = depth, float64(depth)

	// Sum, from the far end, the chances that the reader who settles the
	// piece stands at exactly this rank.
	ln := g.ln
	tail := math.Inf(-1)
	for rank := faulty + depth - 1; rank >= depth; rank-- {
		tail = lnSum(tail, ln.choose(rank, depth-1)+ln.choose(peers-rank-1, sound-depth)-ln.choose(peers, sound))
		g.lnUnsettled[rank] = min(tail, 0)
	}
	clear(g.lnUnsettled[:depth])
	return g
}

// QuorumGate is the gate for pieces that are settled once, for some c, the
// non-faulty among the first c readers number t.Need(c). The faulty include
// t's liars, and are fewer than half of the peers.
func QuorumGate(t *Table, peers, faulty, pieces int) *Gate {
	g := newGate(peers, faulty, pieces)
	g.team, g.quiet = t.Team(), t.Quiet()
	g.readers = g.ln.settle(t, peers, faulty, 0, g.lnUnsettled)
	if g.team > 0 { // the pieces of a team are unlucky together, so the bounds suppose the worst of every team
		g.lnAimed = slices.Repeat([]float64{math.Inf(-1)}, peers)
		g.ln.settle(t, peers, faulty, g.team, g.lnAimed)
	}
	return g
}

// settle fills in lnUnsettled for a piece whose first so many readers are known to be faulty.
// It returns the mean number of readers who answer until the piece is settled.
func (ln lnFactorials) settle(t *Table, peers, faulty, known int, lnUnsettled []float64) (readers float64) {
	defer clear(lnUnsettled[:t.Quiet()])
	peers, faulty, lnUnsettled = peers-known, faulty-known, lnUnsettled[known:]

	// short[n] is the chance that no prefix so far has settled the piece,
	// given that n of the c readers are sound. Unlike the joint chance, which
	// gets as small as 1/C(peers, faulty), it stays within a float's range.
	short := make([]float64, t.liars+2)
	short[0] = 1
	lnUnsettled[0] = 0
	for c := 1; c <= peers; c++ {
		low, high := max(0, c-faulty), min(c, t.Need(known+c)-1, peers-faulty)
		each := 1 / float64(c)
		for n := high; n >= max(low, 1); n-- {
			short[n] = (float64(n)*short[n-1] + float64(c-n)*short[n]) * each
		}
		now := math.Inf(-1)
		if low <= high {
			now = min(ln.weigh(short, low, high, c, peers, faulty), lnUnsettled[c-1])
		}
		readers += float64(t.Need(known+c)) * (math.Exp(lnUnsettled[c-1]) - math.Exp(now))
		if low > high || c == peers {
			break
		}
		lnUnsettled[c] = now
	}
	return readers
}

func newGate(peers, faulty, pieces int) *Gate {
	unsettled := slices.Repeat([]float64{math.Inf(-1)}, peers)
	return &Gate{peers: peers, faulty: faulty, pieces: pieces, ln: newLnFactorials(peers), lnUnsettled: unsettled, lnAimed: unsettled}
}

// teamPart is the most pieces that one team has.
func (g *Gate) teamPart() int {
	teams := g.peers / g.team
	return (g.pieces + teams - 1) / teams
}

// lnFactorials holds ln(n!) by n.
type lnFactorials []float64

func newLnFactorials(upTo int) lnFactorials {
	ln := make(lnFactorials, upTo+1)
	for n := range ln {
		ln[n], _ = math.Lgamma(float64(n + 1))
	}
	return ln
}

func (ln lnFactorials) choose(n, k int) float64 { return ln[n] - ln[k] - ln[n-k] }

// weigh returns ln of the sum, for n from low to high, of weight[n] times the
// chance that exactly n of c readers are sound. No weight exceeds 1.
func (ln lnFactorials) weigh(weight []float64, low, high, c, peers, faulty int) float64 {
	ways := func(n int) float64 { return ln.choose(peers-faulty, n) + ln.choose(faulty, c-n) }
	likeliest := min(max((c+1)*(peers-faulty+1)/(peers+2), low), high)
	peak, sum := ways(likeliest), 0.0
	for n := high; n >= low; n-- {
		term := math.Exp(ways(n) - peak)
		sum += term * weight[n]
		if n < likeliest && term < sum*1e-15 {
			break
		}
	}
	return math.Log(sum) + peak - ln.choose(peers, c)
}

// lnSum is ln(e^a + e^b), for a finite b.
func lnSum(a, b float64) float64 { return max(a, b) + math.Log1p(math.Exp(-math.Abs(a-b))) }
