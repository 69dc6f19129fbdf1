package background

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
)

func TestAllIdleWorkTogetherTakesASmallPartOfTheTime(t *testing.T) {
	for _, workers := range []int{1, 2, 10} {
		faketime.Test(t, func(t *testing.T) {
			var pacer Pacer
			var used atomic.Int64
			var all sync.WaitGroup
			began := time.Now()
			for n := range workers {
				all.Go(func() {
					for step := time.Duration(n+1) * time.Millisecond; time.Since(began) < time.Minute; {
						time.Sleep(step)
						used.Add(int64(step))
						_ = pacer.Rest(t.Context(), step)
					}
				})
			}
			all.Wait()
			if share := float64(used.Load()) / float64(time.Since(began)); share < 0.08 || share > 0.15 {
				t.Errorf("%d workers took %.2f of the time", workers, share)
			}
		})
	}
}
