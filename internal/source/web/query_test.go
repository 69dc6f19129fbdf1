package web_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

var queryFaults = map[string]http.HandlerFunc{
	"500":     status(http.StatusInternalServerError),
	"429":     status(http.StatusTooManyRequests),
	"silence": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
}

// askPastCaches repeats a listing, or a request for a hidden file, for a day of the fake clock.
func askPastCaches(t *testing.T, src source.Source, file bool) error {
	ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
	defer cancel()
	return source.Retry(ctx, nil, func() (err error) {
		if file {
			_, err = statPastCaches(ctx, src, ".done")
		} else {
			_, err = src.List(ctx)
		}
		return err
	})
}

// failingTree is a tree with a marker, on nginx. fault answers the requests that fails picks.
func failingTree(t *testing.T, fault http.HandlerFunc, fails func(*http.Request) bool) source.Source {
	return InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
		switch w.Header().Set("Server", "nginx"); {
		case fails(r):
			fault(w, r)
		case strings.HasSuffix(r.URL.Path, "/"):
			listRelease(w, r, 1)
		case r.URL.Path == "/ref/.done":
			AsNginx(w, 22, 1)
		default:
			w.WriteHeader(http.StatusNotFound)
		}
	})
}

func TestAServerThatAlwaysFailsAQueryIsRefused(t *testing.T) {
	t.Parallel()
	for name, fault := range queryFaults {
		for _, where := range []string{"/", "/a/", "/.done"} {
			faketime.Test(t, func(t *testing.T) {
				src := failingTree(t, fault, func(r *http.Request) bool { return r.URL.RawQuery != "" && strings.HasSuffix(r.URL.Path, where) })
				if where == "/.done" {
					MustList(t, src)
				}
				began := time.Now()
				err := askPastCaches(t, src, where == "/.done")
				if !source.Fatal(err) || !strings.Contains(err.Error(), "--trust-cache") || !strings.Contains(err.Error(), "--seal") || time.Since(began) > 20*time.Minute {
					t.Errorf("%s for %s, after %v: %v", name, where, time.Since(began), err)
				}
			})
		}
	}
}

// All through the outage, a cache answers for the plain names that it has seen.
func TestAnOutageBehindACacheIsWaitedOut(t *testing.T) {
	t.Parallel()
	for name, fault := range queryFaults {
		for _, file := range []bool{false, true} {
			faketime.Test(t, func(t *testing.T) {
				var ends atomic.Int64
				src := failingTree(t, fault, func(r *http.Request) bool {
					cached := r.URL.RawQuery == "" && (strings.HasSuffix(r.URL.Path, "/") || r.URL.Path == "/ref/.done")
					return !cached && time.Now().Unix() < ends.Load()
				})
				if file {
					MustList(t, src)
				}
				ends.Store(time.Now().Add(6 * time.Hour).Unix())
				if err := askPastCaches(t, src, file); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
	}
}

// Only the part of the server that makes listings is down. It has answered the query before, so that is not the cause.
func TestAnOutageOfListingsIsWaitedOut(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		var ends atomic.Int64
		src := failingTree(t, status(http.StatusBadGateway), func(r *http.Request) bool { return r.URL.RawQuery != "" && time.Now().Unix() < ends.Load() })
		MustList(t, src)
		ends.Store(time.Now().Add(6 * time.Hour).Unix())
		Must(t, askPastCaches(t, src, false))
	})
}
