package sim

import (
	"context"
	"sync"
	"sync/atomic"
)

// Sweep runs the nights of count seeds from first on, so many at a time.
// It reports each as it ends, one call at a time.
func Sweep(ctx context.Context, first, count uint64, night func(seed uint64) Config, workers int, report func(Config, *Result)) {
	var next atomic.Uint64
	var reporting sync.Mutex
	var running sync.WaitGroup
	for range workers {
		running.Go(func() {
			for n := next.Add(1) - 1; n < count && ctx.Err() == nil; n = next.Add(1) - 1 {
				c := night(first + n)
				r := Run(c)
				reporting.Lock()
				report(c, r)
				reporting.Unlock()
			}
		})
	}
	running.Wait()
}
