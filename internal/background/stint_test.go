package background

import (
	"slices"
	"testing"
	"time"

	"mete/internal/faketime"
)

func TestOnlyAStintThatHadTheMachineToItselfIsSparedItsRest(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ took, ran, want time.Duration }{
		"idle machine":        {12 * ms, 12 * ms, 0},
		"a short read":        {12 * ms, 10 * ms, 2 * ms},
		"a shared processor":  {12 * ms, 6 * ms, 12 * ms},
		"a slow disk":         {90 * ms, ms, 90 * ms},
		"no clock for thread": {12 * ms, 0, 12 * ms},
		"clocks that differ":  {12 * ms, 13 * ms, 0},
	} {
		if got := charged(c.took, c.ran); got != c.want {
			t.Errorf("%s: %v counts, and not %v", name, got, c.want)
		}
	}
}

func TestShortStepsAddUpToAStintAndRestsDoNot(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		stints := BeginStints()
		defer stints.End()
		var rests []int
		for step := range 6 {
			time.Sleep(leastStint * 2 / 5)
			_ = stints.Step(func(time.Duration) error {
				rests = append(rests, step)
				time.Sleep(time.Second)
				return nil
			})
		}
		if !slices.Equal(rests, []int{2, 5}) {
			t.Errorf("it rested after the steps %v", rests)
		}
	})
}
