package sourcetest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/source"
	"mete/internal/source/backend"
	"mete/internal/testport"
)

// NoClouds are the variables that point gs://, az:// and hf:// at a closed port, with no search for credentials.
var NoClouds = map[string]string{
	"STORAGE_EMULATOR_HOST": closedPort, "HF_ENDPOINT": closedPort, "HF_TOKEN": "", "HUGGING_FACE_HUB_TOKEN": "", "HF_TOKEN_PATH": os.DevNull,
	"AZURE_STORAGE_CONNECTION_STRING": "BlobEndpoint=" + closedPort + ";SharedAccessSignature=sig=none",
}

const closedPort = "http://127.0.0.1:1"

// Objects are the contents of a mock store, with a meter.
type Objects struct {
	mu      sync.Mutex
	byName  map[string]Object
	writes  int64
	billed  atomic.Int64 // chunks
	failing atomic.Int64 // so many reads are yet to be refused or cut off, in turn
}

// An Object is one version of a key.
type Object struct {
	Name       string
	Data       []byte
	Generation int64
}

// Store returns the Store that fills s.
func (s *Objects) Store(url string, o source.Options) Store {
	s.byName = map[string]Object{}
	put := func(name string, data []byte) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.writes++
		s.byName[name] = Object{name, data, 17e14 + s.writes}
	}
	return Store{URL: url, Options: o, Put: put, Mkdir: func(name string) { put(name+"/", nil) }, Remove: func(name string) {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.byName, name)
	}}
}

func (s *Objects) Get(name string) (Object, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, ok := s.byName[name]
	return o, ok
}

// Page lists objects in order from a name, and returns the name that the next page starts with.
func (s *Objects) Page(prefix, from string) (page []Object, next string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.byName)) {
		if name < from || !strings.HasPrefix(name, prefix) {
			continue
		} else if len(page) == 1000 {
			return page, name
		}
		page = append(page, s.byName[name])
	}
	return page, ""
}

// Serve sends an object's bytes, and bills any range.
func (s *Objects) Serve(w http.ResponseWriter, r *http.Request, o Object) {
	var first, last int64
	if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); err == nil {
		left := s.failing.Add(-1)
		if left >= 0 && left%2 == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if s.billed.Add(last/Chunk - first/Chunk + 1); left >= 0 {
			w = cutOff{w}
		}
	}
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(o.Data))
}

type cutOff struct{ http.ResponseWriter }

func (w cutOff) Write(b []byte) (int, error) {
	w.ResponseWriter.Write(b[:len(b)/2])
	http.NewResponseController(w.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}

// A Mock imitates one kind of store.
type Mock struct {
	Handler func(*testing.T, *Objects) http.Handler
	// Store says how to reach the handler at an endpoint, with Secret in the credentials.
	Store func(t *testing.T, s *Objects, endpoint string) Store
}

// Listen returns the URL at which h is served.
func Listen(t *testing.T, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL
}

// Start returns an empty store.
func (m Mock) Start(t *testing.T) Store {
	s := new(Objects)
	return m.Store(t, s, Listen(t, m.Handler(t, s)))
}

// At returns the source at a path in a store that h answers for.
func (m Mock) At(t *testing.T, path string, h http.HandlerFunc) source.Source {
	st := m.Store(t, new(Objects), Listen(t, h))
	return MustNew(t, st.URL+path, st.Options)
}

// Suite adds to the plain Suite the checks that need a store which misbehaves.
func (m Mock) Suite(t *testing.T) {
	Suite(t, m.Start)
	for name, check := range map[string]func(*testing.T){"exact meter": m.conformMeter, "redirects": m.conformRedirects, "no listing": m.conformNoListing, "quiet errors": m.conformErrors,
		"renewed credentials": m.conformRenewal, "throttles": m.conformThrottles} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t)
		})
	}
}

func (m Mock) conformMeter(t *testing.T) {
	s, data := new(Objects), RandomBytes(20*Chunk)
	h, requests := m.Handler(t, s), new(atomic.Int64)
	st := m.Store(t, s, Listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		h.ServeHTTP(w, r)
	})))
	st.Options.Traffic = &backend.Traffic{ChunkSize: Chunk}
	st.Put("file", data)
	src := MustNew(t, st.URL+"file", st.Options)
	f := MustList(t, src)[0]
	if counted := st.Options.Traffic.Requests.Load(); counted != requests.Load() {
		t.Errorf("counted %d requests of %d", counted, requests.Load())
	}
	r, books := CountingReader(src)
	got := make([]byte, len(data))
	s.failing.Store(4)
	Must(t, r.Read(t.Context(), f, 0, got, nil))
	if billed := s.billed.Load(); !bytes.Equal(got, data) || books.Load() != billed || billed <= 20 {
		t.Errorf("wrong bytes, or charged %d chunks and billed %d", books.Load(), billed)
	}
}

func (m Mock) conformRedirects(t *testing.T) {
	var reached atomic.Bool
	other := Listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if reached.Store(true); r.Header.Get("Authorization") != "" || strings.Contains(fmt.Sprint(r.URL, r.Header), Secret) {
			t.Errorf("another origin got %v with %v", r.URL, r.Header)
		}
		http.NotFound(w, r)
	}))
	_, err := m.At(t, "file", http.RedirectHandler(other, http.StatusTemporaryRedirect).ServeHTTP).List(t.Context())
	if !reached.Load() {
		t.Errorf("the redirect was not followed: %v", err)
	}
}

// An answer that is no listing must not pass for an empty last page.
func (m Mock) conformNoListing(t *testing.T) {
	for _, body := range []string{"", "{}", "null", "<html>Back soon</html>"} {
		if _, err := m.At(t, "tree/", Canned(http.StatusOK, body)).List(t.Context()); err == nil || source.Fatal(err) {
			t.Errorf("%q: %v", body, err)
		}
	}
}

func (m Mock) conformErrors(t *testing.T) {
	_, denied := m.At(t, "tree/", func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, fmt.Sprint(r.URL, r.Header), http.StatusForbidden)
	}).List(t.Context())
	_, dropped := m.At(t, "tree/", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }).List(t.Context())
	if !errors.Is(denied, source.ErrDenied) || dropped == nil || source.Fatal(dropped) || strings.Contains(fmt.Sprint(denied, dropped), Secret) {
		t.Errorf("a denial: %v; a hang-up: %v", denied, dropped)
	}
}

// conformRenewal begins with credentials whose secret has lapsed.
func (m Mock) conformRenewal(t *testing.T) {
	st := m.Start(t)
	st.Put("file", []byte("data"))
	valid, err := os.ReadFile(st.Options.CredentialsFile)
	Must(t, err)
	Must(t, os.WriteFile(st.Options.CredentialsFile, bytes.ReplaceAll(valid, []byte(Secret), []byte("lapsed")), 0o600))
	src := MustNew(t, st.URL+"file", st.Options)
	if _, err := ListToTheEnd(t, src); !errors.Is(err, source.ErrDenied) {
		t.Fatalf("with the old credentials: %v", err)
	}
	Must(t, os.WriteFile(st.Options.CredentialsFile, valid, 0o600))
	if _, err := ListToTheEnd(t, src); err != nil {
		t.Errorf("with the new credentials: %v", err)
	}
}

func (m Mock) conformThrottles(t *testing.T) {
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		if _, err := m.At(t, "tree/", Canned(status, "")).List(t.Context()); !backend.Busy(err) || source.Fatal(err) {
			t.Errorf("%d: %v", status, err)
		}
	}
}

// StartEmulator runs a program until the test ends, or skips the test if that is not installed. The last of
// args is the flag that takes a port. It returns the address once something listens there.
func StartEmulator(t *testing.T, env []string, program string, args ...string) string {
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	address := testport.Reserve()
	_, port, _ := net.SplitHostPort(address)
	cmd := exec.CommandContext(t.Context(), program, append(args, port)...)
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), env...)
	Must(t, cmd.Start())
	ended := make(chan struct{})
	go func() { cmd.Wait(); close(ended) }()
	t.Cleanup(func() { <-ended })
	for {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			return address
		}
		select {
		case <-ended:
			t.Fatalf("%s: %v", program, cmd.ProcessState)
		case <-time.After(20 * time.Millisecond):
		}
	}
}
