package web_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// A cachedFolder is fifty files behind nginx's open_file_cache. The nth takes n steps to send, and each is overwritten just then if its name is changes.
type cachedFolder struct {
	step    time.Duration
	changes string
	options source.Options

	heads, listings, passed atomic.Int64
}

func (c *cachedFolder) read(t *testing.T) error {
	var changed atomic.Bool
	src := InMemoryWith(t, "/ref/", c.options, func(w http.ResponseWriter, r *http.Request) {
		var n time.Duration
		if _, err := fmt.Sscanf(r.URL.Path, "/ref/%d", &n); err != nil {
			c.listings.Add(1)
			var entries []string
			for n := range 50 {
				entries = append(entries, listed(fmt.Sprint(n), 1, map[bool]int64{false: 1, true: 2}[fmt.Sprint(n) == c.changes && changed.Load()]))
			}
			fmt.Fprintf(w, "[%s]", strings.Join(entries, ","))
		} else if AsNginx(w, 1, 1); r.Method == http.MethodHead {
			c.heads.Add(1)
		} else if takes(r, n*c.step) {
			changed.CompareAndSwap(false, r.URL.Path == "/ref/"+c.changes)
			w.Write([]byte{1})
		}
	})
	var ranges []source.Range
	for _, f := range MustList(t, src) {
		ranges = append(ranges, source.Range{File: f, Buf: make([]byte, 1), Progress: func(int) {
			if c.passed.Add(1); f.Name == c.changes {
				t.Error("a file that was overwritten was passed on")
			}
		}})
	}
	c.heads.Store(0)
	c.listings.Store(0)
	reader, _ := CountingReader(src)
	return reader.ReadRanges(t.Context(), t.Context(), ranges...)
}

func TestOneListingConfirmsTheFilesOfAFolder(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		c := &cachedFolder{step: time.Millisecond}
		if Must(t, c.read(t)); c.passed.Load() != 50 || c.listings.Load() != 1 || c.heads.Load() != 0 {
			t.Errorf("%d files took %d listings and %d HEADs", c.passed.Load(), c.listings.Load(), c.heads.Load())
		}
	})
}

func TestAListingThatACacheMayHaveKeptDoesNotStandInForHEAD(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		c := &cachedFolder{options: source.Options{TrustCache: true}}
		if Must(t, c.read(t)); c.heads.Load() != 50 {
			t.Errorf("50 files took %d HEADs", c.heads.Load())
		}
	})
}

func TestAListingConfirmsOnlyWhatArrivedBeforeIt(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{time.Millisecond, 9 * time.Millisecond, 100 * time.Millisecond} {
		faketime.Test(t, func(t *testing.T) {
			if err := (&cachedFolder{step: step, changes: "49"}).read(t); !errors.Is(err, source.ErrChanged) {
				t.Errorf("with steps of %v the read ended with %v", step, err)
			}
		})
	}
}
