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

// A quorum that is one vote short waits for a stall, long after the last read. That came of readers who counted on
// a convict's vote that others lacked, and of readers whose neighbours had all read the piece before them.
func TestNoQuorumIsLeftShortAmongForgers(t *testing.T) {
	t.Parallel()
	night, err := Named("forgers", job.Quorum, 24)
	must(err)
	for seed := range uint64(3) {
		c := night(seed + 1)
		c.VaultRate /= 4
		r := Run(c)
		if err := allDone(r); err != nil {
			t.Fatal(err)
		} else if r.OverFloor() > 1.75 {
			t.Errorf("seed %d took %.2f floors", c.Seed, r.OverFloor())
		}
	}
}
