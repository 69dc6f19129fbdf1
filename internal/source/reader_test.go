package source_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/source"
	"mete/internal/source/backend"
	. "mete/internal/source/sourcetest"
	"mete/internal/vault"
)

func generatedVault(t *testing.T, size int64, faults vault.Faults) (*vault.Vault, []byte) {
	data := vault.Generate(size, 1)
	v, err := vault.New(vault.Config{Data: data, ChunkSize: Chunk, Faults: faults})
	Must(t, err)
	object, err := data.Open(vault.GeneratedName)
	Must(t, err)
	want, err := io.ReadAll(io.NewSectionReader(object, 0, size))
	Must(t, err)
	return v, want
}

func TestFlakyVault(t *testing.T) {
	t.Parallel()
	const piece = 20 * Chunk
	v, want := generatedVault(t, 64*piece-1, vault.Faults{Cut: 0.3, Hang: 0.1})
	src := MustNew(t, Serve(t, v)+vault.GeneratedName)
	f := MustList(t, src)[0]
	if _, _, err := src.Seal(t.Context()); err != nil || v.Bill().Chunks != 0 {
		t.Fatalf("looking cost %d chunks, error %v", v.Bill().Chunks, err)
	}
	r, books := CountingReader(src)
	r.IdleTimeout = 100 * time.Millisecond
	var retries atomic.Int64
	r.OnRetry = func(error, time.Duration) { retries.Add(1) }
	got := make([]byte, len(want))
	var group errgroup.Group
	for off := 0; off < len(want); off += piece {
		group.Go(func() error {
			buf, last := got[off:min(off+piece, len(got))], 0
			return r.Read(t.Context(), f, int64(off), buf, func(n int) {
				if n != min(last+Chunk, len(buf)) || !bytes.Equal(buf[:n], want[off:off+n]) {
					t.Errorf("at %d: progress went from %d to %d, or its bytes are wrong", off, last, n)
				}
				last = n
			})
		})
	}
	Must(t, group.Wait())
	if !bytes.Equal(got, want) || retries.Load() == 0 {
		t.Errorf("wrong bytes, or no fault struck (%d retries)", retries.Load())
	}
	if billed := v.Bill().Chunks; billed > books.Load() {
		t.Errorf("billed %d chunks but charged only %d", billed, books.Load())
	}
}

func TestRefusalsAreRefunded(t *testing.T) {
	t.Parallel()
	v, _ := generatedVault(t, 3*Chunk, vault.Faults{})
	live := MustNew(t, Serve(t, v)+vault.GeneratedName)
	f := MustList(t, live)[0]
	v.SetOutage(true)
	for name, src := range map[string]source.Source{"outage": live, "nobody listens": MustNew(t, "http://127.0.0.1:1/file")} {
		ctx, cancel := context.WithCancel(t.Context())
		r, books := CountingReader(src)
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
	t.Parallel()
	v, _ := generatedVault(t, Chunk, vault.Faults{})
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
	src := MustNew(t, Serve(t, http.RedirectHandler(store.URL+"/"+vault.GeneratedName, http.StatusFound))+vault.GeneratedName)
	f := MustList(t, src)[0]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r, books := CountingReader(src)
	failures := 0
	r.OnRetry = func(error, time.Duration) {
		if failures++; failures == 3 {
			cancel()
		}
	}
	if err := r.Read(ctx, f, 0, make([]byte, Chunk), nil); !errors.Is(err, context.Canceled) || books.Load() != 1 {
		t.Errorf("one request reached the store, and %d were charged (%v)", books.Load(), err)
	}
}

// Left to itself, net/http resends a request that a kept connection dropped.
func TestDroppedRequestIsCharged(t *testing.T) {
	t.Parallel()
	v, _ := generatedVault(t, Chunk, vault.Faults{})
	var gets atomic.Int64
	src := MustNew(t, Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && gets.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		v.ServeHTTP(w, r)
	}))+vault.GeneratedName)
	r, books := CountingReader(src)
	Must(t, r.Read(t.Context(), MustList(t, src)[0], 0, make([]byte, Chunk), nil))
	if gets.Load() != 2 || books.Load() != 2 {
		t.Errorf("%d requests reached the vault, and %d were charged", gets.Load(), books.Load())
	}
}

func TestConnectionsAreKept(t *testing.T) {
	t.Parallel()
	v, _ := generatedVault(t, Chunk, vault.Faults{})
	var clients sync.Map
	var connections atomic.Int64
	src := MustNew(t, Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, known := clients.LoadOrStore(r.RemoteAddr, true); !known {
			connections.Add(1)
		}
		v.ServeHTTP(w, r)
	}))+vault.GeneratedName)
	f := MustList(t, src)[0]
	r, _ := CountingReader(src)
	for range 20 {
		var group errgroup.Group
		for range backend.Concurrency {
			group.Go(func() error { return r.Read(t.Context(), f, 0, make([]byte, Chunk), nil) })
		}
		Must(t, group.Wait())
	}
	if n := connections.Load(); n > 2*backend.Concurrency { // dials that lose a race leave spares
		t.Errorf("%d connections for 20 rounds of %d reads", n, backend.Concurrency)
	}
}

// A script is a Source on the fake clock. It notes where each request starts,
// sends a byte after each gap, and ends a body early at cutAfter bytes.
type script struct {
	source.Source
	gap      time.Duration
	cutAfter int64
	starts   []int64
}

func (s *script) Open(ctx context.Context, _ dataset.File, off, n int64) (*source.Answer, error) {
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
	return source.Local(r), nil
}

func TestResumesAtFirstMissingChunk(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		src := &script{cutAfter: 5}
		var charges []int
		r := &source.Reader{Source: src, ChunkSize: 2, Charge: func(_ context.Context, n int) error { charges = append(charges, n); return nil }}
		buf := make([]byte, 11)
		Must(t, r.Read(t.Context(), dataset.File{}, 10, buf, nil))
		if !slices.Equal(src.starts, []int64{10, 14, 18}) || !slices.Equal(charges, []int{6, 4, 2}) ||
			!bytes.Equal(buf, []byte{10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20}) {
			t.Errorf("requests from %v, charges %v, bytes %v", src.starts, charges, buf)
		}
	})
}

func TestSlowThrottleIsLearnedOnce(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		src := &script{gap: 3 * source.DefaultIdleTimeout}
		r := &source.Reader{Source: src, ChunkSize: 1}
		for _, off := range []int64{0, 5, 10} {
			Must(t, r.Read(t.Context(), dataset.File{}, off, make([]byte, 5), nil))
		}
		if !slices.Equal(src.starts, []int64{0, 0, 0, 5, 10}) {
			t.Errorf("requests from %v", src.starts)
		}
	})
}

func TestSlowCallerIsNotAHungVault(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		src := &script{gap: time.Second}
		r := &source.Reader{Source: src, ChunkSize: 1}
		Must(t, r.Read(t.Context(), dataset.File{}, 0, make([]byte, 5), func(int) { time.Sleep(time.Hour) }))
		if len(src.starts) != 1 {
			t.Errorf("requests from %v", src.starts)
		}
	})
}

func TestChargeCanRefuse(t *testing.T) {
	t.Parallel()
	src, broke := &script{}, errors.New("over budget")
	r := &source.Reader{Source: src, ChunkSize: 1, Charge: func(context.Context, int) error { return broke }}
	if err := r.Read(t.Context(), dataset.File{}, 0, make([]byte, 1), nil); err != broke || len(src.starts) != 0 {
		t.Errorf("%d requests, error %v", len(src.starts), err)
	}
}

// The read is called off at the last moment: charged for, and with a connection ready.
func TestAReadThatIsCalledOffSendsNothingMore(t *testing.T) {
	t.Parallel()
	var requests atomic.Int64
	src := MustNew(t, Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		Canned(206, "a", "ETag", `"v"`, "Content-Range", "bytes 0-0/1")(w, r)
	}))+"file")
	r, f := &source.Reader{Source: src, ChunkSize: 1}, dataset.File{Size: 1, Object: "/file", Version: `"v"`}
	const rounds = 20
	for range rounds {
		Must(t, r.Read(t.Context(), f, 0, make([]byte, 1), nil))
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
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		src := MustNew(t, "http://vault/file", source.Options{Dial: func(context.Context, string, string) (net.Conn, error) { return near, nil }})
		wanted, callOff := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() {
			r := &source.Reader{Source: src, ChunkSize: 1}
			ended <- r.ReadWhile(t.Context(), wanted, dataset.File{Size: 1, Object: "/file", Version: `"v"`}, 0, make([]byte, 1), nil)
		}()
		_, err := http.ReadRequest(bufio.NewReader(far))
		Must(t, err)

		callOff()
		time.Sleep(source.DefaultIdleTimeout / 2)
		if len(ended) > 0 {
			t.Fatal("it ends while its request may be on its way")
		}
		io.WriteString(far, "HTTP/1.1 206")
		if synctest.Wait(); len(ended) == 0 {
			t.Error("it waits for more than the start of the answer")
		}
	})
}

func TestMain(m *testing.M) { Main(m) }

// An upload's part, and so a piece, may begin inside one of the vault's chunks.
func TestACutReadResumesWhereOneOfTheVaultsChunksBegins(t *testing.T) {
	t.Parallel()
	const from, cut = Chunk / 2, 2*Chunk + Chunk/4
	data := RandomBytes(5 * Chunk)
	var resumed atomic.Value
	src := MustNew(t, Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		content := data
		if asked := r.Header.Get("Range"); strings.HasPrefix(asked, fmt.Sprint("bytes=", from, "-")) {
			content = data[:cut]
		} else if asked != "" {
			resumed.Store(asked)
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "a.bin", time.Time{}, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(data))))
	}))+"file")
	reader, _ := CountingReader(src)
	got := make([]byte, len(data)-from)
	Must(t, reader.Read(t.Context(), MustList(t, src)[0], from, got, nil))
	if want := fmt.Sprint("bytes=", 2*Chunk, "-", len(data)-1); resumed.Load() != want || !bytes.Equal(got, data[from:]) {
		t.Errorf("it went on with %v, not %s, or its bytes are wrong", resumed.Load(), want)
	}
}
