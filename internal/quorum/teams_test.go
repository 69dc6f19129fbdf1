package quorum

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"testing"
)

func teamRule(peers, liars, faulty, pieces int, risk float64) rule {
	table := TeamTable(peers, liars, pieces, risk)
	name := fmt.Sprintf("teams of %d for %d liars, %d of %d, %d pieces", table.Team(), liars, faulty, peers, pieces)
	return rule{name, QuorumGate(table, peers, faulty, pieces), table.Need}
}

// teamRisk adds up, in whole numbers, a chance for each team that it is all liars, and for each piece that any other prefix holds too many.
func teamRisk(table *Table, peers, liars, pieces int) float64 {
	some := exactRisk(peers, liars, table.Need)
	if table.Team() == 0 {
		return some * float64(pieces)
	}
	whole := exactRisk(peers, liars, func(c int) int {
		if c == table.Team() {
			return c
		}
		return liars + 1
	})
	return whole*float64(min(peers/table.Team(), pieces)) + (some-whole)*float64(pieces)
}

func TestTablesWithTeamsKeepTheRisk(t *testing.T) {
	fleets, withTeams := [][2]int{{200, 75}, {800, 300}, {824, 300}, {800, 40}}, 0
	for peers := 1; peers <= 24; peers++ {
		for liars := 0; 2*liars < peers; liars++ {
			fleets = append(fleets, [2]int{peers, liars})
		}
	}
	for _, fleet := range fleets {
		for _, job := range []struct {
			pieces int
			risk   float64
		}{{1, 0.9}, {3, 0.5}, {10, 0.1}, {100, 1e-3}, {62500, 1e-9}, {5, 0}} {
			peers, liars := fleet[0], fleet[1]
			table := TeamTable(peers, liars, job.pieces, job.risk)
			if got := teamRisk(table, peers, liars, job.pieces); got > job.risk {
				t.Errorf("%v, %v: the risk is %g", fleet, job, got)
			}
			if !slices.IsSorted(table.need) || table.Need(peers) > liars+1 || table.Team() > 0 && table.Quiet() != table.Team() {
				t.Errorf("%v, %v: teams of %d, and the thresholds %v", fleet, job, table.Team(), table.need)
			}
			if table.Team() > 0 && NewTable(peers, liars, job.pieces, job.risk).Quiet() > liars {
				t.Errorf("%v, %v: teams bring a risk where there was none", fleet, job)
			}
			withTeams += min(table.Team(), 1)
		}
	}
	if withTeams < 100 {
		t.Errorf("only %d tables have teams", withTeams)
	}
}

func TestTheTableOfTheLargeExampleNeverChanges(t *testing.T) {
	table := TeamTable(800, 300, 62500, 1e-9)
	got := fmt.Sprintf("teams of %d, %.8x", table.Team(), sha256.Sum256(fmt.Append(nil, table.need)))
	if want := "teams of 25, a96912eebb9aa08c"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// Whoever picks the faulty with the teams in view does best by taking whole teams.
func TestNoTeamIsUnluckierThanTheCeilingSupposes(t *testing.T) {
	for _, r := range []rule{teamRule(17, 7, 8, 30, 0.1), teamRule(16, 4, 7, 30, 0.3)} {
		readers := make([]int, r.peers)
		for peer := range readers {
			readers[peer] = peer
		}
		for down := 0; down <= r.team; down++ {
			left, sets := make([]float64, r.peers), 0.0
			eachSet(r.peers, r.faulty, func(set uint) {
				if among(set, r.team) == down {
					sets++
					for rank := range r.prefix(readers, members(set, r.peers)) {
						left[rank]++
					}
				}
			})
			for rank := range left {
				if over := math.Exp(r.lnAimed[rank]) - left[rank]/sets; r.team == 0 || over < -1e-9 || down == r.team && over > 1e-9 {
					t.Errorf("%s: with %d of the team down, the bound at rank %d is off by %g", r.name, down, rank, over)
				}
			}
		}
	}
}
