package quorum

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"testing"
)

// exactRisk counts, in whole numbers, the ways to place the liars in an order
// so that some prefix holds need(c) of them.
func exactRisk(peers, liars int, need func(c int) int) float64 {
	safe := make([]big.Int, liars+1)
	safe[0].SetInt64(1)
	for c := 1; c <= peers; c++ {
		for n := liars; n >= 0; n-- {
			if n >= need(c) {
				safe[n].SetInt64(0)
			} else if n > 0 {
				safe[n].Add(&safe[n], &safe[n-1])
			}
		}
	}
	all := new(big.Int).Binomial(int64(peers), int64(liars))
	risk, _ := new(big.Rat).SetFrac(new(big.Int).Sub(all, &safe[liars]), all).Float64()
	return risk
}

// eachSet visits every set of the given size among a few peers, as a bit mask.
func eachSet(peers, size int, visit func(set uint)) (sets int) {
	for set := range uint(1) << peers {
		if bits.OnesCount(set) == size {
			sets++
			visit(set)
		}
	}
	return sets
}

func among(set uint, first int) int { return bits.OnesCount(set & (1<<first - 1)) }

func TestExactRiskMatchesEnumeration(t *testing.T) {
	const peers, liars = 14, 6
	table, fooled := NewTable(peers, liars, 1, 0.1), 0
	sets := eachSet(peers, liars, func(set uint) {
		for c := 1; c <= peers; c++ {
			if among(set, c) >= table.Need(c) {
				fooled++
				return
			}
		}
	})
	if got, want := exactRisk(peers, liars, table.Need), float64(fooled)/float64(sets); got != want || fooled == 0 {
		t.Errorf("got %g, want %g", got, want)
	}
}

func TestTablesKeepTheRisk(t *testing.T) {
	fleets := [][2]int{{200, 75}, {800, 300}, {800, 40}, {1000, 499}}
	for peers := 1; peers <= 24; peers++ {
		for liars := 0; 2*liars < peers; liars++ {
			fleets = append(fleets, [2]int{peers, liars})
		}
	}
	for _, fleet := range fleets {
		for _, job := range []struct {
			pieces int
			risk   float64
		}{{1, 0.9}, {10, 0.1}, {0, 1e-3}, {6400, 1e-9}, {1, 1e-300}, {5, 0}} {
			peers, liars := fleet[0], fleet[1]
			table := NewTable(peers, liars, job.pieces, job.risk)
			if got := exactRisk(peers, liars, table.Need) * float64(max(job.pieces, 1)); got > job.risk {
				t.Errorf("%v, %v: the risk is %g", fleet, job, got)
			}
			for c, before := 1, 1; c <= peers; c, before = c+1, table.Need(c) {
				if need := table.Need(c); need < before || need > liars+1 || (c >= need) != (c >= table.Quiet()) {
					t.Fatalf("%v, %v: Need(%d) is %d after %d, and Quiet is %d", fleet, job, c, need, before, table.Quiet())
				}
			}
		}
	}
}

// teamRisk adds the chance of a team of liars, once for each team, to that of any other prefix, once for each lane.
func teamRisk(peers, liars int, t *Table) float64 {
	if t.Team() == 1 {
		return float64(peers) * exactRisk(peers, liars, t.Need)
	}
	whole := exactRisk(peers, liars, func(c int) int {
		if c == t.Team() {
			return c
		}
		return liars + 1
	})
	return float64(peers/t.Team()) * (whole + float64(t.Team())*(exactRisk(peers, liars, t.Need)-whole))
}

func TestTeamsKeepTheRiskAndNeverCostTheBusiestMore(t *testing.T) {
	fleets := [][2]int{{200, 75}, {800, 300}, {800, 40}, {1000, 499}}
	for peers := 1; peers <= 40; peers++ {
		for liars := 0; 2*liars < peers; liars++ {
			fleets = append(fleets, [2]int{peers, liars})
		}
	}
	for _, fleet := range fleets {
		for _, risk := range []float64{0.9, 0.05, 1e-3, 1e-9, 1e-300} {
			peers, liars := fleet[0], fleet[1]
			table := TeamTable(peers, liars, risk)
			if got := teamRisk(peers, liars, table); got > risk {
				t.Errorf("%v: the risk is %g, not %g", fleet, got, risk)
			}
			if team := table.Team(); team > 1 && (table.Quiet() != team || peers > peers/team*NewTable(peers, liars, peers, risk).Quiet()) {
				t.Errorf("%v, %g: teams of %d, and %d readers on a quiet night", fleet, risk, team, table.Quiet())
			}
		}
	}
	for fleet, want := range map[[2]int]int{{200, 75}: 22, {800, 300}: 25, {800, 80}: 11, {40, 15}: 1} {
		if got := TeamTable(fleet[0], fleet[1], 1e-9).Team(); got != want {
			t.Errorf("%v: teams of %d, want %d", fleet, got, want)
		}
	}
}

func TestTablesWasteLittle(t *testing.T) {
	for _, tc := range []struct{ peers, liars, pieces, quiet int }{
		{200, 75, 1600, 26}, {800, 300, 3200, 29}, {800, 300, 6400, 30}, {800, 40, 6400, 10},
	} {
		const risk = 1e-9
		table := NewTable(tc.peers, tc.liars, tc.pieces, risk)
		if table.Quiet() != tc.quiet {
			t.Errorf("%+v: Quiet is %d", tc, table.Quiet())
		}
		if used := exactRisk(tc.peers, tc.liars, table.Need) * float64(tc.pieces) / risk; used < 0.95 {
			t.Errorf("%+v: only %.2f of the risk is used", tc, used)
		}
		oneShort := func(c int) int { return table.Need(c) - 1 }
		if exactRisk(tc.peers, tc.liars, oneShort)*float64(tc.pieces) <= risk {
			t.Errorf("%+v: quorums one short would do", tc)
		}
	}
}

// A peer with a higher table than the rest would wait for readers who see no need to read.
func TestTablesNeverChange(t *testing.T) {
	text := fmt.Sprint(NewTable(1000, 375, 8000, 1e-9).need, NewTable(200, 75, 1600, 1e-6).need)
	if got, want := fmt.Sprintf("%.8x", sha256.Sum256([]byte(text))), "b4b1a5ee68c39f51"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestFloor(t *testing.T) {
	for _, tc := range []struct {
		peers, liars, silent int
		want                 float64
	}{
		{800, 300, 0, 21},
		{800, 300, 300, 39 * 1.6},
		{800, 0, 0, 1},
		{800, 0, 400, 2},
		{5, 2, 0, 3},
		{1, 0, 0, 1},
	} {
		if got := Floor(tc.peers, tc.liars, tc.silent, 1e-9); math.Abs(got-tc.want) > 1e-9 {
			t.Errorf("%+v: got %g", tc, got)
		}
	}
}

func BenchmarkStartUp(b *testing.B) {
	for _, peers := range []int{1000, 10000} {
		b.Run(fmt.Sprint(peers), func(b *testing.B) {
			faulty, pieces := peers*3/8, peers*8
			for b.Loop() {
				QuorumGate(NewTable(peers, faulty, pieces, 1e-9), peers, faulty, pieces)
			}
		})
	}
}
