package agent

import (
	"context"
	"testing"
	"time"

	"mete/internal/faketime"
)

func TestAPrepareThatIsOnlySlowGetsToFinish(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const patience, needed = time.Second, time.Minute
		var p preparation
		var cuts []time.Duration
		for passes := 0; passes < 2 && len(cuts) < 10; {
			ctx, cut := context.WithCancel(t.Context())
			began, end := time.Now(), p.begin()
			for time.Since(began) < needed && !p.overdue(patience) {
				time.Sleep(time.Second)
			}
			if time.Since(began) < needed {
				cut()
				cuts = append(cuts, time.Since(began))
			} else {
				passes++
			}
			end(ctx)
			cut()
		}
		if len(cuts) != 5 || cuts[0] != 2*patience || cuts[4] != 32*patience || p.overdue(patience) {
			t.Errorf("it was cut short after %v", cuts)
		}
	})
}
