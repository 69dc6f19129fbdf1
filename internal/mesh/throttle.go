package mesh

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"mete/internal/backoff"
)

// A throttle keeps all links together to the operator's limit. A link that is cut off while it waits must leave no debt,
// but a rate.Limiter refunds only its latest reservation. So links wait for a turn to make one, and a turn lasts until that is paid off.
//
// Any number of liars may call, and wait for turns. So the links that this node has dialled may also pass them, with up to half of the limit.
type throttle struct{ all, dialed turnstile }

type turnstile struct {
	limit *rate.Limiter
	turn  chan struct{}
}

// limiter returns a throttle, or nil for no limit.
func limiter(bytesPerSecond int64) *throttle {
	if bytesPerSecond <= 0 {
		return nil
	}
	at := func(limit rate.Limit) turnstile {
		return turnstile{rate.NewLimiter(limit, int(max(bytesPerSecond/20, 4096))), make(chan struct{}, 1)}
	}
	return &throttle{at(rate.Limit(bytesPerSecond)), at(rate.Limit(bytesPerSecond) / 2)}
}

// wait returns once n more bytes of a link may pass, or ctx has ended.
func (t *throttle) wait(ctx context.Context, n int, dialed bool) error {
	for t != nil && n > 0 {
		q, err := t.awaitTurn(ctx, dialed)
		if err != nil {
			return err
		}
		step := min(n, q.limit.Burst())
		if q != &t.all {
			if err := q.limit.WaitN(ctx, step); err != nil {
				<-q.turn
				return err
			}
		}
		if r := t.all.limit.ReserveN(time.Now(), step); r.Delay() > 0 && backoff.Sleep(ctx, r.Delay()) != nil {
			time.AfterFunc(r.Delay(), func() { <-q.turn })
			r.Cancel()
			return ctx.Err()
		}
		<-q.turn
		n -= step
	}
	return nil
}

func (t *throttle) awaitTurn(ctx context.Context, dialed bool) (*turnstile, error) {
	var passing chan struct{}
	if dialed && len(t.all.turn) > 0 {
		passing = t.dialed.turn
	}
	select {
	case t.all.turn <- struct{}{}:
		return &t.all, nil
	case passing <- struct{}{}:
		return &t.dialed, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
