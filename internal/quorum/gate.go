package quorum

import (
	"math"
	"sort"
)

// gateRisk is the chance that some set of faulty peers can keep a gate shut.
// That would stall a job; it could not corrupt one.
const gateRisk = 1e-9

// A Gate limits a peer's reads by its own progress, with no clock involved.
// Rank j opens once the peer lacks no more pieces than the faulty peers could
// leave unsettled after ranks 0 to j-1, whichever peers they are. If it lacks
// more, then someone alive still has work to do, and waiting is safe.
//
// Gates are private to a peer, so rounding may differ between machines.
type Gate struct {
	peers, faulty, pieces int

	// By rank, both non-increasing:
	lnUnsettled []float64 // ln of the chance that the ranks before it leave a piece unsettled
	open        []int     // the most pieces that a peer may lack and read at it

	quiet   int     // readers of a piece when all answer
	readers float64 // mean of those who do answer, when the faulty don't
}

// Ranks is how many ranks, from 0, are open to a peer that lacks so many
// pieces. It covers a quiet night's ranks however many are lacking.
func (g *Gate) Ranks(lacking int) int {
	lacking = min(lacking, g.pieces)
	return sort.Search(g.peers, func(rank int) bool { return g.open[rank] < lacking })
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
	ln := newLnFactorials(peers)
	tail := math.Inf(-1)
	for rank := faulty + depth - 1; rank >= depth; rank-- {
		tail = lnSum(tail, ln.choose(rank, depth-1)+ln.choose(peers-rank-1, sound-depth)-ln.choose(peers, sound))
		g.lnUnsettled[rank] = min(tail, 0)
	}
	clear(g.lnUnsettled[:depth])
	g.bound(ln)
	return g
}

// QuorumGate is the gate for pieces that are settled once, for some c, the
// non-faulty among the first c readers number t.Need(c). The faulty include
// t's liars, and are fewer than half of the peers.
func QuorumGate(t *Table, peers, faulty, pieces int) *Gate {
	g := newGate(peers, faulty, pieces)
	g.quiet = t.Quiet()
	ln := newLnFactorials(peers)

	// short[n] is the chance that no prefix so far has settled the piece,
	// given that n of the c readers are sound. Unlike the joint chance, which
	// gets as small as 1/C(peers, faulty), it stays within a float's range.
	short := make([]float64, t.liars+2)
	short[0] = 1
	g.lnUnsettled[0] = 0
	for c := 1; c <= peers; c++ {
		low, high := max(0, c-faulty), min(c, t.Need(c)-1, peers-faulty)
		each := 1 / float64(c)
		for n := high; n >= max(low, 1); n-- {
			short[n] = (float64(n)*short[n-1] + float64(c-n)*short[n]) * each
		}
		now := math.Inf(-1)
		if low <= high {
			now = min(ln.weigh(short, low, high, c, peers, faulty), g.lnUnsettled[c-1])
		}
		g.readers += float64(t.Need(c)) * (math.Exp(g.lnUnsettled[c-1]) - math.Exp(now))
		if low > high || c == peers {
			break
		}
		g.lnUnsettled[c] = now
	}
	clear(g.lnUnsettled[:g.quiet])
	g.bound(ln)
	return g
}

func newGate(peers, faulty, pieces int) *Gate {
	g := &Gate{peers: peers, faulty: faulty, pieces: pieces, lnUnsettled: make([]float64, peers), open: make([]int, peers)}
	for rank := range g.lnUnsettled {
		g.lnUnsettled[rank] = math.Inf(-1)
	}
	return g
}

// bound fills in open. For one set of faulty peers, x or more pieces stay
// unsettled with a chance of at most exp(-surprise(x)). A count is ruled out
// when that is small even if summed over every such set and every rank.
func (g *Gate) bound(ln lnFactorials) {
	enough := ln.choose(g.peers, g.faulty) + math.Log(float64(g.peers)/gateRisk)
	most := g.pieces
	for rank, lnP := range g.lnUnsettled {
		if math.IsInf(lnP, -1) {
			break
		}
		mean := float64(g.pieces) * math.Exp(lnP)
		most = sort.Search(most, func(x int) bool {
			return float64(x+1) > mean && surprise(x+1, g.pieces, lnP) >= enough
		})
		g.open[rank] = most
	}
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
