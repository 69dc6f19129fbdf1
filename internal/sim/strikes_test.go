package sim

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/testsize"
)

// amongForgers is a night on which all the declared liars run the honest core, and read the same few forged chunks.
func amongForgers(seed uint64, peers int, risk float64) Config {
	c := standard(seed, job.Quorum, peers)
	c.Declaration.Risk = risk
	c.Liars = slices.Sorted(slices.Values(rand.New(stream(seed, "faulty")).Perm(peers)[:int(c.Declaration.Beta*float64(peers))]))
	c.Stale = Stale{Peers: c.Liars, Until: time.Hour, OneIn: c.Files[0].Size/int64(c.ChunkSize)/8 + 1}
	return c
}

// drawSmallQuorums leads from a seed to a night whose quorums are smaller than its liars, as in a large fleet. Some of those
// may be misled peers. The risk is high, so they often come within one place of a quorum. Nights on which they hold one are passed over.
func drawSmallQuorums(seed uint64) Config {
	for {
		d := dice{rand.New(stream(seed, "small quorums"))}
		c := oneOf(d, Draw, DrawMisled)(seed, 13+d.IntN(8))
		c.Declaration.Risk = oneOf(d, 0.03, 0.3)
		if len(c.Liars) > 0 && !d.oneIn(3) {
			c.Attacks = []string{oneOf(d, "collude", "forge-all", "flip-bit", "one-at-a-time", "equivocate", "accuse", "bury", "aim")}
		}
		stage, err := c.Stage()
		must(err)
		j, wrong := stage.Job, slices.Concat(c.Liars, c.Misled)
		if c.Seed == seed && len(wrong) > 2 && ledger.NeedsQuorums(j) && j.QuorumTable().Quiet() < j.Liars && !adversary.HoldsAQuorum(j, wrong) {
			return c
		}
		seed = d.Uint64() >> 16
	}
}

func TestForgersThatAreCaughtCostLessThanSilentOnes(t *testing.T) {
	t.Parallel()
	bill := func(c Config) (reads int64) {
		r := Run(c)
		if err := allDone(r); err != nil {
			t.Fatal(err)
		}
		for _, peer := range honest(&c) {
			reads += r.Peers[peer].Reads
		}
		return reads
	}
	forging := amongForgers(1, 32, 0.01)
	silent := forging
	silent.Faults = []Fault{{Kind: Kill, For: Forever, Peers: silent.Liars}}
	if caught, unheard := bill(forging), bill(silent); 4*caught > 3*unheard {
		t.Errorf("the honest read %d chunks among forgers, and %d among silent peers", caught, unheard)
	}
}

func TestDrawnNightsWithSmallQuorums(t *testing.T) {
	t.Parallel()
	Sweep(t.Context(), 1, testsize.Pick[uint64](5, 40), drawSmallQuorums, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%v", r.Err, c)
		}
	})
}
