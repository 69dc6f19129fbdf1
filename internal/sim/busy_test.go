package sim

import (
	"fmt"
	"testing"

	"mete/internal/job"
)

// Nobody fails on these nights, so the fleet should read about what it does on a quiet one.
func TestALateFleetReadsNoMore(t *testing.T) {
	if raceDetector {
		t.Skip("it would take long, and a night has one goroutine")
	}
	t.Parallel()
	for _, rule := range []job.Rule{job.Crash, job.Quorum} {
		quiet := run(t, named(t, "quiet", 1, rule, 32)).Copies()
		for _, name := range []string{"busier", "slow-start"} {
			t.Run(name+", "+string(rule), func(t *testing.T) {
				t.Parallel()
				within(t, "times a quiet night's reads", run(t, named(t, name, 1, rule, 32)).Copies()/quiet, 1.06)
			})
		}
	}
}

// An idle peer waits for the slowest of each quorum. It used to spend all its credit meanwhile.
func TestAnIdlePeerAmongBusyOnesKeepsSomeCredit(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("the fleet is large")
	}
	t.Parallel()
	quiet, uneven := run(t, named(t, "quiet", 1, job.Quorum, 64)), run(t, named(t, "busy-unevenly", 1, job.Quorum, 64))
	within(t, "times a quiet night's reads", uneven.WorstShares()/quiet.WorstShares(), 2.2)
}

func TestSickDisksHardlySlowTheSound(t *testing.T) {
	t.Parallel()
	r := run(t, named(t, "dying-disks", 1, job.Crash, 30))
	within(t, "floors", r.OverFloor(), 1.2)
	within(t, "shares", r.WorstShares(), 1)
}

// Without the door's pace, a starved peer did nothing on these nights but turn away liars that called again at once.
func TestCallersCannotUseUpAStarvedProcessor(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("the nights are long")
	}
	for _, seed := range []uint64{302861, 348799, 358536, 371427} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, Draw(seed, 0))
		})
	}
}
