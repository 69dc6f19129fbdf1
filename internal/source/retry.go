package source

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"mete/internal/backoff"
)

const (
	firstBackoff  = 100 * time.Millisecond
	maxBackoff    = 10 * time.Second
	maxRetryAfter = 10 * time.Minute
)

// Retry calls attempt until it succeeds, fails fatally, or ctx ends. It calls
// onRetry, which may be nil, before each wait.
func Retry(ctx context.Context, onRetry func(err error, wait time.Duration), attempt func() error) error {
	for failures := 0; ; failures++ {
		err := attempt()
		if err == nil || Fatal(err) {
			return err
		}
		if err := pause(ctx, onRetry, err, failures); err != nil {
			return err
		}
	}
}

type onRetryKey struct{}

// WithOnRetry has a listing made under ctx call onRetry before it waits to repeat a request, from any goroutine.
func WithOnRetry(ctx context.Context, onRetry func(err error, wait time.Duration)) context.Context {
	return context.WithValue(ctx, onRetryKey{}, onRetry)
}

// OnRetry returns what WithOnRetry gave ctx, or nil.
func OnRetry(ctx context.Context) func(err error, wait time.Duration) {
	onRetry, _ := ctx.Value(onRetryKey{}).(func(error, time.Duration))
	return onRetry
}

// persist makes one of the later requests of a listing, until it is answered. A tree takes
// many: if any number of refusals sent it back to its start, some busy vault could never be listed.
func persist(ctx context.Context, request func() error) error {
	for failures := 0; ctx.Err() == nil; failures++ {
		err := request()
		if err == nil || Fatal(err) || errors.Is(err, ErrUnsteady) {
			return err
		}
		pause(ctx, OnRetry(ctx), err, failures)
	}
	return ctx.Err()
}

// longestThrottle is the longest that nginx's limit_req can want between two requests.
const longestThrottle = time.Minute

// FollowUp makes a request that follows another within one attempt. A throttle may refuse every such request, and to begin
// the attempt again would not help. So it is repeated while the vault says that it is busy, until any throttle would have let it through.
func FollowUp[T any](ctx context.Context, request func() (T, error)) (T, error) {
	for failures, began := 0, time.Now(); ; failures++ {
		last := time.Since(began) > longestThrottle
		answer, err := request()
		if r, _ := errors.AsType[*refusal](err); !busy(err) || last || r.retryAfter > longestThrottle || pause(ctx, OnRetry(ctx), err, failures) != nil {
			return answer, err
		}
	}
}

// Insist is FollowUp for a request that is repeated whatever it fails with. It too gives up,
// since the vault may always fail it, and may meanwhile have changed so that it is no longer needed.
func Insist[T any](ctx context.Context, request func() (T, error)) (T, error) {
	for failures, began := 0, time.Now(); ; failures++ {
		last := time.Since(began) > longestThrottle
		answer, err := request()
		if err == nil || Fatal(err) || last || pause(ctx, OnRetry(ctx), err, failures) != nil {
			return answer, err
		}
	}
}

func busy(err error) bool {
	return refusedWith(err, http.StatusTooManyRequests) || refusedWith(err, http.StatusServiceUnavailable)
}

// pause waits out the failure err, which follows some earlier ones in a row.
func pause(ctx context.Context, onRetry func(error, time.Duration), err error, earlier int) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	wait := waitAfter(err, earlier)
	if onRetry != nil {
		onRetry(err, wait)
	}
	return backoff.Sleep(ctx, wait)
}

// waitAfter is jittered so that a fleet refused together does not return together.
func waitAfter(err error, earlier int) time.Duration {
	if r, ok := errors.AsType[*refusal](err); ok && r.retryAfter > 0 {
		return r.retryAfter + rand.N(r.retryAfter/4+1)
	}
	return backoff.Jitter(backoff.Doubled(firstBackoff, maxBackoff, earlier))
}

// A refusal is an answer with an error status. It carries no chunks, so it is not billed.
type refusal struct {
	status     int
	code       string // the vault's own name for the error, if it has one
	retryAfter time.Duration
	fatal      error    // nil if the refusal may pass
	at         *url.URL // where any redirects ended, if a web server refused
}

// statusCalledOff is how MinIO ends the requests that are under way when it is stopped.
const statusCalledOff = 499

func refused(resp *http.Response) *refusal {
	r := &refusal{status: resp.StatusCode, retryAfter: retryAfter(resp.Header.Get("Retry-After"))}
	switch r.status {
	case http.StatusProxyAuthRequired:
		r.fatal = errProxyDenied
	case http.StatusUnauthorized, http.StatusForbidden:
		r.fatal = fmt.Errorf("%w; check this peer's credentials", ErrDenied)
	case http.StatusNotFound, http.StatusGone:
		r.fatal = fmt.Errorf(`%w; check the URL (a folder's must end in "/")`, ErrNotFound)
	case http.StatusPreconditionFailed, http.StatusRequestedRangeNotSatisfiable:
		r.fatal = fmt.Errorf("%w; run again to sync the new version", ErrChanged)
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooEarly, http.StatusTooManyRequests, statusCalledOff:
	default:
		if r.status < 500 || r.status == http.StatusNotImplemented {
			r.fatal = fmt.Errorf("%w; it must answer HEAD, and GET with a range", ErrUnsupported)
		}
	}
	return r
}

func (r *refusal) Error() string {
	text := fmt.Sprintf("%d %s", r.status, http.StatusText(r.status))
	if r.code != "" {
		text += " (" + r.code + ")"
	}
	if r.fatal != nil {
		text += ": " + r.fatal.Error()
	}
	return text
}

func (r *refusal) Unwrap() error { return r.fatal }

// refusedWith reports whether err is a refusal with this status.
func refusedWith(err error, status int) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.status == status
}

// vanished turns "not found" into a change, for a file that was listed before.
func vanished(err error) error {
	if r, ok := errors.AsType[*refusal](err); ok && errors.Is(r, ErrNotFound) {
		r.fatal = fmt.Errorf("%w: the file is gone; run again to sync the new version", ErrChanged)
	}
	return err
}

func retryAfter(header string) time.Duration {
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	if at, err := http.ParseTime(header); err == nil {
		return min(time.Until(at), maxRetryAfter)
	}
	return 0
}
