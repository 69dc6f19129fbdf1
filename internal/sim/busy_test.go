package sim

import (
	"testing"

	"mete/internal/job"
	"mete/internal/testsize"
)

// Nobody fails on these nights, so the fleet should read about what it does on a quiet one.
func TestALateFleetReadsNoMore(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	for _, rule := range []job.Rule{job.Crash, job.Quorum} {
		quiet := run(t, named(t, "quiet", 1, rule, 32)).Copies()
		for _, name := range []string{"busy", "slow-start"} {
			t.Run(name+", "+string(rule), func(t *testing.T) {
				t.Parallel()
				within(t, "times a quiet night's reads", run(t, named(t, name, 1, rule, 32)).Copies()/quiet, 1.06)
			})
		}
	}
}
