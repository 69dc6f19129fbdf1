//go:build !race

// A simulated night is one goroutine, so the race detector would only make these slow.

package adversary_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/sim"
	"mete/internal/testsize"
	"mete/internal/wire"
)

// night is 16 peers, of which 6 lie.
func night(seed uint64, rule job.Rule, pieces int, attacks ...string) sim.Config {
	c := sim.Quiet(seed, rule, 16, 4*pieces)
	c.PieceChunks, c.Regions, c.Attacks = 4, 2, attacks
	c.Liars = rand.New(rand.NewPCG(seed, 0)).Perm(c.Peers)[:6]
	return c
}

// holdHonest is a scheduler that lets nothing from an honest peer through, but its greeting, until a time.
func holdHonest(c *sim.Config, until time.Duration) {
	liars := c.Liars
	c.Hold = func(now time.Duration, from, _ int, m wire.Message) time.Duration {
		if _, hello := m.(*wire.Hello); hello || slices.Contains(liars, from) {
			return 0
		}
		return max(until-now, 0)
	}
}

// The simulator's checkers judge each night: exact copies, no forgery relayed
// where it could be told, no honest peer convicted, and reads within their bounds.
func TestHonestPeersOutlastEveryAttack(t *testing.T) {
	testsize.OnlyFull(t) // TestEveryAttackOnASmallFleet, in sim, is its small size
	t.Parallel()
	caught := []string{"flip-bit", "forge-all", "collude", "one-at-a-time", "single-victim", "equivocate", "accuse"}
	for n, name := range append(adversary.Names(), adversary.Mixed, adversary.All) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, rule := range []job.Rule{job.Quorum, job.Checksum, job.Seal} {
				for _, held := range []time.Duration{0, 12 * time.Second} {
					c := night(uint64(n), rule, 32, name)
					holdHonest(&c, held)
					r := sim.Run(c)
					if r.Err != nil {
						t.Errorf("%s rule, honest peers held for %v: %v", rule, held, r.Err)
					}
					convicts := slices.ContainsFunc(r.Peers, func(p sim.Outcome) bool { return !p.Liar && len(p.Convicted) > 0 })
					if rule == job.Quorum && held > 0 && slices.Contains(caught, name) && !convicts {
						t.Errorf("nobody was convicted under the %s rule", rule)
					}
				}
			}
		})
	}
}

// An attack that changed nothing would pass the test above too. Some need a night that
// brings the backstop on, so here the vault is down at first.
func TestEveryAttackLeavesAMarkAndReplays(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	course := func(name string) uint64 {
		c := night(1, job.Quorum, 32, name)
		c.Faults = []sim.Fault{{Kind: sim.Outage, At: 300 * time.Millisecond, For: 30 * time.Second}}
		return sim.Run(c).Fingerprint
	}
	harmless := course("silent")
	for _, name := range adversary.Names()[1:] {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if first := course(name); first == harmless {
				t.Error("the night went just as it does with liars that are silent")
			} else if first != course(name) {
				t.Error("two runs of one seed differ")
			}
		})
	}
}

// Honest peers hear the forgers first, so the forgeries are surely taken.
func TestBuriedForgeriesConvictTheirSigners(t *testing.T) {
	t.Parallel()
	for seed := range testsize.Pick[uint64](1, 10) {
		c := sim.Quiet(seed, job.Checksum, 12, 4*334)
		c.PieceChunks, c.Attacks = 4, []string{"bury", "squat"}
		c.Liars = rand.New(rand.NewPCG(seed, 0)).Perm(c.Peers)[:2]
		holdHonest(&c, 12*time.Second)
		r := sim.Run(c)
		if r.Err != nil {
			t.Errorf("seed %d: %v", seed, r.Err)
		} else if !slices.ContainsFunc(r.Peers, func(p sim.Outcome) bool { return !p.Liar && len(p.Convicted) > 0 }) {
			t.Errorf("seed %d: nobody was convicted", seed)
		}
	}
}

func TestTheRiskIsReal(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	const jobs, risk = 120, 0.25
	chances, wins := 0, 0
	for seed := range uint64(jobs) {
		c := night(seed, job.Quorum, 16, "collude")
		c.Declaration.Risk = risk
		holdHonest(&c, 5*time.Second)
		r := sim.Run(c)
		open := adversary.HoldsAQuorum(r.Job, c.Liars)
		if open {
			chances++
		}
		switch {
		case r.Err == nil:
		case !open:
			t.Errorf("seed %d: the liars hold no quorum, and yet: %v", seed, r.Err)
		case errors.Is(r.Err, sim.ErrWrongBytes):
			wins++
		case !strings.Contains(r.Err.Error(), "a quorum vouched for wrong bytes"):
			t.Logf("seed %d: %v", seed, r.Err)
		}
	}
	t.Logf("of %d jobs at a risk of %g, the liars could have won %d, and had a forgery accepted in %d", jobs, risk, chances, wins)
	if wins == 0 || wins < chances/2 || chances >= jobs*risk {
		t.Error("want the liars to win most of their chances, and those to be fewer than the risk allows")
	}
}
