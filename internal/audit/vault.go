package audit

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A Dataset is random bytes: one file, or a tree of two.
type Dataset struct {
	Bytes     []byte
	ChunkSize int
	Steady    int // in a tree, the chunks of the first file, which no version changes
	release   int // how many versions came before it
}

type file struct {
	name       string // "" unless it is in a tree
	firstChunk int
	bytes      []byte
}

func (d Dataset) asTree() Dataset {
	d.Steady = d.Chunks() / 2
	return d
}

func (d Dataset) files() []file {
	if d.Steady == 0 {
		return []file{{bytes: d.Bytes}}
	}
	cut := d.Steady * d.ChunkSize
	return []file{{"archive", 0, d.Bytes[:cut]}, {"news", d.Steady, d.Bytes[cut:]}}
}

// next returns a tree's next version, whose second file has other bytes.
func (d Dataset) next() Dataset {
	d.release++
	d.Bytes = slices.Clone(d.Bytes)
	rand.NewChaCha8(sha256.Sum256(d.Bytes)).Read(d.Bytes[d.Steady*d.ChunkSize:])
	return d
}

// NewDataset makes the same bytes for the same seed. Its last chunk is short.
func NewDataset(seed uint64, chunks, chunkSize int) Dataset {
	data := make([]byte, chunks*chunkSize-chunkSize/3)
	rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed))).Read(data)
	return Dataset{Bytes: data, ChunkSize: chunkSize}
}

// Chunks counts the short one too.
func (d Dataset) Chunks() int { return (len(d.Bytes) + d.ChunkSize - 1) / d.ChunkSize }

// SHA256 is in hex.
func (d Dataset) SHA256() string { return fmt.Sprintf("%x", sha256.Sum256(d.Bytes)) }

// A Vault serves /data, or a tree in any folder, and records each chunk under the reader's user name.
type Vault struct {
	Record   *Record
	Data     Dataset
	Seal     []byte // served as /data.seal or /data/.mete.seal, if any
	Checksum bool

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

func (v *Vault) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// On a busy machine a request can wait here for longer than its piece takes to be saved.
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	waited := sinceArrival(conn)
	asked := v.Record.now() - waited
	reader, _, _ := r.BasicAuth()
	data, seal := v.version()
	f, isSeal := data.files()[0], strings.HasSuffix(r.URL.Path, ".seal")
	if isSeal {
		f = file{firstChunk: data.Chunks(), bytes: seal}
	} else if data.Steady > 0 && path.Base(r.URL.Path) != f.name {
		f = data.files()[1]
	}
	body, firstChunk := f.bytes, f.firstChunk
	if v.Checksum && !isSeal && r.Method == http.MethodHead {
		sum := sha256.Sum256(body)
		w.Header().Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":")
	}
	w.Header().Set("ETag", data.etag(f))
	throttle, barred := v.admit(reader)
	var from, last int
	fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &last)
	switch {
	case body == nil:
		http.NotFound(w, r)
	case v.outages.Load() > 0 && rand.IntN(2) == 0:
		panic(http.ErrAbortHandler)
	case v.outages.Load() > 0, barred && r.Method == http.MethodGet:
		w.WriteHeader(http.StatusServiceUnavailable)
	case strings.HasSuffix(r.URL.Path, "/"):
		w.Header().Del("ETag")
		json.NewEncoder(w).Encode(data.listing())
	case r.Header.Get("If-Match") != "" && r.Header.Get("If-Match") != data.etag(f):
		w.WriteHeader(http.StatusPreconditionFailed)
	case r.Method == http.MethodHead:
		w.Header().Set("Content-Length", fmt.Sprint(len(body)))
	case r.Header.Get("Range") == "" || from > last || last >= len(body):
		w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
	default:
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, last, len(body)))
		w.Header().Set("Content-Length", fmt.Sprint(last+1-from))
		w.WriteHeader(http.StatusPartialContent)
		for size := data.ChunkSize; from <= last; {
			for r.Context().Err() == nil && (v.withholds(firstChunk+from/size) || reader == mistaken && !isSeal) {
				sleep(r.Context(), 20*time.Millisecond)
			}
			v.await(r.Context(), throttle)
			v.noteServed(data, Entry{Peer: reader, Kind: Served, N: firstChunk + from/size, Asked: asked})
			end := min((from/size+1)*size, last+1)
			w.Write(body[from:end])
			http.NewResponseController(w).Flush()
			from = end
		}
	}
}

func (d Dataset) etag(f file) string {
	if d.Steady == 0 {
		return `"tonight"`
	}
	return fmt.Sprintf(`"%x"`, sha256.Sum224(f.bytes))
}

func (d Dataset) listing() (rows []map[string]any) {
	for _, f := range d.files() {
		rows = append(rows, map[string]any{"name": f.name, "type": "file", "size": len(f.bytes), "mode": "644", "etag": d.etag(f)})
	}
	return rows
}

// await returns when the next chunk is due, or cuts the response short.
func (v *Vault) await(ctx context.Context, throttle *rate.Limiter) {
	if throttle.Wait(ctx) != nil || v.outages.Load() > 0 || v.flaky.Load() > 0 && rand.IntN(6) == 0 {
		panic(http.ErrAbortHandler)
	}
}
