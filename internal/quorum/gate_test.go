package quorum

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/order"
)

// A rule is a gate together with the definition of "settled" that it is for.
type rule struct {
	name string
	*Gate
	need func(c int) int
}

func depthRule(peers, faulty, pieces, depth int) rule {
	name := fmt.Sprintf("depth %d, %d of %d, %d pieces", depth, faulty, peers, pieces)
	return rule{name, DepthGate(peers, faulty, pieces, depth), func(int) int { return min(depth, peers-faulty) }}
}

func quorumRule(peers, liars, faulty, pieces int, risk float64) rule {
	table := NewTable(peers, liars, pieces, risk)
	name := fmt.Sprintf("quorum for %d liars, %d of %d, %d pieces", liars, faulty, peers, pieces)
	return rule{name, QuorumGate(table, peers, faulty, pieces), table.Need}
}

// prefix is how many ranks it takes to settle a piece with the given readers.
func (r rule) prefix(readers []int, down []bool) int {
	sound := 0
	for rank, peer := range readers {
		if !down[peer] {
			sound++
		}
		if sound >= r.need(rank+1) {
			return rank + 1
		}
	}
	panic(r.name + ": a piece never settles")
}

func (r rule) orders(seed byte) [][]int {
	o, all := order.New(dataset.Hash{seed}, r.peers).InTeams(r.team), make([][]int, r.pieces)
	for piece := range all {
		for rank, peer := range o.Readers(piece) {
			all[piece] = append(all[piece], peer)
			if rank+1-r.faulty >= r.need(r.peers) {
				break
			}
		}
	}
	return all
}

// unsettled counts, by rank, the pieces that the ranks before it leave unsettled.
func (r rule) unsettled(orders [][]int, down []bool) []int {
	left := make([]int, r.peers+1)
	for _, readers := range orders {
		left[r.prefix(readers, down)-1]++
	}
	for rank := r.peers - 1; rank >= 0; rank-- {
		left[rank] += left[rank+1]
	}
	return left[:r.peers]
}

func smallRules(pieces int) (rules []rule) {
	for peers := 1; peers <= 9; peers++ {
		for faulty := range peers {
			rules = append(rules, depthRule(peers, faulty, pieces, 1), depthRule(peers, faulty, pieces, 3))
			for liars := 0; liars <= faulty && 2*faulty < peers; liars++ {
				rules = append(rules, quorumRule(peers, liars, faulty, pieces, 1e-9), quorumRule(peers, liars, faulty, pieces, 0.5), teamRule(peers, liars, faulty, pieces, 0.5))
			}
		}
	}
	return rules
}

func members(set uint, peers int) []bool {
	in := make([]bool, peers)
	for peer := range in {
		in[peer] = set>>peer&1 == 1
	}
	return in
}

func TestChancesMatchEnumeration(t *testing.T) {
	for _, r := range append(smallRules(1), quorumRule(17, 7, 8, 1, 0.05), quorumRule(17, 4, 8, 1, 0.3)) {
		readers := order.Shuffle(dataset.Hash{}, "", r.peers)
		left, heard := make([]float64, r.peers), 0.0
		sets := float64(eachSet(r.peers, r.faulty, func(set uint) {
			c := r.prefix(readers, members(set, r.peers))
			heard += float64(r.need(c))
			for rank := range c {
				left[rank]++
			}
		}))
		for rank := range left {
			if got, want := math.Exp(r.lnUnsettled[rank]), left[rank]/sets; !(math.Abs(got-want) < 1e-9) {
				t.Errorf("%s: unsettled before rank %d with chance %g, want %g", r.name, rank, got, want)
			}
		}
		if want := heard / sets; !(math.Abs(r.readers-want) < 1e-9) {
			t.Errorf("%s: %g readers answer, want %g", r.name, r.readers, want)
		}
	}
}

// climb looks for the faulty set that leaves most pieces short of a quorum at
// one rank. It swaps one victim at a time, and keeps what is no worse.
func (r rule) climb(orders [][]int, rank int) []bool {
	seats := make([][]int, r.peers)
	for piece, readers := range orders {
		for _, peer := range readers[:rank] {
			seats[peer] = append(seats[peer], piece)
		}
	}
	// A piece that is nearly short counts for a little, or the hill is flat.
	worth := make([]float64, rank+1)
	for out := range worth {
		worth[out] = math.Pow(0.4, float64(max(0, rank-out-r.need(rank)+1)))
	}
	down, out, score := make([]bool, r.peers), make([]int, r.pieces), 0.0
	flip := func(peer, by int) {
		down[peer] = by > 0
		for _, piece := range seats[peer] {
			score += worth[out[piece]+by] - worth[out[piece]]
			out[piece] += by
		}
	}
	rng := rand.New(rand.NewPCG(1, uint64(rank)))
	peers := rng.Perm(r.peers)
	victims, spared := peers[:r.faulty], peers[r.faulty:]
	for _, peer := range victims {
		flip(peer, 1)
	}
	for range 20 * r.peers {
		v, s, before := &victims[rng.IntN(len(victims))], &spared[rng.IntN(len(spared))], score
		flip(*v, -1)
		flip(*s, 1)
		if score >= before {
			*v, *s = *s, *v
		} else {
			flip(*s, -1)
			flip(*v, 1)
		}
	}
	return down
}

func TestCostsAreBorneOutByRealOrders(t *testing.T) {
	for _, r := range []rule{
		depthRule(200, 60, 12800, 1), depthRule(200, 75, 3300, 3),
		quorumRule(200, 75, 75, 1600, 1e-9), quorumRule(400, 20, 120, 3200, 1e-9),
		teamRule(200, 75, 75, 1600, 1e-9), teamRule(400, 150, 150, 3200, 1e-9),
	} {
		orders := r.orders(3)
		for silent, want := range map[int]Cost{0: r.Quiet(), r.faulty: r.Silent()} {
			down, reads := make([]bool, r.peers), make([]float64, r.peers)
			for peer := range silent {
				down[peer] = true
			}
			for _, readers := range orders {
				for _, peer := range readers[:r.prefix(readers, down)] {
					reads[peer] += float64(r.peers) / float64(r.pieces)
				}
			}
			got := Cost{Worst: slices.Max(reads[silent:])}
			for _, n := range reads[silent:] {
				got.Mean += n / float64(r.peers-silent)
			}
			if math.Abs(got.Mean/want.Mean-1) > 0.02 || math.Abs(got.Worst/want.Worst-1) > 0.08 || got.Worst*float64(r.pieces)/float64(r.peers) > float64(r.Ceiling(1)) {
				t.Errorf("%s, %d silent: read %+v, planned %+v, ceiling %d pieces", r.name, silent, got, want, r.Ceiling(1))
			}
		}
	}
}
