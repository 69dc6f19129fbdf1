package sim

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/testsize"
	"mete/internal/wire"
)

var endorsedNights = flag.Uint64("endorsed-nights", testsize.Pick[uint64](12, 40), "how many nights to draw for the attacks on endorsement")

var endorsers = []string{"endorse-forgery", "two-farewells", "endorse-to-some", "drip-pages", "alter-pages", "flood-messages"}

// countPages counts the pages of roots that each honest peer asks for. It asks for none until it believes in an endorsement.
func countPages(c *Config) (asked []int) {
	asked, liars := make([]int, c.Peers), c.Liars
	c.Hold = func(_ time.Duration, from, _ int, m wire.Message) time.Duration {
		if _, ok := m.(*wire.WantRoots); ok && !slices.Contains(liars, from) {
			asked[from]++
		}
		return 0
	}
	return asked
}

// lateNight has six liars among sixteen, two pages of roots, and two peers that join
// when the rest are done, on thin downlinks.
func lateNight(seed uint64, attacks ...string) (c Config, late []int) {
	c, late = Quiet(seed, job.Quorum, 16, 600), []int{13, 15}
	c.PieceChunks, c.Regions, c.VaultRate, c.LinkRate, c.Brief = 1, 2, 200, 1e6, true
	c.Liars, c.Attacks = first(6), append([]string{adversary.Sign}, attacks...)
	c.Downlinks = map[int]float64{13: 6000, 15: 6000}
	c.Faults = []Fault{{Kind: Kill, For: time.Minute, Peers: late}}
	return c, late
}

func TestLatecomersOutlastEveryAttackOnEndorsement(t *testing.T) {
	t.Parallel()
	for _, name := range endorsers {
		t.Run(name, func(t *testing.T) {
			seeds(t, 2, func(t *testing.T, seed uint64) {
				c, late := lateNight(seed, name)
				if seed == 1 { // one is cut short on its way, and two that had finished start over
					c.Faults = append(c.Faults, Fault{Kind: PowerLoss, At: 63 * time.Second, For: time.Second, Peers: late[:1]},
						Fault{Kind: Kill, At: 61 * time.Second, For: time.Second, Peers: []int{7, 8}, Disk: Empty})
				}
				asked := countPages(&c)
				run(t, c)
				if asked[late[0]]+asked[late[1]] == 0 {
					t.Error("no latecomer came to believe in an endorsement")
				}
			})
		})
	}
}

// Only the liars have finished, or so they say, and nothing honest is heard for a while.
func TestColludersEndorseAForgeryFirst(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Quorum, 11, 44)
		c.Liars, c.Attacks = first(4), []string{"endorse-forgery"}
		c.Faults = []Fault{{Kind: Outage, For: 10 * time.Second}}
		run(t, c)
	})
}

// drawEndorsed returns the next drawn night that has liars under the quorum rule, with
// attacks on endorsement, and with peers that start over while the others finish or soon after.
func drawEndorsed(seed uint64) Config {
	d := dice{rand.New(stream(seed, "endorsed"))}
	c := drawPassing(d.Uint64(), 0)
	for c.Rule != job.Quorum || len(c.Liars) == 0 {
		c = drawPassing(d.Uint64(), 0)
	}
	if d.oneIn(2) {
		c.Attacks = nil
	}
	for range 1 + d.IntN(2) {
		c.Attacks = append(c.Attacks, oneOf(d, endorsers...))
	}
	if d.oneIn(12) && c.ChunkSize <= 100 {
		c.PieceChunks, c.VaultRate = 1, 50
		c.Files[0].Size += int64(520 * c.ChunkSize) // a second page
	}
	c.Leave, c.Downlinks = false, map[int]float64{}
	for range 1 + d.IntN(4) {
		f := Fault{Kind: oneOf(d, Kill, PowerLoss), At: d.upTo(oneOf(d, 20*time.Second, 90*time.Second)), For: d.upTo(10 * time.Second),
			Peers: d.some(c.Peers, oneOf(d, 1, c.Peers/3, c.Peers)), Disk: oneOf(d, Empty, Empty, Empty, Old, Rotten, Truncated)}
		again := Fault{Kind: oneOf(d, Kill, PowerLoss), At: f.At + f.For + d.upTo(3*time.Second), For: d.upTo(time.Second),
			Peers: d.some(c.Peers, c.Peers), Disk: oneOf(d, Intact, Intact, Empty)}
		late := Fault{Kind: Kill, For: f.At, Peers: d.some(c.Peers, c.Peers/3)}
		c.Faults = append(c.Faults, oneOf(d, []Fault{f}, []Fault{f, again}, []Fault{late}, []Fault{late, f})...)
		if d.oneIn(3) {
			c.Downlinks[f.Peers[0]] = oneOf(d, 4000, 20000.0)
		}
	}
	return c
}

func TestDrawnNightsOfAttacksOnEndorsement(t *testing.T) {
	t.Parallel()
	count := *endorsedNights
	taken := make([]bool, count)
	t.Run("night", func(t *testing.T) {
		for seed := range count {
			t.Run("", func(t *testing.T) {
				t.Parallel()
				c := drawEndorsed(seed)
				asked := countPages(&c)
				run(t, c)
				taken[seed] = slices.Max(asked) > 0
			})
		}
	})
	nights := len(slices.DeleteFunc(taken, func(b bool) bool { return !b }))
	if t.Logf("a peer asked for pages on %d nights of %d", nights, count); uint64(nights) < count/4 {
		t.Error("that is too few to show anything")
	}
}

// A peer with a downlink of 4 kB/s starts over. It looks silent, so everyone calls it, and their pulses leave no room for pieces.
func TestPulsesDoNotFillAThinDownlink(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	run(t, drawEndorsed(220001362))
}

// An attack that changed nothing would pass the tests above too.
func TestEveryAttackOnEndorsementLeavesAMark(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	idle, _ := lateNight(0, "silent")
	harmless := run(t, idle).Fingerprint
	for _, name := range endorsers {
		if c, _ := lateNight(0, name); run(t, c).Fingerprint == harmless {
			t.Errorf("with %s the night went just as it does with liars that do nothing", name)
		}
	}
}
