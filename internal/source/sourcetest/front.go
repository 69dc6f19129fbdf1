package sourcetest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/backend"
)

// The checks in this file put a front end before a store of any kind, which misbehaves as real ones do.

// A front passes all of a source's requests on to its store, unless its intercept answers them.
type front struct {
	intercept   atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	billed      atomic.Int64 // the chunks in the answers to ranges
	connections atomic.Int64
}

// behindFront returns the source at a path of a store. It skips the test for a store that does not speak HTTP.
func behindFront(t *testing.T, st Store, path string) (source.Source, *front) {
	if _, local := source.LocalPath(st.URL); local {
		t.Skip("a folder has no front end")
	}
	f, way := new(front), &http.Transport{DialContext: OnlyLoopback(t), DisableCompression: true}
	proxy := &httputil.ReverseProxy{Transport: way, ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
		Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", r.In.Host },
		ModifyResponse: func(resp *http.Response) error {
			var first, last int64
			if _, err := fmt.Sscanf(resp.Header.Get("Content-Range"), "bytes %d-%d", &first, &last); err == nil {
				f.billed.Add(last/Chunk - first/Chunk + 1)
			}
			return nil
		}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if intercept := f.intercept.Load(); intercept == nil || !(*intercept)(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(way.CloseIdleConnections)
	t.Cleanup(server.Close)
	st.Options.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) {
		f.connections.Add(1)
		return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
	}
	return MustNew(t, st.URL+path, st.Options), f
}

// onRange has the front show intercept each request for a range, with the name of the header that has it.
func (f *front) onRange(intercept func(w http.ResponseWriter, r *http.Request, header string) bool) {
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		for _, header := range []string{"Range", "X-Ms-Range"} {
			if r.Header.Get(header) != "" {
				return intercept(w, r, header)
			}
		}
		return false
	}))
}

// skipIfSigned skips a test that changes the range of a request, if the store would find that its signature no longer fits.
func skipIfSigned(t *testing.T, st Store) {
	if st.ChecksSignatures {
		t.Skip("the range is signed")
	}
}

func conformShortAnswers(t *testing.T, st Store) {
	skipIfSigned(t, st)
	const chunks = 40
	data := RandomBytes(chunks*Chunk - 7)
	st.Put("file", data)
	// The first answer ends inside a chunk, which is then billed twice. Under a cap of less than a chunk, each is billed for every part.
	for most, bill := range map[int64]int64{3*Chunk + 276: chunks + 1, 4 * Chunk: chunks, Chunk / 2: 2 * chunks} {
		src, front := behindFront(t, st, "file")
		f := MustList(t, src)[0]
		front.onRange(func(_ http.ResponseWriter, r *http.Request, header string) bool {
			var first, last int64
			fmt.Sscanf(r.Header.Get(header), "bytes=%d-%d", &first, &last)
			r.Header.Set(header, fmt.Sprintf("bytes=%d-%d", first, min(last, first+most-1)))
			return false
		})
		r, books := CountingReader(src)
		r.OnRetry = func(err error, _ time.Duration) { t.Errorf("a short answer was taken for a failure: %v", err) }
		got := make([]byte, len(data))
		Must(t, r.Read(t.Context(), f, 0, got, func(n int) {
			if n%Chunk != 0 && n != len(data) || !bytes.Equal(got[:n], data[:n]) {
				t.Errorf("the first %d bytes were passed on, which are wrong or end inside a chunk", n)
			}
		}))
		if !bytes.Equal(got, data) || books.Load() != bill || front.billed.Load() != bill {
			t.Errorf("with a cap of %d: wrong bytes, or %d chunks charged and %d billed, and not %d", most, books.Load(), front.billed.Load(), bill)
		}
	}
}

func conformIgnoredRanges(t *testing.T, st Store) {
	skipIfSigned(t, st)
	data := RandomBytes(10 * Chunk)
	st.Put("file", data)
	src, front := behindFront(t, st, "file")
	f := MustList(t, src)[0]
	var ignores atomic.Bool
	front.onRange(func(_ http.ResponseWriter, r *http.Request, header string) bool {
		if ignores.Load() {
			r.Header.Del(header)
		}
		return false
	})
	r, books := CountingReader(src)
	r.OnRetry = func(error, time.Duration) { ignores.Store(false) }
	got := make([]byte, Chunk)
	ignores.Store(true)
	Must(t, r.Read(t.Context(), f, Chunk, got, nil))
	if !bytes.Equal(got, data[Chunk:2*Chunk]) || books.Load() != 11 {
		t.Errorf("wrong bytes, or %d chunks were charged for a whole file and a chunk", books.Load())
	}
	for range 10 {
		ignores.Store(true)
		if err := r.Read(t.Context(), f, Chunk, got, nil); errors.Is(err, source.ErrUnsupported) {
			return
		}
	}
	t.Error("a server that keeps ignoring ranges is paid without end")
}

func conformAnnouncedLimit(t *testing.T, st Store) {
	st.Put("tree/a", []byte("a"))
	st.Put("tree/b", []byte("b"))
	src, front := behindFront(t, st, "tree/")
	files := MustList(t, src)
	var requests atomic.Int64
	front.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		requests.Add(1)
		Canned(http.StatusTooManyRequests, "", "RateLimit", `"resolvers";r=0;t=300`)(w, r)
		return true
	}))
	_, first := src.Open(t.Context(), files[0], 0, 1)
	_, second := src.Open(t.Context(), files[1], 0, 1)
	_, third := src.Stat(t.Context(), "a")
	for _, err := range []error{first, second, third} {
		if r, ok := errors.AsType[*backend.Refusal](err); !ok || !backend.Busy(err) || source.Fatal(err) || r.RetryAfter < 4*time.Minute {
			t.Errorf("the wait was not passed on: %v", err)
		}
	}
	if requests.Load() != 1 || !strings.Contains(fmt.Sprint(first), "5m0s") {
		t.Errorf("%d requests were sent, and the first error is: %v", requests.Load(), first)
	}
}

func conformKeptConnections(t *testing.T, st Store) {
	const readers, chunks = 2, 100
	data := RandomBytes(chunks * Chunk)
	st.Put("file", data)
	src, front := behindFront(t, st, "file")
	f := MustList(t, src)[0]
	r, _ := CountingReader(src)
	got := make([]byte, len(data))
	var group errgroup.Group
	group.SetLimit(readers)
	for off := 0; off < len(data); off += Chunk {
		group.Go(func() error { return r.Read(t.Context(), f, int64(off), got[off:off+Chunk], nil) })
	}
	if err := group.Wait(); err != nil || !bytes.Equal(got, data) || front.connections.Load() > chunks/4 {
		t.Errorf("wrong bytes, or the error %v, or %d connections for %d reads", err, front.connections.Load(), chunks)
	}
}

func conformRefusedFile(t *testing.T, st Store) {
	for _, name := range []string{"a", "b", "closed", "d"} {
		st.Put("tree/"+name, RandomBytes(2*Chunk+len(name)))
	}
	for what, c := range map[string]struct {
		denied, lacking string // an empty one stands for all names
		stops           bool
	}{
		"one file is denied":             {denied: "closed", stops: true},
		"only that one is lacking":       {denied: "closed", lacking: "closed", stops: true},
		"the peer has the denied file":   {denied: "closed", lacking: "a"},
		"this peer may read no file":     {},
		"every file is served as it was": {denied: "none"},
	} {
		src, front := behindFront(t, st, "tree/")
		files := MustList(t, src)
		isStore := !strings.HasPrefix(st.URL, "http") // and so may answer the HEAD of an object that it will not send
		front.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
			denied := strings.HasSuffix(r.URL.Path, c.denied) && (r.Method == http.MethodGet || !isStore)
			if denied {
				Canned(http.StatusForbidden, "<Error><Code>AccessDenied</Code></Error>")(w, r)
			}
			return denied
		}))
		r, books := CountingReader(src)
		err := r.FindRefused(t.Context(), dataset.ListOf(files), func(file int) bool { return cmp.Or(c.lacking, files[file].Name) == files[file].Name }, func() bool { return true })
		if errors.Is(err, source.ErrDenied) != c.stops || c.stops && !strings.Contains(err.Error(), "closed") || books.Load()+front.billed.Load() != 0 {
			t.Errorf("%s: %v, with %d chunks charged and %d billed", what, err, books.Load(), front.billed.Load())
		}
	}
}
