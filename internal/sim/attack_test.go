package sim

import (
	"fmt"
	"testing"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/testsize"
)

// The checkers hold every one of these nights to exact copies, finishing, the bill and the
// bound on records. journal/adversary.md has what each did to the core that it was made for.

var rulesWithLiars = []job.Rule{job.Seal, job.Checksum, job.Quorum}

// underEachRule plays a named night under each rule that allows for liars.
func underEachRule(t *testing.T, name string, peers int, then func(*testing.T, *Result)) {
	t.Parallel()
	for _, rule := range rulesWithLiars {
		t.Run(string(rule), func(t *testing.T) {
			if peers > 16 || testsize.Race && rule != job.Checksum {
				testsize.OnlyFull(t)
			}
			t.Parallel()
			r := run(t, named(t, name, 1, rule, peers))
			t.Log("\n" + Summary([]*Result{r}))
			if then != nil {
				then(t, r)
			}
		})
	}
}

func TestEveryAttackOnASmallFleet(t *testing.T) {
	t.Parallel()
	for _, name := range append(adversary.Names(), adversary.All, adversary.Mixed) {
		t.Run(name, func(t *testing.T) { underEachRule(t, name, 11, nil) })
	}
}

func TestAnAttackReplaysExactly(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := named(t, adversary.All, seed, rulesWithLiars[seed], 8)
		if a, b := Run(c), Run(c); a.Fingerprint != b.Fingerprint || fmt.Sprint(a.Peers) != fmt.Sprint(b.Peers) {
			t.Errorf("two runs differ:\n%v\n%v", a.Peers, b.Peers)
		}
	})
}

// It takes 32 liars to fill a peer's places.
func TestSquattersKeepNobodyOut(t *testing.T) {
	testsize.OnlyFull(t)
	underEachRule(t, "squat", 86, nil)
}

func TestAFewLiarsCannotLullTheFleet(t *testing.T) {
	underEachRule(t, "lull-3", 32, func(t *testing.T, r *Result) {
		if r.OverFloor() > 2 {
			t.Errorf("it took %.1f floors", r.OverFloor())
		}
	})
}

func TestBuriedForgeriesAreFoundWithinTheBill(t *testing.T) {
	underEachRule(t, "bury", 48, nil)
}

func TestAPeerThatIsAloneWithLiarsDoesNotBloat(t *testing.T) {
	underEachRule(t, "bloat-early", 32, nil)
}

// A smaller fleet's ceiling is the whole dataset.
func TestAnAimedDelayStaysUnderTheCeiling(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	run(t, named(t, "aimed-delay", 1, job.Checksum, 96))
}

// Each stands for a class: liars that only take, that only promise, and that feed the fleet at their own pace.
func TestABadNightTakesUnderTwoFloors(t *testing.T) {
	t.Parallel()
	testsize.OnlyFull(t)
	for _, name := range []string{"glutton", "withhold", adversary.All} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			within(t, "floors", run(t, named(t, name, 1, job.Checksum, 60)).OverFloor(), 2)
		})
	}
}
