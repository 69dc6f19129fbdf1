package backend

import (
	"context"
	"net/http"
	"testing"
	"time"

	"mete/internal/faketime"
)

// round takes every free place, gives the nth request its outcome, and returns how many there were.
func round(l *Limiter, outcome func(n int) (time.Duration, error)) (requests int) {
	for l.TryAcquire() {
		requests++
	}
	for n := range requests {
		l.Observe(outcome(n))
	}
	for range requests {
		l.Release()
	}
	return requests
}

func TestTheLimiterFollowsTheVault(t *testing.T) {
	t.Parallel()
	refuse := func(refused func(n int) bool) func(int) (time.Duration, error) {
		return func(n int) (time.Duration, error) {
			if refused(n) {
				return 0, &Refusal{Status: http.StatusServiceUnavailable}
			}
			return time.Second, nil
		}
	}
	for name, c := range map[string]struct {
		outcome     func(n int) (time.Duration, error)
		least, most int
	}{
		"far away":            {refuse(func(int) bool { return false }), MaxConcurrency, MaxConcurrency},
		"one at a time":       {func(n int) (time.Duration, error) { return time.Duration(n+1) * time.Second, nil }, Concurrency, 2 * Concurrency},
		"eight connections":   {refuse(func(n int) bool { return n >= 8 }), 6, 10},
		"fails now and again": {refuse(func(n int) bool { return n%20 == 19 }), MaxConcurrency / 2, MaxConcurrency},
	} {
		var l Limiter
		if name == "far away" {
			l.Observe(time.Microsecond, nil) // a hit in some cache
		}
		for range 100 {
			round(&l, c.outcome)
		}
		if n := round(&l, c.outcome); n < c.least || n > c.most {
			t.Errorf("%s: %d requests at once", name, n)
		}
	}
}

func TestACallerThatGivesUpLeavesNoPlaceTaken(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		var l Limiter
		for l.TryAcquire() {
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if l.Acquire(ctx) == nil {
			t.Fatal("it got a place beyond the bound")
		}
		if l.Release(); !l.TryAcquire() {
			t.Error("the place went to a caller that had left")
		}
	})
}
