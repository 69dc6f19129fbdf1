// Package backoff computes and waits out the pauses between attempts.
package backoff

import (
	"context"
	"math/rand/v2"
	"time"
)

// Doubled returns first doubled so many times, but at most limit.
func Doubled(first, limit time.Duration, times int) time.Duration {
	if first > limit>>times {
		return limit
	}
	return first << times
}

// Jitter returns a random duration between d/2 and d, so that peers that failed together do not return together.
func Jitter(d time.Duration) time.Duration { return d - rand.N(d/2+1) }

// Sleep waits for d, or returns the context's error if that ends first.
func Sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return ctx.Err()
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
