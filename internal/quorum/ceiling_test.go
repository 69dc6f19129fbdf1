package quorum

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// starve looks for the schedule that makes a peer read most behind the gate for one reader, and returns
// how many pieces that is. A schedule comes down to the pieces that are withheld from the peer: it reads
// them all, rank by rank, if for each j those at its ranks from j on have at most f peers before j.
// Annealing finds a large such set, though perhaps not the largest.
func (r rule) starve(orders [][]int, victim int) int {
	const deepest = 16 // a piece any deeper costs more debtors than it is worth
	var ahead [][]int
	first := 0
	for _, readers := range orders {
		if rank := slices.Index(readers, victim); rank == 0 {
			first++
		} else if rank > 0 && rank <= deepest {
			ahead = append(ahead, readers[:rank])
		}
	}
	var owed [deepest + 1][]int // by rank and peer: the withheld pieces that make it a debtor
	var debtors [deepest + 1]int
	for rank := range owed {
		owed[rank] = make([]int, r.peers)
	}
	excess := 0
	withhold := func(readers []int, by int) {
		for rank := 1; rank <= len(readers); rank++ {
			excess -= max(debtors[rank]-r.faulty, 0)
			for _, peer := range readers[:rank] {
				debtors[rank] += min(owed[rank][peer]+by, 1) - min(owed[rank][peer], 1)
				owed[rank][peer] += by
			}
			excess += max(debtors[rank]-r.faulty, 0)
		}
	}
	price := min(3, 0.2+1.6*math.Sqrt(float64(r.pieces)/float64(r.peers*max(r.faulty, 1)))) // of one debtor too many
	rng, withheld, now, best := rand.New(rand.NewPCG(1, 2)), make([]int, len(ahead)), 0, 0
	for step, steps := 0, 600*len(ahead); step < steps; step++ {
		i, before := rng.IntN(len(ahead)), excess
		by := 1 - 2*withheld[i]
		withhold(ahead[i], by)
		heat := 0.45 - 0.38*float64(step)/float64(steps)
		if gain := float64(by) - price*float64(excess-before); gain >= 0 || rng.Float64() < math.Exp(gain/heat) {
			withheld[i], now = withheld[i]+by, now+by
		} else {
			withhold(ahead[i], -by)
		}
		if excess == 0 {
			best = max(best, now)
		}
	}
	return first + best
}

func (r rule) shares(pieces int) float64 {
	return float64(pieces) * float64(r.peers-r.faulty) / float64(r.pieces)
}

func TestNoScheduleThatIsFoundPassesTheCeiling(t *testing.T) {
	for _, r := range []rule{
		depthRule(8, 3, 256, 1), depthRule(16, 6, 512, 1), depthRule(40, 15, 1280, 1), depthRule(200, 20, 6400, 1),
		depthRule(200, 75, 6400, 1), depthRule(800, 300, 25600, 1), depthRule(800, 300, 64800, 1),
	} {
		found, ceiling := r.starve(r.orders(4), 0), r.Ceiling(1)
		t.Logf("%s: %.1f shares found, under a ceiling of %.1f", r.name, r.shares(found), r.shares(ceiling))
		if found > ceiling {
			t.Errorf("%s: a schedule passes the ceiling", r.name)
		}
		if 2*ceiling > 5*found {
			t.Errorf("%s: the ceiling is too high to be of use, or the search too weak", r.name)
		}
	}
}

// The faulty are picked to hold up one rank, and every piece is then read a quarter deeper than it needs.
func TestNoVictimsThatAreFoundPassTheQuorumsCeiling(t *testing.T) {
	const stretch = 1.25
	for _, r := range []rule{quorumRule(200, 20, 60, 1600, 1e-9), quorumRule(400, 40, 40, 3200, 1e-3), quorumRule(200, 75, 75, 1600, 1e-9),
		teamRule(200, 20, 60, 1600, 1e-9), teamRule(400, 40, 40, 3200, 1e-3), teamRule(60, 20, 20, 12000, 1e-3)} {
		orders := r.orders(5)
		for _, rank := range []int{r.quiet, r.quiet + r.quiet/2} {
			down, reads := r.climb(orders, rank), make([]int, r.peers)
			for _, readers := range orders {
				for _, peer := range readers[:min(int(stretch*float64(r.prefix(readers, down))), len(readers))] {
					reads[peer]++
				}
			}
			found, ceiling := slices.Max(reads), r.Ceiling(stretch)
			t.Logf("%s: %.1f shares found, under a ceiling of %.1f", r.name, r.shares(found), r.shares(ceiling))
			if found > ceiling {
				t.Errorf("%s: a schedule passes the ceiling", r.name)
			}
			for rank, left := range r.unsettled(orders, down) {
				if left > r.Lacking(rank) {
					t.Errorf("%s: %d pieces are lacking at rank %d, where Lacking says %d", r.name, left, rank, r.Lacking(rank))
				}
			}
		}
	}
}

// With no schedule at all, the faulty may be any set.
func TestSmallCeilingsHoldForEveryFaultySet(t *testing.T) {
	for _, pieces := range []int{0, 1, 5, 300} {
		for _, r := range smallRules(pieces) {
			orders, ceiling := r.orders(1), r.Ceiling(1)
			eachSet(r.peers, r.faulty, func(set uint) {
				reads := make([]int, r.peers)
				for _, readers := range orders {
					for _, peer := range readers[:r.prefix(readers, members(set, r.peers))] {
						reads[peer] += int(^set >> peer & 1)
					}
				}
				if slices.Max(reads) > ceiling || ceiling > pieces {
					t.Errorf("%s: with the set %b down they read %v, and the ceiling is %d", r.name, set, reads, ceiling)
				}
			})
		}
	}
}
