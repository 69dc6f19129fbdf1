package faketime_test

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
)

// A goroutine that waits on an overdue timer fires it itself. In a bare bubble, this crashes the race detector.
func TestManyGoroutinesFireTimersAtOnce(t *testing.T) {
	const goroutines, timers = 16, 5000
	before := runtime.GOMAXPROCS(0)
	var fired atomic.Int64
	faketime.Test(t, func(*testing.T) {
		var all sync.WaitGroup
		for range goroutines {
			all.Go(func() {
				for range timers {
					<-time.After(0)
					fired.Add(1)
				}
			})
		}
		all.Wait()
	})
	if got := fired.Load(); got != goroutines*timers {
		t.Errorf("%d timers fired, want %d", got, goroutines*timers)
	}
	if after := runtime.GOMAXPROCS(0); after != before {
		t.Errorf("%d processors after the bubble, want %d", after, before)
	}
}
