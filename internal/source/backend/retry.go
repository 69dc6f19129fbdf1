package backend

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"mete/internal/backoff"
)

const (
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = 10 * time.Second
	// While the vault turns requests away, one of them finds out whether it is back. The gap between its attempts
	// starts at firstScoutGap and grows by scoutGrowth, which makes it about a twentieth of the outage so far.
	firstScoutGap = 400 * time.Millisecond
	scoutGrowth   = 1.04
)

// Retry calls attempt until it succeeds, fails fatally, or ctx ends. It calls
// onRetry, which may be nil, before each wait.
func Retry(ctx context.Context, onRetry func(err error, wait time.Duration), attempt func() error) error {
	for failures := 0; ; failures++ {
		err := attempt()
		if err == nil || Fatal(err) {
			return err
		}
		if err := Pause(ctx, onRetry, err, failures); err != nil {
			return err
		}
	}
}

type onRetryKey struct{}

// WithOnRetry has a listing made under ctx call onRetry before it waits to repeat a request, from any goroutine.
// Like an httptrace hook, it only observes.
func WithOnRetry(ctx context.Context, onRetry func(err error, wait time.Duration)) context.Context {
	return context.WithValue(ctx, onRetryKey{}, onRetry)
}

// OnRetry returns what WithOnRetry gave ctx, or nil.
func OnRetry(ctx context.Context) func(err error, wait time.Duration) {
	onRetry, _ := ctx.Value(onRetryKey{}).(func(error, time.Duration))
	return onRetry
}

// Persist makes one of the later requests of a listing, until it is answered. A tree takes
// many: if any number of refusals sent it back to its start, some busy vault could never be listed.
func Persist(ctx context.Context, request func() error) error {
	for failures := 0; ctx.Err() == nil; failures++ {
		asked := time.Now()
		err := request()
		if l := limiterOf(ctx); l != nil {
			l.Observe(time.Since(asked), err)
		}
		if err == nil || Fatal(err) || errors.Is(err, ErrUnsteady) {
			return err
		}
		Pause(ctx, OnRetry(ctx), err, failures)
	}
	return ctx.Err()
}

// longestThrottle is the longest that nginx's limit_req can want between two requests.
const longestThrottle = time.Minute

// FollowUp is Insist for an optional probe, on which a sound server may always hang up. It repeats the request only while the vault says that it is busy.
func FollowUp[T any](ctx context.Context, request func() (T, error)) (T, error) {
	for failures, began := 0, time.Now(); ; failures++ {
		last := time.Since(began) > longestThrottle
		answer, err := request()
		if r, _ := errors.AsType[*Refusal](err); !Busy(err) || last || r.RetryAfter > longestThrottle || Pause(ctx, OnRetry(ctx), err, failures) != nil {
			return answer, err
		}
	}
}

// Insist makes a request that follows another within one attempt. A throttle may refuse every such request, and to begin the
// attempt again would not help. So the request is repeated until any throttle would have let it through. Then Insist
// gives up, since the vault may have changed so that the request is no longer needed.
func Insist[T any](ctx context.Context, request func() (T, error)) (T, error) {
	for failures, began := 0, time.Now(); ; failures++ {
		last := time.Since(began) > longestThrottle
		answer, err := request()
		if err == nil || Fatal(err) || last || Pause(ctx, OnRetry(ctx), err, failures) != nil {
			return answer, err
		}
	}
}

// Pause waits out the failure err, which follows some earlier ones in a row. If the request cost nothing,
// and the vault has named no time to come back, the wait may be cut short; see Limiter.rest.
func Pause(ctx context.Context, onRetry func(error, time.Duration), err error, earlier int) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	wait, gap := waitAfter(err, earlier), maxBackoff
	if turnedAway(err) {
		gap = backoff.Jitter(time.Duration(min(float64(firstScoutGap)*math.Pow(scoutGrowth, float64(earlier)), float64(2*maxBackoff))))
	}
	others := limiterOf(ctx)
	if gap < maxBackoff && others == nil {
		wait = min(wait, gap)
	}
	if onRetry != nil {
		onRetry(err, wait)
	}
	if gap < min(wait, maxBackoff) {
		return others.rest(ctx, gap, wait)
	}
	return backoff.Sleep(ctx, wait)
}

// turnedAway reports whether an error shows a vault that is down or overloaded, and that has not said for how long.
// A vault that answers 429 has announced a limit, which only time will lift.
func turnedAway(err error) bool {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r.Status >= http.StatusInternalServerError && r.RetryAfter == 0
	}
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

// waitAfter is jittered so that a fleet refused together does not return together.
func waitAfter(err error, earlier int) time.Duration {
	if r, ok := errors.AsType[*Refusal](err); ok && r.RetryAfter > 0 {
		return r.RetryAfter + rand.N(r.RetryAfter/4+1)
	}
	return backoff.Jitter(backoff.Doubled(firstBackoff, maxBackoff, earlier))
}

// ErrUnlisted is for a file that is served though its folder does not list it so. Either a cache is stale, or the file comes from elsewhere; only time tells.
var ErrUnlisted = fmt.Errorf("it is served, but its folder does not list it so; giving any cache up to %v to let go of it", CacheLife)

// ConfirmBoth asks the file and then its folder, each until it answers, and both again while the folder returns ErrUnlisted.
// The folder is told when the file was last asked.
func ConfirmBoth(ctx context.Context, onRetry func(error, time.Duration), file func(context.Context) error, folder func(ctx context.Context, asked time.Time) error) error {
	for doubts := 0; ; doubts++ {
		asked := time.Now()
		if err := Retry(ctx, onRetry, func() error { return file(ctx) }); err != nil {
			return err
		}
		var doubt error
		err := Retry(ctx, onRetry, func() error {
			if doubt = folder(ctx, asked); errors.Is(doubt, ErrUnlisted) {
				return nil
			}
			return doubt
		})
		if err != nil || doubt == nil {
			return err
		} else if err := Pause(ctx, onRetry, doubt, doubts); err != nil {
			return err
		}
	}
}
