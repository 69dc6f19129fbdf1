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

// A region that reads its own copy takes nothing from abroad, so it must read the seal's table too.
func TestRegionalCopiesOfALaterNightNeedNoPatience(t *testing.T) {
	t.Parallel()
	c, _, _ := later{peers: 12, scale: 20}.config(1)
	c.RegionalCopies, c.Declaration.Byzantine, c.Declaration.Liars = []string{"r0", "r1", "r2"}, false, 0
	r := Run(c)
	for peer, o := range r.Peers {
		if r.Err != nil || o.Done == 0 || o.Done > c.Patience {
			t.Fatalf("peer %d was done after %v: %v", peer, o.Done, r.Err)
		}
	}
}
