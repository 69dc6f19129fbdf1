package source

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mete/internal/dataset"
)

// aged sets the headers of an answer that the vault dated so long ago, and that a cache holds to be so old.
func aged(w http.ResponseWriter, dated, age time.Duration) {
	w.Header().Set("Date", httpTime(time.Now().Add(-dated).Unix()))
	w.Header().Set("Age", fmt.Sprint(int(age.Seconds())))
}

// The cache was cold when the tree was listed, and keeps those answers for as long as life.
func TestWhatWaitsForAListingPastACacheEnds(t *testing.T) {
	f := dataset.File{Name: "a/x", Size: 1, Version: `"1-1"`}
	for name, ask := range map[string]func(context.Context, *httpSource) error{
		"a read": func(ctx context.Context, s *httpSource) error {
			return s.confirmListed(ctx, f, s.locate(f), time.Now())
		},
		"a denied seal": func(ctx context.Context, s *httpSource) error { _, _, err := s.Seal(ctx); return err },
	} {
		for _, fault := range []string{"it ignores the query", "the vault denies that"} {
			for _, life := range []time.Duration{10 * time.Second, 24 * time.Hour} {
				synctest.Test(t, func(t *testing.T) {
					began := time.Now()
					src := inMemory(t, "/ref/", func(w http.ResponseWriter, r *http.Request) {
						age := time.Since(began)
						if age > life {
							age = 0
						}
						if aged(w, age, age); r.Method == http.MethodHead || age > 0 && fault == "the vault denies that" && r.URL.RawQuery != "" {
							w.WriteHeader(http.StatusForbidden)
						} else {
							listRelease(w, r, 1)
						}
					}).(*httpSource)
					mustList(t, src)
					time.Sleep(5 * time.Second)
					ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
					defer cancel()
					err := Retry(ctx, nil, func() error { return ask(ctx, src) })
					if ends := Fatal(err) && strings.Contains(err.Error(), "--trust-cache"); life < time.Minute && err != nil || life > time.Minute && !ends {
						t.Errorf("%s, where %s for %v: %v", name, fault, life, err)
					}
				})
			}
		}
	}
}
