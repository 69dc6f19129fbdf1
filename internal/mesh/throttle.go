package mesh

import (
	"context"

	"golang.org/x/time/rate"
)

// A throttle keeps all links together to the operator's limit. A link that is cut off while it waits must leave no debt,
// but a rate.Limiter refunds only its latest reservation. So one link at a time holds one, and the rest wait their turn.
type throttle struct {
	limit *rate.Limiter
	turn  chan struct{}
}

// limiter returns a throttle, or nil for no limit.
func limiter(bytesPerSecond int64) *throttle {
	if bytesPerSecond <= 0 {
		return nil
	}
	return &throttle{rate.NewLimiter(rate.Limit(bytesPerSecond), int(max(bytesPerSecond/20, 4096))), make(chan struct{}, 1)}
}

// wait returns once n more bytes may pass, or ctx has ended.
func (t *throttle) wait(ctx context.Context, n int) error {
	for t != nil && n > 0 {
		select {
		case t.turn <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		step := min(n, t.limit.Burst())
		err := t.limit.WaitN(ctx, step)
		if <-t.turn; err != nil {
			return err
		}
		n -= step
	}
	return nil
}
