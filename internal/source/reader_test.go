package source

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/vault"
)

const chunk = 1000

// countingReader returns a Reader and its charges less its refunds.
func countingReader(src Source) (*Reader, *atomic.Int64) {
	books := new(atomic.Int64)
	return &Reader{
		Source: src, ChunkSize: chunk,
		Charge: func(_ context.Context, n int) error { books.Add(int64(n)); return nil },
		Refund: func(n int) { books.Add(-int64(n)) },
	}, books
}

func generatedVault(t *testing.T, size int64, faults vault.Faults) (*vault.Vault, []byte) {
	data := vault.Generate(size, 1)
	v, err := vault.New(vault.Config{Data: data, ChunkSize: chunk, Faults: faults})
	must(t, err)
	object, err := data.Open(vault.GeneratedName)
	must(t, err)
	want, err := io.ReadAll(io.NewSectionReader(object, 0, size))
	must(t, err)
	return v, want
}

func TestFlakyVault(t *testing.T) {
	const piece = 20 * chunk
	v, want := generatedVault(t, 64*piece-1, vault.Faults{Cut: 0.3, Hang: 0.1})
	src := mustNew(t, serve(t, v)+vault.GeneratedName)
	f := mustList(t, src)[0]
	if _, _, err := src.Seal(t.Context()); err != nil || v.Bill().Chunks != 0 {
		t.Fatalf("looking cost %d chunks, error %v", v.Bill().Chunks, err)
	}
	r, books := countingReader(src)
	r.IdleTimeout = 100 * time.Millisecond
	var retries atomic.Int64
	r.OnRetry = func(error, time.Duration) { retries.Add(1) }
	got := make([]byte, len(want))
	var group errgroup.Group
	for off := 0; off < len(want); off += piece {
		group.Go(func() error {
			buf, last := got[off:min(off+piece, len(got))], 0
			return r.Read(t.Context(), f, int64(off), buf, func(n int) {
				if n != min(last+chunk, len(buf)) || !bytes.Equal(buf[:n], want[off:off+n]) {
					t.Errorf("at %d: progress went from %d to %d, or its bytes are wrong", off, last, n)
				}
				last = n
			})
		})
	}
	must(t, group.Wait())
	if !bytes.Equal(got, want) || retries.Load() == 0 {
		t.Errorf("wrong bytes, or no fault struck (%d retries)", retries.Load())
	}
	if billed := v.Bill().Chunks; billed > books.Load() {
		t.Errorf("billed %d chunks but charged only %d", billed, books.Load())
	}
}

func TestRefusalsAreRefunded(t *testing.T) {
	v, _ := generatedVault(t, 3*chunk, vault.Faults{})
	live := mustNew(t, serve(t, v)+vault.GeneratedName)
	f := mustList(t, live)[0]
	v.SetOutage(true)
	for name, src := range map[string]Source{"outage": live, "nobody listens": mustNew(t, "http://127.0.0.1:1/file")} {
		ctx, cancel := context.WithCancel(t.Context())
		r, books := countingReader(src)
		r.OnRetry = func(_ error, wait time.Duration) {
			if src == live && wait < time.Second {
				t.Errorf("waiting %v, less than Retry-After", wait)
			}
			cancel()
		}
		if err := r.Read(ctx, f, 0, make([]byte, f.Size), nil); !errors.Is(err, context.Canceled) || books.Load() != 0 {
			t.Errorf("%s: charged %d, error %v", name, books.Load(), err)
		}
		cancel()
	}
}

// The store dies with a request in hand, which it may have billed, and then stays down.
func TestARedirectToAStoreThatIsDownIsRefunded(t *testing.T) {
	v, _ := generatedVault(t, chunk, vault.Faults{})
	var store *httptest.Server
	store = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			store.Listener.Close()
			panic(http.ErrAbortHandler)
		}
		v.ServeHTTP(w, r)
	}))
	store.Start()
	defer store.Close()
	src := mustNew(t, serve(t, http.RedirectHandler(store.URL+"/"+vault.GeneratedName, http.StatusFound))+vault.GeneratedName)
	f := mustList(t, src)[0]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r, books := countingReader(src)
	failures := 0
	r.OnRetry = func(error, time.Duration) {
		if failures++; failures == 3 {
			cancel()
		}
	}
	if err := r.Read(ctx, f, 0, make([]byte, chunk), nil); !errors.Is(err, context.Canceled) || books.Load() != 1 {
		t.Errorf("one request reached the store, and %d were charged (%v)", books.Load(), err)
	}
}

// Left to itself, net/http resends a request that a kept connection dropped.
func TestDroppedRequestIsCharged(t *testing.T) {
	v, _ := generatedVault(t, chunk, vault.Faults{})
	var gets atomic.Int64
	src := mustNew(t, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && gets.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		v.ServeHTTP(w, r)
	}))+vault.GeneratedName)
	r, books := countingReader(src)
	must(t, r.Read(t.Context(), mustList(t, src)[0], 0, make([]byte, chunk), nil))
	if gets.Load() != 2 || books.Load() != 2 {
		t.Errorf("%d requests reached the vault, and %d were charged", gets.Load(), books.Load())
	}
}

func TestConnectionsAreKept(t *testing.T) {
	v, _ := generatedVault(t, chunk, vault.Faults{})
	var clients sync.Map
	var connections atomic.Int64
	src := mustNew(t, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, known := clients.LoadOrStore(r.RemoteAddr, true); !known {
			connections.Add(1)
		}
		v.ServeHTTP(w, r)
	}))+vault.GeneratedName)
	f := mustList(t, src)[0]
	r, _ := countingReader(src)
	for range 20 {
		var group errgroup.Group
		for range keptConnections {
			group.Go(func() error { return r.Read(t.Context(), f, 0, make([]byte, chunk), nil) })
		}
		must(t, group.Wait())
	}
	if n := connections.Load(); n > 2*keptConnections { // dials that lose a race leave spares
		t.Errorf("%d connections for 20 rounds of %d reads", n, keptConnections)
	}
}

// A script is a Source on the fake clock. It notes where each request starts,
// sends a byte after each gap, and ends a body early at cutAfter bytes.
type script struct {
	Source
	gap      time.Duration
	cutAfter int64
	starts   []int64
}

func (s *script) Open(ctx context.Context, _ dataset.File, off, n int64) (io.ReadCloser, error) {
	s.starts = append(s.starts, off)
	if s.cutAfter > 0 {
		n = min(n, s.cutAfter)
	}
	r, w := io.Pipe()
	go func() {
		defer w.Close()
		for i := range n {
			select {
			case <-ctx.Done():
				return
			case <-time.After(s.gap):
				w.Write([]byte{byte(off + i)})
			}
		}
	}()
	return r, nil
}

func TestResumesAtFirstMissingChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		src := &script{cutAfter: 5}
		var charges []int
		r := &Reader{Source: src, ChunkSize: 2, Charge: func(_ context.Context, n int) error { charges = append(charges, n); return nil }}
		buf := make([]byte, 11)
		must(t, r.Read(t.Context(), dataset.File{}, 10, buf, nil))
		if !slices.Equal(src.starts, []int64{10, 14, 18}) || !slices.Equal(charges, []int{6, 4, 2}) ||
			!bytes.Equal(buf, []byte{10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20}) {
			t.Errorf("requests from %v, charges %v, bytes %v", src.starts, charges, buf)
		}
	})
}

func TestSlowThrottleIsLearnedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		src := &script{gap: 3 * defaultIdleTimeout}
		r := &Reader{Source: src, ChunkSize: 1}
		for _, off := range []int64{0, 5, 10} {
			must(t, r.Read(t.Context(), dataset.File{}, off, make([]byte, 5), nil))
		}
		if !slices.Equal(src.starts, []int64{0, 0, 0, 5, 10}) {
			t.Errorf("requests from %v", src.starts)
		}
	})
}

func TestSlowCallerIsNotAHungVault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		src := &script{gap: time.Second}
		r := &Reader{Source: src, ChunkSize: 1}
		must(t, r.Read(t.Context(), dataset.File{}, 0, make([]byte, 5), func(int) { time.Sleep(time.Hour) }))
		if len(src.starts) != 1 {
			t.Errorf("requests from %v", src.starts)
		}
	})
}

func TestChargeCanRefuse(t *testing.T) {
	src, broke := &script{}, errors.New("over budget")
	r := &Reader{Source: src, ChunkSize: 1, Charge: func(context.Context, int) error { return broke }}
	if err := r.Read(t.Context(), dataset.File{}, 0, make([]byte, 1), nil); err != broke || len(src.starts) != 0 {
		t.Errorf("%d requests, error %v", len(src.starts), err)
	}
}

func TestRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
			if got := retryAfter(header); got > want || got <= want-time.Second {
				t.Errorf("Retry-After %q: %v", header, got)
			}
		}
	})
}

// The read is called off at the last moment: charged for, and with a connection ready.
func TestAReadThatIsCalledOffSendsNothingMore(t *testing.T) {
	var requests atomic.Int64
	src := mustNew(t, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		canned(206, "a", "ETag", `"v"`, "Content-Range", "bytes 0-0/1")(w, r)
	}))+"file")
	r, f := &Reader{Source: src, ChunkSize: 1}, dataset.File{Size: 1, Object: "/file", Version: `"v"`}
	const rounds = 20
	for range rounds {
		must(t, r.Read(t.Context(), f, 0, make([]byte, 1), nil))
		wanted, callOff := context.WithCancel(t.Context())
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GetConn: func(string) { callOff() }})
		if err := r.ReadWhile(ctx, wanted, f, 0, make([]byte, 1), nil); !errors.Is(err, context.Canceled) {
			t.Errorf("it ends with %v", err)
		}
	}
	if n := requests.Load(); n != rounds {
		t.Errorf("the vault got %d requests, of which %d were wanted", n, rounds)
	}
}

func TestAReadThatIsCalledOffEndsWithTheVaultsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		src := mustNew(t, "http://vault/file").(*httpSource)
		src.client.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return near, nil }}
		wanted, callOff := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() {
			r := &Reader{Source: src, ChunkSize: 1}
			ended <- r.ReadWhile(t.Context(), wanted, dataset.File{Size: 1, Object: "/file", Version: `"v"`}, 0, make([]byte, 1), nil)
		}()
		_, err := http.ReadRequest(bufio.NewReader(far))
		must(t, err)

		callOff()
		time.Sleep(defaultIdleTimeout / 2)
		if len(ended) > 0 {
			t.Fatal("it ends while its request may be on its way")
		}
		io.WriteString(far, "HTTP/1.1 206")
		if synctest.Wait(); len(ended) == 0 {
			t.Error("it waits for more than the start of the answer")
		}
	})
}
