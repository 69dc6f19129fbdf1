package sim

import (
	"testing"
	"time"

	"mete/internal/job"
)

func TestPeersThatResumeUnderAnOldSeedFinishWithinTheCeiling(t *testing.T) {
	night := func(seed uint64, late int, attack string) Config {
		c := Quiet(seed, job.Quorum, 60, 60)
		c.Declaration.Beta, c.Declaration.Liars, c.Declaration.Risk, c.Brief = 0.4, 0.4, 1e-6, true
		c.ResumedLate = first(60)[60-late:]
		c.Faults = []Fault{{Kind: Kill, For: time.Minute, Peers: c.ResumedLate}}
		c.Liars, c.Attacks = first(24), []string{attack}
		return c
	}
	for name, c := range map[string]Config{
		"one, among forgers":     night(1, 1, "forge-all"),
		"half, among colluders":  night(2, 18, "collude"),
		"all, among forgers":     night(3, 36, "forge-all"),
		"all, among withholders": night(4, 36, "silent"),
		"all, among dissenters":  night(5, 36, "dissent"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := Run(c)
			if err := allDone(r); err != nil || !r.Job.RestsOnOrders() {
				t.Fatalf("%v\n%v", err, c)
			}
			t.Logf("%v, %.1f shares", r.Time, r.WorstShares())
		})
	}
}
