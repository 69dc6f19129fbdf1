package quorum

import "math"

// A Gate knows how likely a piece is to need each rank of its order while the faulty stay silent.
// From that follows what the gate of package budget will cost (cost.go), and the most that it can (ceiling.go).
//
// Nothing here decides whether a piece is read at the gate, so rounding may differ between machines.
type Gate struct {
	peers, faulty, pieces int
	ln                    lnFactorials

	// lnUnsettled is, by rank, ln of the chance that the ranks before it leave a piece unsettled. It never rises.
	lnUnsettled []float64
	// lnWorst is the same with as many of the faulty in the piece's team as it holds. A schedule can put
	// them there for all the team's lanes at once, so only what follows the team is left to each lane's luck.
	lnWorst []float64

	lanes   int // among which the pieces are dealt; 0 if each has its own order
	team    int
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
	g.lnWorst = g.lnUnsettled
	return g
}

// QuorumGate is the gate for pieces that are settled once, for some c, the
// non-faulty among the first c readers number t.Need(c). The faulty include
// t's liars, and are fewer than half of the peers.
func QuorumGate(t *Table, peers, faulty, pieces int) *Gate {
	g := newGate(peers, faulty, pieces)
	g.quiet, g.team, g.lanes = t.quiet, t.team, t.lanes
	g.readers = g.follow(t.need, t.liars)
	clear(g.lnUnsettled[:g.quiet])
	if g.lnWorst = g.lnUnsettled; t.team > 1 {
		lost := min(t.team, faulty)
		tail := newGate(peers-lost, faulty-lost, pieces)
		tail.follow(t.need[lost:], t.liars)
		g.lnWorst = append(make([]float64, lost), tail.lnUnsettled...)
	}
	return g
}

// follow fills in lnUnsettled, and returns the mean number of readers that answer.
func (g *Gate) follow(need []int, liars int) (readers float64) {
	peers, faulty, ln := g.peers, g.faulty, g.ln

	// short[n] is the chance that no prefix so far has settled the piece,
	// given that n of the c readers are sound. Unlike the joint chance, which
	// gets as small as 1/C(peers, faulty), it stays within a float's range.
	short := make([]float64, liars+2)
	short[0] = 1
	g.lnUnsettled[0] = 0
	for c := 1; c <= peers; c++ {
		low, high := max(0, c-faulty), min(c, need[c]-1, peers-faulty)
		each := 1 / float64(c)
		for n := high; n >= max(low, 1); n-- {
			short[n] = (float64(n)*short[n-1] + float64(c-n)*short[n]) * each
		}
		now := math.Inf(-1)
		if low <= high {
			now = min(ln.weigh(short, low, high, c, peers, faulty), g.lnUnsettled[c-1])
		}
		readers += float64(need[c]) * (math.Exp(g.lnUnsettled[c-1]) - math.Exp(now))
		if low > high || c == peers {
			break
		}
		g.lnUnsettled[c] = now
	}
	return readers
}

func newGate(peers, faulty, pieces int) *Gate {
	g := &Gate{peers: peers, faulty: faulty, pieces: pieces, ln: newLnFactorials(peers), lnUnsettled: make([]float64, peers)}
	for rank := range g.lnUnsettled {
		g.lnUnsettled[rank] = math.Inf(-1)
	}
	return g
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
