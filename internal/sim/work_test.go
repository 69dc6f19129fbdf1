package sim

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/testsize"
)

// The slices are small, so that this job needs many, as one of 40 GB does. The checkers judge each step.
func TestJunkClaimsDoNotMakeAnyStepLong(t *testing.T) {
	t.Parallel()
	const peers, liars, pieces = 16, 6, 1500
	for name, rule := range map[string]job.Rule{"checksum": job.Checksum, "quorum": job.Quorum} {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); testsize.Race && rule == job.Quorum {
				t.Skip("it has one goroutine, and would take half a minute")
			}
			c := Quiet(1, rule, peers, pieces)
			c.PieceChunks, c.Slice, c.Brief, c.LinkRate = 1, 500, true, 200_000
			c.Liars, c.Attacks = first(liars), []string{"bury", "bloat"}
			c.Faults = []Fault{{Kind: Outage, At: time.Second, For: 45 * time.Second}} // all starve, and ask their gates
			r := run(t, c)
			var busiest int64
			for _, o := range r.Peers {
				busiest = max(busiest, o.Busiest)
			}
			t.Logf("the busiest tick took %d looks, and the night %v", busiest, r.Time)
		})
	}
}
