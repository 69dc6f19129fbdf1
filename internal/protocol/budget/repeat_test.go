package budget_test

import (
	"testing"

	"mete/internal/job"
	"mete/internal/protocol/budget"
	. "mete/internal/protocol/coretest"
)

func TestRepeatsStayWithinTheCreditAndLeaveRoomUnderMaxReads(t *testing.T) {
	fleet, alone := NewStage(Config(job.Crash, 8, 2, 64)), NewStage(Config(job.Crash, 1, 0, 64))
	credit, all := budget.CreditOf(fleet.Job).Calm, alone.Job.Layout.Chunks()
	for name, c := range map[string]struct {
		stage                 *Stage
		spent, maxReads, want int64
	}{
		"a fresh peer":           {fleet, 0, 0, credit},
		"nearly spent":           {fleet, credit - 2, 0, 2},
		"spent at the gate":      {fleet, credit + 5, 0, 0},
		"a cap above the credit": {fleet, 3, credit, credit - 3},
		"a cap below the credit": {fleet, 0, credit - 1, 0},
		"a cap of just one copy": {alone, 5, all, 0},
		"a cap of a little more": {alone, 5, all + 3, 0},
		"alone, with no cap":     {alone, 5, 0, 0},
	} {
		p := c.stage.NewPeer(0)
		p.Config.Reads, p.Config.MaxReads = c.spent, c.maxReads
		p.Start()
		var repeats int64
		for repeats <= all && p.Budget.Repeat(1) {
			repeats++
		}
		if repeats != c.want || p.Budget.Spent() != c.spent+repeats {
			t.Errorf("%s: %d chunks were repeated, not %d, and %d are spent", name, repeats, c.want, p.Budget.Spent())
		}
	}
}

// One of three members may be down, and the other two must then read everything.
func TestRepeatsKeepToACeilingOfOneCopy(t *testing.T) {
	s := NewStage(Config(job.Crash, 3, 2, 24))
	all := s.Job.Layout.Chunks()
	if ceiling := budget.Ceiling(s.Job); ceiling != all {
		t.Fatalf("the ceiling is %d of %d chunks, so the test shows nothing", ceiling, all)
	}
	for taken := range 3 {
		p := s.NewPeer(0)
		p.Start()
		var spared, repeats int64
		for i := range taken {
			p.Offer(i, True)
			spared += int64(s.Job.Layout.Piece(i).Chunks)
		}
		for repeats <= all && p.Budget.Repeat(1) {
			repeats++
		}
		if repeats != spared {
			t.Errorf("%d chunks were repeated, where other peers have spared this one %d", repeats, spared)
		}
	}
}
