package backend

import (
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"mete/internal/faketime"
)

func TestRetry(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		var waits []time.Duration
		err := Retry(t.Context(), func(_ error, wait time.Duration) { waits = append(waits, wait) }, func() error {
			if len(waits) == 100 {
				return ErrDenied
			}
			return io.ErrUnexpectedEOF
		})
		if err != ErrDenied || waits[0] > firstBackoff || waits[99] < maxBackoff/2 || slices.Max(waits) > maxBackoff || waits[98] == waits[99] {
			t.Errorf("error %v after waits %v", err, waits)
		}
		inAMinute := time.Now().Truncate(time.Second).Add(time.Minute).UTC().Format(http.TimeFormat)
		for header, want := range map[string]time.Duration{"7": 7 * time.Second, "99999": maxRetryAfter, "-1": 0, "soon": 0, inAMinute: time.Minute} {
			if got := retryAfter(&http.Response{Header: http.Header{"Retry-After": {header}}}); got > want || got <= want-time.Second {
				t.Errorf("Retry-After %q: %v", header, got)
			}
		}
	})
}
