package web_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// aged sets the headers of an answer that the vault dated so long ago, and that a cache holds to be so old.
func aged(w http.ResponseWriter, dated, age time.Duration) {
	w.Header().Set("Date", HttpTime(time.Now().Add(-dated).Unix()))
	w.Header().Set("Age", fmt.Sprint(int(age.Seconds())))
}

// The cache was cold when the tree was listed, and keeps those answers for as long as life.
func TestWhatWaitsForAListingPastACacheEnds(t *testing.T) {
	t.Parallel()
	f := dataset.File{Name: "a/x", Size: 1, Version: `"1-1"`}
	for name, ask := range map[string]func(context.Context, source.Source) error{
		"a read": func(ctx context.Context, s source.Source) error {
			return serverOf(s).ConfirmListed(ctx, f)
		},
		"a denied seal": func(ctx context.Context, s source.Source) error { _, _, err := s.Seal(ctx); return err },
	} {
		for _, fault := range []string{"it ignores the query", "the vault denies that"} {
			for _, life := range []time.Duration{10 * time.Second, 24 * time.Hour} {
				faketime.Test(t, func(t *testing.T) {
					began := time.Now()
					src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
						age := time.Since(began)
						if age > life {
							age = 0
						}
						if aged(w, age, age); r.Method == http.MethodHead || age > 0 && fault == "the vault denies that" && r.URL.RawQuery != "" {
							w.WriteHeader(http.StatusForbidden)
						} else {
							listRelease(w, r, 1)
						}
					})
					MustList(t, src)
					time.Sleep(5 * time.Second)
					ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
					defer cancel()
					err := source.Retry(ctx, nil, func() error { return ask(ctx, src) })
					if ends := source.Fatal(err) && strings.Contains(err.Error(), "--trust-cache"); life < time.Minute && err != nil || life > time.Minute && !ends {
						t.Errorf("%s, where %s for %v: %v", name, fault, life, err)
					}
				})
			}
		}
	}
}

// A cache reckons an Age from the vault's Date, even for an answer that it has only passed on.
func TestASlowClockIsToldFromACache(t *testing.T) {
	t.Parallel()
	const slow = time.Minute
	for name, c := range map[string]struct {
		headers func(path string, since time.Duration) (dated, age time.Duration)
		sound   bool
	}{
		"a slow clock": {func(string, time.Duration) (_, _ time.Duration) { return slow, slow }, true},
		"and rounding": {func(_ string, since time.Duration) (_, _ time.Duration) {
			return slow, slow + since.Truncate(time.Second)%(2*time.Second)
		}, true},
		"a kept answer":                 {func(_ string, since time.Duration) (_, _ time.Duration) { return slow + since, slow + since }, false},
		"which a proxy dates anew":      {func(_ string, since time.Duration) (_, _ time.Duration) { return 0, slow + since }, false},
		"by a slow clock":               {func(_ string, since time.Duration) (_, _ time.Duration) { return time.Hour, slow + since }, false},
		"or keeps, with the Age it had": {func(string, time.Duration) (_, _ time.Duration) { return 0, slow }, false},
		"a slow clock, and one folder that is kept": {func(path string, since time.Duration) (_, _ time.Duration) {
			if path == "/ref/a/" {
				return slow + since, slow + since
			}
			return slow, slow
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				began := time.Now()
				src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
					dated, age := c.headers(r.URL.Path, time.Since(began))
					aged(w, dated, age)
					listRelease(w, r, 1)
				})
				if !c.sound {
					wantsTrustCache(t, name, src)
				} else if Must(t, listsRelease(t, src, 1, "/ref/")); time.Since(began) > 5*time.Second {
					t.Errorf("it took %v", time.Since(began))
				}
			})
		})
	}
}

func TestAClockThatHasBeenSetExcusesNoAge(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		began := time.Now()
		src := InMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
			if since := time.Since(began); since < time.Minute {
				aged(w, time.Hour, time.Hour)
			} else if r.URL.Path == "/ref/a/" {
				aged(w, since, since)
			}
			listRelease(w, r, 1)
		})
		MustList(t, src)
		time.Sleep(time.Minute)
		wantsTrustCache(t, "kept", src)
	})
}
