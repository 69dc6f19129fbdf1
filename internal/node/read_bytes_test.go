package node

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/state"

	"mete/internal/event"
	"mete/internal/job"
	"mete/internal/resolve"
	"mete/internal/seal"
	"mete/internal/source"
)

func TestDoneCountsAllThatTheVaultServed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ twice, seal, throttled bool }{
		"a plain night":             {},
		"second reads":              {twice: true},
		"a seal that is of no use":  {seal: true},
		"requests that are refused": {throttled: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLoner(t)
			var requests, chunks atomic.Int64
			vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var from, to int64
				if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to); r.URL.Path != "/data" && !(c.seal && r.URL.Path == "/data"+seal.Suffix) {
					http.NotFound(w, r)
					return
				} else if n == 2 && c.throttled && requests.Add(1) <= 2 {
					w.WriteHeader(http.StatusTooManyRequests)
					return
				} else if n == 2 {
					l.served.Add(to + 1 - from)
					chunks.Add(to/1000 + 1 - from/1000)
				}
				w.Header().Set("ETag", `"`+r.URL.Path+`"`)
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(l.data))
			}))
			defer vault.Close()
			var err error
			l.cfg.Source, err = source.New(t.Context(), vault.URL+"/data", source.Options{})
			l.must(err)
			lock, err := state.Lock(nil, l.cfg.Out)
			l.must(err)
			defer lock.Close()
			terms := resolve.Terms{Declaration: job.Declaration{Risk: 1e-9}, ChunkSize: 1000, Meter: new(resolve.Meter)}
			listing, err := resolve.Release(t.Context(), l.cfg.Source, terms, l.cfg.Out, l.cfg.Log)
			l.must(err)
			l.cfg.Resolved, err = resolve.Resolve(t.Context(), l.cfg.Source, listing, terms, l.cfg.Roster, l.cfg.Out)
			l.must(err)

			var done event.Event
			l.cfg.ReadTwice, l.cfg.Report = c.twice, func(e event.Event) {
				if e.Event == event.Done {
					done = e
				}
			}
			n, err := New(l.cfg)
			l.must(err)
			l.must(n.Run(t.Context()))
			if done.ReadBytes != l.served.Load() || done.Reads != chunks.Load() || n.Status().ReadBytes != done.ReadBytes {
				t.Errorf("done says %d bytes in %d chunks, and the status %d bytes; the vault served %d in %d",
					done.ReadBytes, done.Reads, n.Status().ReadBytes, l.served.Load(), chunks.Load())
			}
			if left := terms.Meter.Bytes.Load(); left != 0 {
				t.Errorf("the next job would report %d of these bytes again", left)
			}
		})
	}
}
