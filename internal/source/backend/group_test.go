package backend

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
)

func TestTasksThatFillTheLimiterCanEachRunAGroup(t *testing.T) {
	t.Parallel()
	const tasks = 2 * Concurrency
	for _, failure := range []error{nil, ErrDenied} {
		faketime.Test(t, func(t *testing.T) {
			var out, asked atomic.Int64
			each := func(ctx context.Context, task func(context.Context) error) error {
				g, ctx := NewGroup(ctx)
				return g.Run(func(yield func(Task) bool) {
					for n := 0; n < tasks && yield(func() error { return task(ctx) }); n++ {
					}
				})
			}
			err := each(t.Context(), func(ctx context.Context) error {
				time.Sleep(time.Second) // so that every place is taken
				return each(ctx, func(context.Context) error {
					defer out.Add(-1)
					if asked.Add(1); out.Add(1) > Concurrency {
						t.Error("too many requests are out")
					}
					time.Sleep(time.Second)
					return failure
				})
			})
			if !errors.Is(err, failure) || err == nil && asked.Load() != tasks*tasks {
				t.Errorf("%d requests were made: %v", asked.Load(), err)
			}
		})
	}
}
