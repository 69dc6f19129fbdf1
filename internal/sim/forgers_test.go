package sim

import (
	"runtime"
	"slices"
	"testing"

	"mete/internal/job"
	"mete/internal/testsize"
)

func TestExactReadsCutTheBillAmongForgers(t *testing.T) {
	t.Parallel()
	night, err := Named("forgers", job.Quorum, 24)
	must(err)
	bill := func(exact bool) float64 {
		c := night(1)
		c.Declaration.ExactReads, c.VaultRate = exact, c.VaultRate/4
		r := Run(c)
		if err := allDone(r); err != nil {
			t.Fatal(err)
		}
		return r.Copies()
	}
	if with, without := bill(true), bill(false); with > 0.75*without {
		t.Errorf("the fleet read %.1f copies with --exact-reads, and %.1f without", with, without)
	}
}

func TestDrawnNightsWithExactReads(t *testing.T) {
	t.Parallel()
	nights, struck := testsize.Pick[uint64](12, 100), uint64(0)
	Sweep(t.Context(), 1, nights, func(seed uint64) Config { return DrawExactReads(seed, 0) }, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%v", r.Err, c)
		}
		if slices.ContainsFunc(r.Peers, func(o Outcome) bool { return o.Struck }) {
			struck++
		}
	})
	if struck < nights/3 {
		t.Errorf("only %d of %d nights had a strike", struck, nights)
	}
}
