package node

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/state"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/resolve"
	"mete/internal/seal"
	"mete/internal/source"
)

func TestADiskThatTakesNoTabIsNotTakenForTheVault(t *testing.T) {
	var whole bytes.Buffer
	if err := seal.Write(&whole, seal.Subject{Listed: []dataset.File{{}}, ChunkSize: 1000, PieceChunks: 1}, nil); err != nil {
		t.Fatal(err)
	}
	for _, ceiling := range []int64{0, 100} {
		var reads atomic.Int64
		vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Range") != "" && strings.HasSuffix(r.URL.Path, seal.Suffix) {
				reads.Add(1)
			}
			w.Header().Set("ETag", `"1"`)
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(whole.Bytes()))
		}))
		defer vault.Close()
		l := newLoner(t)
		src, err := source.New(t.Context(), vault.URL+"/data", source.Options{})
		l.must(err)
		lock, err := state.Lock(nil, l.cfg.Out)
		l.must(err)
		defer lock.Close()
		l.must(os.MkdirAll(filepath.Join(state.Dir(l.cfg.Out), "tab", "in the way"), 0o700))

		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		terms := resolve.Terms{ChunkSize: 1000, MaxReads: ceiling, Meter: new(resolve.Meter)}
		_, err = resolve.Release(source.WithOnRetry(ctx, func(error, time.Duration) { stop() }), src, terms, l.cfg.Out, l.cfg.Log)
		if ctx.Err() != nil {
			t.Fatal("it asks the vault again")
		} else if ceiling > 0 {
			if err == nil || reads.Load() > 0 {
				t.Errorf("under a ceiling it made %d reads that it could not count: %v", reads.Load(), err)
			}
			continue
		}
		l.must(err)
		l.cfg.Meter = terms.Meter
		l.run(0, func(n *Node, _ func()) {
			if got, want := n.Status().Reads, n.job.Layout.Chunks()+reads.Load(); got < want {
				t.Errorf("it counts %d reads of %d", got, want)
			}
		})
	}
}

func TestWrongURLsInARowDoNotCostTheTrailerAgain(t *testing.T) {
	var whole bytes.Buffer
	if err := seal.Write(&whole, seal.Subject{Listed: []dataset.File{{}}, ChunkSize: 1000, PieceChunks: 1}, nil); err != nil {
		t.Fatal(err)
	}
	var reads atomic.Int64
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Range") != "" && r.URL.Path == "/right"+seal.Suffix {
			reads.Add(1)
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(whole.Bytes()))
	}))
	defer vault.Close()
	l := newLoner(t)
	lock, err := state.Lock(nil, l.cfg.Out)
	l.must(err)
	defer lock.Close()
	paidAgain := func(paths ...string) error {
		for _, path := range paths {
			src, err := source.New(t.Context(), vault.URL+path, source.Options{})
			l.must(err)
			_, err = resolve.Release(t.Context(), src, resolve.Terms{ChunkSize: 1000}, l.cfg.Out, l.cfg.Log)
			l.must(err)
		}
		if n := reads.Load(); n != 1 {
			return fmt.Errorf("the trailer was read %d times", n)
		}
		return nil
	}
	l.must(paidAgain("/right", "/wrong", "/right"))
	l.must(paidAgain("/wrong", "/worse", "/worst", "/right"))

	l.cfg.Home = l.cfg.Out
	_, err = l.run(0, nil)
	l.must(err)
	if left, _ := filepath.Glob(filepath.Join(state.Dir(l.cfg.Out), "*-of-*")); len(left) > 1 {
		t.Errorf("after done it still keeps %q", left)
	}
}

// The copy is finished, and its night has no read to spare.
func TestARerunAtTheCeilingReadsNoMoreOfTheSealThanShowsWhetherItIsNew(t *testing.T) {
	const chunk = 100
	var whole bytes.Buffer
	if err := seal.Write(&whole, seal.Subject{Listed: []dataset.File{{}}, ChunkSize: 1000, PieceChunks: 1}, nil); err != nil {
		t.Fatal(err)
	}
	footer := int64((whole.Len()-1)/chunk - (whole.Len()-84)/chunk + 1) // chunks
	for name, c := range map[string]struct {
		etag string
		seal []byte
	}{
		"a long trailer under an mtime": {fmt.Sprintf(`"65920080-%x"`, whole.Len()), whole.Bytes()},
		"damage under a strong ETag":    {`"1"`, make([]byte, whole.Len())},
	} {
		l := newLoner(t)
		var reads atomic.Int64
		vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, etag := l.data, `"1"`
			if strings.HasSuffix(r.URL.Path, seal.Suffix) {
				body, etag = c.seal, c.etag
				var from, to int64
				if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to); n == 2 {
					reads.Add(to/chunk - from/chunk + 1)
				}
			}
			w.Header().Set("ETag", etag)
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
		}))
		defer vault.Close()
		src, err := source.New(t.Context(), vault.URL+"/data", source.Options{})
		l.must(err)
		lock, err := state.Lock(nil, l.cfg.Out)
		l.must(err)
		defer lock.Close()
		terms := resolve.Terms{Declaration: job.Declaration{Risk: 1e-9}, ChunkSize: chunk, MaxReads: 100}
		listing, err := resolve.Release(t.Context(), src, terms, l.cfg.Out, l.cfg.Log)
		l.must(err)
		j := l.cfg.Job
		l.cfg.Resolved, err = resolve.Resolve(t.Context(), src, listing, terms, l.cfg.Roster, l.cfg.Out)
		l.must(err)
		l.cfg.Job = j
		l.finishes(int64(len(l.data)))
		first := reads.Swap(0)
		_, err = resolve.Release(t.Context(), src, terms, l.cfg.Out, l.cfg.Log)
		if l.must(err); reads.Load() != footer || first <= footer {
			t.Errorf("%s: the first run read %d chunks, and the next %d, not %d", name, first, reads.Load(), footer)
		}
	}
}
