package node

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"mete/internal/depot"
	"mete/internal/event"
	"mete/internal/protocol"
	"mete/internal/source"
)

// The vault stalls before the last chunk of the first piece's second read, and the peer is stopped.
func TestAStopInASecondReadCostsNoThird(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var mu sync.Mutex
	reads := 0 // of the first chunk
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var last int
		n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=0-%d", &last)
		mu.Lock()
		reads += n
		stall := n == 1 && reads == 2
		mu.Unlock()
		if w.Header().Set("ETag", `"1"`); !stall {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(l.data))
			return
		}
		w.Header().Set("Content-Range", fmt.Sprintf("bytes 0-%d/%d", last, len(l.data)))
		w.Header().Set("Content-Length", fmt.Sprint(last+1))
		w.WriteHeader(http.StatusPartialContent)
		w.Write(l.data[:last])
		w.(http.Flusher).Flush()
		time.Sleep(2*time.Second + time.Millisecond) // the promise's allowance
		stop()
		<-r.Context().Done()
	}))
	defer vault.Close()
	var err error
	l.cfg.Source, err = source.New(t.Context(), vault.URL+"/data", source.Options{})
	l.must(err)
	l.cfg.ReadTwice, l.cfg.Report = true, func(event.Event) {}
	n, err := New(l.cfg)
	l.must(err)
	_ = n.Run(ctx)
	_, err = l.run(0, nil)
	l.must(err)
	mu.Lock()
	defer mu.Unlock()
	if reads > 2 {
		t.Errorf("the first chunk was paid for %d times", reads)
	}
}

// A finished copy was deleted. Under a weak sum its first piece was read once, damaged, and only jotted down. The next run has no sum.
func TestAJottedPieceThatDiffersFromWhatWasSavedIsReadASecondTime(t *testing.T) {
	l := newLoner(t)
	size, j := int64(len(l.data)), l.cfg.Job
	l.finishes(size)
	l.must(os.Remove(l.cfg.Out))
	s, recovered, err := depot.OpenStore(l.cfg.Out, j, depot.Policy{})
	l.must(err)
	d := depot.New(s, recovered, &protocol.Config{Job: j})
	for piece, data := range slices.Collect(slices.Chunk(slices.Clone(l.data), int(l.pieceSize())))[:2] {
		if piece == 0 {
			data[0] ^= 1
		}
		d.LogPiece(piece, j.Root(piece, data))
		l.must(s.WriteRemnant(piece, 0, data))
	}
	l.must(s.Close())

	l.cfg.ReadTwice = true
	l.finishes(2*size - 3*l.pieceSize() + int64(j.ChunkSize)) // and a third read of the damaged chunk
}
