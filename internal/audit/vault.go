package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A Vault serves /data, or a tree in any folder, and records each chunk under its reader's name.
type Vault struct {
	Record   *Record
	Data     Dataset
	Seal     []byte // served as /data.seal or /data/.mete.seal, if any
	Checksum bool
	Source   string // the kind of vault that it plays; "" is a web server that lists in JSON
	Parts    []int  // see Night

	outages, flaky atomic.Int32 // how many of each are under way

	mu       sync.Mutex // also for Data and Seal, once it serves
	withheld []int      // chunks that nobody gets for now
	rate     rate.Limit
	readers  map[string]*rate.Limiter
	barred   map[string]bool
}

// Throttle sets the chunks a second that each reader gets.
func (v *Vault) Throttle(chunks float64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.rate = rate.Limit(chunks)
	for _, reader := range v.readers {
		reader.SetLimit(v.rate)
	}
}

// publish replaces the data and its seal at once.
func (v *Vault) publish(data Dataset, seal []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.Data, v.Seal = data, seal
	v.Record.Add(Entry{Kind: Published, Text: data.SHA256()})
}

func (v *Vault) version() (data Dataset, seal []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.Data, v.Seal
}

// noteServed records a chunk of data, which may have been replaced since it was asked for.
func (v *Vault) noteServed(data Dataset, e Entry) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if data.release != v.Data.release {
		e.Text = replaced
	}
	v.Record.Add(e)
}

// withhold makes reads of these chunks hang, until the next call.
func (v *Vault) withhold(chunks ...int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.withheld = chunks
}

func (v *Vault) withholds(chunk int) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Contains(v.withheld, chunk)
}

// Note records an entry. It also keeps chunks from a peer that is to be alone.
func (v *Vault) Note(e Entry) {
	if e.Kind == Launched || e.Kind == Alone {
		v.mu.Lock()
		if v.barred == nil {
			v.barred = map[string]bool{}
		}
		v.barred[e.Peer] = e.Kind == Alone
		v.mu.Unlock()
	}
	v.Record.Add(e)
}

func (v *Vault) admit(reader string) (throttle *rate.Limiter, barred bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.readers == nil {
		v.readers = map[string]*rate.Limiter{}
	}
	if v.readers[reader] == nil {
		v.readers[reader] = rate.NewLimiter(v.rate, 1+int(v.rate/20))
	}
	return v.readers[reader], v.barred[reader]
}

type connKey struct{}

// NewServer returns a server that lets a Vault within the handler see its connections.
func NewServer(h http.Handler) *http.Server {
	return &http.Server{Handler: h, ConnContext: func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, c)
	}}
}

// ServeHTTP takes the request's user name for the reader's.
func (v *Vault) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reader, _, _ := r.BasicAuth()
	v.serve(w, r, reader)
}

func (v *Vault) serve(w http.ResponseWriter, r *http.Request, reader string) {
	// On a busy machine a request can wait here for longer than its piece takes to be saved.
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	waited := sinceArrival(conn)
	asked := v.Record.now() - waited
	data, seal := v.version()
	_, barred := v.admit(reader)
	if v.outages.Load() > 0 {
		if v.Source == fromHTML && r.Method == http.MethodHead {
			v.Note(Entry{Peer: reader, Kind: Unconfirmed})
		}
		if rand.IntN(2) == 0 {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	f := dialects[v.Source](exchange{w, r, data.withSeal(seal), v.Checksum, v.Parts})
	if f == nil {
		return
	}
	var from, last int
	fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &last)
	kind := Served
	if v.Source == fromHTML && f.name == sealName && last == len(f.bytes)-1 && last-from < 2*data.ChunkSize {
		kind = SealChecked
	}
	switch {
	case barred && kind == Served && len(f.bytes) > 0 && r.Method == http.MethodGet:
		w.WriteHeader(http.StatusServiceUnavailable)
	case r.Header.Get("If-Match") != "" && r.Header.Get("If-Match") != w.Header().Get("ETag"):
		w.WriteHeader(http.StatusPreconditionFailed)
	case r.Method == http.MethodHead:
		w.Header().Set("Content-Length", fmt.Sprint(len(f.bytes)))
	case r.Header.Get("Range") == "" || from > last || last >= len(f.bytes):
		w.Header().Set("Content-Range", fmt.Sprint("bytes */", len(f.bytes)))
		w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
	default:
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, last, len(f.bytes)))
		w.Header().Set("Content-Length", fmt.Sprint(last+1-from))
		w.WriteHeader(http.StatusPartialContent)
		for size := data.ChunkSize; from <= last; {
			if !v.await(r.Context(), reader, data, f.firstChunk+from/size) {
				panic(http.ErrAbortHandler)
			}
			rest := len(v.Parts) == 1 && from/v.Parts[0]*v.Parts[0] > from/size*size
			v.noteServed(data, Entry{Peer: reader, Kind: kind, N: f.firstChunk + from/size, Asked: asked, Rest: rest})
			end := min((from/size+1)*size, last+1)
			w.Write(f.bytes[from:end])
			http.NewResponseController(w).Flush()
			from = end
		}
	}
}

// await returns when a chunk is due, or reports false if the answer is to be cut short.
func (v *Vault) await(ctx context.Context, reader string, data Dataset, chunk int) bool {
	for ctx.Err() == nil && (v.withholds(chunk) || reader == mistaken && chunk < data.Chunks()) {
		sleep(ctx, 20*time.Millisecond)
	}
	throttle, _ := v.admit(reader)
	return throttle.Wait(ctx) == nil && v.outages.Load() == 0 && (v.flaky.Load() == 0 || rand.IntN(6) != 0)
}
