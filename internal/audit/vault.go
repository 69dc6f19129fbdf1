package audit

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// A Dataset is one file of random bytes.
type Dataset struct {
	Bytes     []byte
	ChunkSize int
}

// NewDataset makes the same bytes for the same seed. Its last chunk is short.
func NewDataset(seed uint64, chunks, chunkSize int) Dataset {
	data := make([]byte, chunks*chunkSize-chunkSize/3)
	rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed))).Read(data)
	return Dataset{data, chunkSize}
}

// Chunks counts the short one too.
func (d Dataset) Chunks() int { return (len(d.Bytes) + d.ChunkSize - 1) / d.ChunkSize }

// SHA256 is in hex.
func (d Dataset) SHA256() string { return fmt.Sprintf("%x", sha256.Sum256(d.Bytes)) }

// A Vault serves /data, and records each chunk under the reader's user name.
type Vault struct {
	Record   *Record
	Data     Dataset
	Seal     []byte // served as /data.seal, if any
	Checksum bool

	outages, flaky atomic.Int32 // how many of each are under way

	mu      sync.Mutex
	rate    rate.Limit
	readers map[string]*rate.Limiter
	barred  map[string]bool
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
	body, firstChunk := v.Data.Bytes, 0
	if strings.HasSuffix(r.URL.Path, ".seal") {
		body, firstChunk = v.Seal, v.Data.Chunks()
	} else if v.Checksum && r.Method == http.MethodHead {
		sum := sha256.Sum256(body)
		w.Header().Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":")
	}
	w.Header().Set("ETag", `"tonight"`)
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
	case r.Method == http.MethodHead:
		w.Header().Set("Content-Length", fmt.Sprint(len(body)))
	case r.Header.Get("Range") == "" || from > last || last >= len(body):
		w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
	default:
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, last, len(body)))
		w.Header().Set("Content-Length", fmt.Sprint(last+1-from))
		w.WriteHeader(http.StatusPartialContent)
		for size := v.Data.ChunkSize; from <= last; {
			v.await(r.Context(), throttle)
			v.Record.Add(Entry{Peer: reader, Kind: Served, N: firstChunk + from/size, Asked: asked})
			end := min((from/size+1)*size, last+1)
			w.Write(body[from:end])
			http.NewResponseController(w).Flush()
			from = end
		}
	}
}

// await returns when the next chunk is due, or cuts the response short.
func (v *Vault) await(ctx context.Context, throttle *rate.Limiter) {
	if throttle.Wait(ctx) != nil || v.outages.Load() > 0 || v.flaky.Load() > 0 && rand.IntN(6) == 0 {
		panic(http.ErrAbortHandler)
	}
}
