package web_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// throttled answers one request in each gap at most, as nginx's limit_req does with no burst.
func throttled(gap time.Duration, refuse, h http.HandlerFunc) http.HandlerFunc {
	var mu sync.Mutex
	var last time.Time
	return func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		allowed := time.Since(last) >= gap
		if allowed {
			last = time.Now()
		}
		if mu.Unlock(); allowed {
			h(w, r)
		} else {
			refuse(w, r)
		}
	}
}

func TestAStepOfSeveralRequestsOutlastsAThrottle(t *testing.T) {
	t.Parallel()
	f := dataset.File{Name: "a/x", Size: 1, Version: `"old"`}
	for name, c := range map[string]struct {
		step func(context.Context, source.Source) error
		want error
	}{
		"a denied seal": {func(ctx context.Context, s source.Source) error { _, _, err := s.Seal(ctx); return err }, nil},
		"an empty file": {func(ctx context.Context, s source.Source) error { _, err := s.Stat(ctx, "empty"); return err }, nil},
		"a file that denies a query": {func(ctx context.Context, s source.Source) error {
			_, err := statPastCaches(ctx, s, "marker")
			return err
		}, nil},
		"a folder that may be listed":   {func(ctx context.Context, s source.Source) error { _, err := serverOf(s).Lists(ctx, "a/"); return err }, nil},
		"a read of a file that changed": {func(ctx context.Context, s source.Source) error { _, err := s.Open(ctx, f, 0, 1); return err }, source.ErrChanged},
	} {
		for _, throttle := range []struct {
			gap    time.Duration
			refuse http.HandlerFunc
		}{
			{time.Millisecond, status(503)}, {time.Minute, status(503)}, {time.Millisecond, status(502)}, {time.Minute, status(502)},
			{5 * time.Minute, Canned(429, "", "Retry-After", "300")},
		} {
			gap := throttle.gap
			t.Run(name, func(t *testing.T) {
				faketime.Test(t, func(t *testing.T) {
					src := InMemory(t, "/ref/", throttled(gap, throttle.refuse, func(w http.ResponseWriter, r *http.Request) {
						switch {
						case strings.HasSuffix(r.URL.Path, "/"):
							w.Header().Set("Content-Type", "application/json")
							listRelease(w, r, 1)
						case strings.Contains(r.URL.Path, "/.") || r.URL.RawQuery != "":
							w.WriteHeader(http.StatusForbidden)
						case r.Header.Get("If-Match") != "":
							w.WriteHeader(http.StatusPreconditionFailed)
						default:
							AsNginx(w, 0, 1)
						}
					}))
					_, err := ListToTheEnd(t, src)
					Must(t, err)
					ctx, cancel := context.WithTimeout(t.Context(), time.Hour) // on the fake clock
					defer cancel()
					if err := source.Retry(ctx, nil, func() error { return c.step(ctx, src) }); !errors.Is(err, c.want) {
						t.Errorf("at one request in %v: %v", gap, err)
					}
				})
			})
		}
	}
}

func TestAStepOutlastsAThrottleThatRefusesWithAnotherStatus(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		src := InMemory(t, "/empty", func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1)%2 == 0 {
				w.WriteHeader(http.StatusBadGateway)
			} else {
				AsNginx(w, 0, 1)
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour) // on the fake clock
		defer cancel()
		Must(t, source.Retry(ctx, nil, func() error { _, err := src.List(ctx); return err }))
	})
}
