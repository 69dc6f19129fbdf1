package explore

import (
	"fmt"
	"slices"
	"testing"

	"mete/internal/adversary"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	. "mete/internal/protocol/coretest"
	"mete/internal/wire"
)

// The smallest fleet whose teams take a risk has too many states for the other searches: seven peers, of
// which three lie, in two teams of three. But votes and convictions only accumulate, so a schedule matters
// in just two ways. The worst view for safety has false claims and no true ones. The state to judge for
// finishing is the one in which the honest have told each other everything. Both can be listed in full.
const (
	teamPeers, teamLiars, teamPieces = 7, 3, 7
	teamRisk                         = 0.25
)

// teamStages returns a stage for each way that the tails can go.
func teamStages(t *testing.T) (stages []*Stage) {
	c := Config(job.Quorum, teamPeers, teamLiars, teamPieces)
	c.Declaration.Risk = teamRisk
	stage, shapes := NewStage(c), map[string]bool{}
	if team := stage.Job.QuorumTable().Team(); team != 3 {
		t.Fatalf("the teams are of %d", team)
	}
	for name := range byte(100) {
		s := stage.Renamed(dataset.Hash{name})
		lanes := s.Job.Orders().Lanes
		var overlaps []int // of each lane's first four readers with those of the others
		for piece := range 6 {
			overlaps = append(overlaps, lanes.Rank(lanes.Of(0), lanes.Reader(lanes.Of(piece), 3)))
		}
		if shape := fmt.Sprint(slices.Sorted(slices.Values(overlaps))); !shapes[shape] {
			shapes[shape], stages = true, append(stages, s)
		}
	}
	return stages
}

// subsets returns every subset of some peers.
func subsets(of []int) [][]int {
	if len(of) == 0 {
		return [][]int{nil}
	}
	rest := subsets(of[1:])
	for _, set := range rest {
		rest = append(rest, append([]int{of[0]}, set...))
	}
	return rest
}

func setsOfLiars() [][]int {
	return slices.DeleteFunc(subsets([]int{0, 1, 2, 3, 4, 5, 6}), func(set []int) bool { return len(set) != teamLiars })
}

// forges reports whether the ledger settles a forgery in any view: of who has signed it, and who is convicted.
func forges(j *job.Job, liars []int) bool {
	orders := j.Orders()
	for piece := range teamPieces {
		for _, signers := range subsets(liars) {
			for _, convicts := range subsets(liars) {
				l := ledger.New(j, orders)
				for _, peer := range signers {
					l.Add(&wire.Claims{Signer: peer, Claims: []wire.Claim{{Piece: piece}}})
				}
				for _, peer := range convicts {
					l.Convict(&wire.Evidence{Offence: wire.Perjury, Lie: wire.Testimony{Witness: peer}})
				}
				if _, settled := l.Settled(piece); settled {
					return true
				}
			}
		}
	}
	return false
}

// The seating is uniform, so the chance of a forgery is the part of all sets of liars that can have one.
func TestTeamsAreFooledOnlyWithinTheRisk(t *testing.T) {
	t.Parallel()
	for _, s := range teamStages(t) {
		fooled, sets := 0, setsOfLiars()
		for _, liars := range sets {
			can := adversary.CanForge(s.Job, liars)
			if forges(s.Job, liars) != can {
				t.Fatalf("the liars %v settle a forgery: %t, but by the table: %t", liars, !can, can)
			}
			if can {
				fooled++
			}
		}
		if fooled == 0 || float64(fooled) > teamRisk*float64(len(sets)) {
			t.Errorf("%d of %d sets of liars can settle a forgery", fooled, len(sets))
		}
	}
}

// Two pieces are at stake, of one team or of two, and any of the liars vote for a forgery of each.
func TestTeamsNeverComeToAStandstill(t *testing.T) {
	if t.Parallel(); raceDetector {
		t.Skip("it would take long, and a search has one goroutine")
	}
	nights := 0
	stages := teamStages(t)
	for _, s := range stages[:min(max(*castings, 1), len(stages))] {
		for _, liars := range setsOfLiars() {
			if adversary.CanForge(s.Job, liars) {
				continue
			}
			for other := 1; other < 6; other++ {
				for _, first := range subsets(liars) {
					for _, second := range subsets(liars) {
						if nights++; !teamsFinish(s, liars, map[int][]int{0: first, other: second}) {
							t.Fatalf("a standstill: of the liars %v, %v forge piece 0, and %v piece %d", liars, first, second, other)
						}
					}
				}
			}
		}
	}
	t.Logf("%d nights", nights)
}

// teamsFinish has the honest read what the gate allows, and tell each other, until nothing changes.
func teamsFinish(s *Stage, liars []int, forgers map[int][]int) bool {
	var honest []*Peer
	for self := range teamPeers {
		if slices.Contains(liars, self) {
			continue
		}
		p := s.NewPeer(self)
		p.Config.Reads = 1000 // no credit
		for i := range p.Disk {
			if _, atStake := forgers[i]; !atStake {
				p.Disk[i] = Slot{Version: True, Saved: true}
			}
		}
		p.Start().Tick(0)
		for i := range p.Disk {
			for _, liar := range forgers[i] {
				p.Vouch(liar, i, Forged)
			}
		}
		honest = append(honest, p)
	}
	for moved := true; moved; {
		moved = false
		for _, p := range honest {
			for _, i := range slices.Collect(p.State.Unfinished()) {
				p.Budget.Review()
				moved = p.Read(i) || p.Expose(i) || moved
				for _, host := range honest {
					if host != p && host.State.Good().Has(i) {
						moved = p.Vouch(host.State.Self, i, True) || p.Offer(i, True) || moved
					}
				}
			}
		}
	}
	return !slices.ContainsFunc(honest, func(p *Peer) bool { return !p.State.Complete() })
}
