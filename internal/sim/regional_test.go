package sim

import (
	"flag"
	"runtime"
	"testing"

	"mete/internal/job"
	"mete/internal/testsize"
)

var regionalNights = flag.Uint64("regional-nights", testsize.Pick[uint64](12, 100), "how many nights to draw with copies for regions")

func TestDrawnNightsWithRegionalCopies(t *testing.T) {
	t.Parallel()
	night := func(seed uint64) (c Config) {
		for n := seed * 1000; c.Rule != job.Crash && c.Rule != job.Seal || c.Regions < 2; n++ {
			c = Draw(n, 0)
		}
		c.RegionalCopies = []string{"r0", "r1", "r2", "r3"}[:[]int{1, 4}[seed%2]]
		return c
	}
	Sweep(t.Context(), 1, *regionalNights, night, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%vwith copies for %v", r.Err, c, c.RegionalCopies)
		}
	})
}
