package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/disk"
	"mete/internal/event"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/resolve"
	"mete/internal/source"
)

// This file has a fleet of one, on a disk that can be made to fail.

// A fault is asked before each operation on the copy's one file: open, read, stored (a read past the page
// cache), write, sync or evict. It may fail the operation, or name an offset at which a read gives a wrong bit.
type fault func(op string, from, to int64) (flip int64, err error)

const noFlip = -1

type faultyDisk struct {
	disk.FS
	mu    sync.Mutex
	fault fault
}

type faultyFile struct {
	disk.File
	disk *faultyDisk
}

func (d *faultyDisk) set(f fault) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fault = f
}

func (d *faultyDisk) do(op string, buf []byte, offset int64, real func() (int, error)) (int, error) {
	flip, err := int64(noFlip), error(nil)
	d.mu.Lock()
	if d.fault != nil {
		flip, err = d.fault(op, offset, offset+int64(len(buf)))
	}
	d.mu.Unlock()
	if err != nil {
		return 0, err
	}
	n, err := real()
	if op != "write" && offset <= flip && flip < offset+int64(n) {
		buf[flip-offset] ^= 1
	}
	return n, err
}

// isCopy knows the file on the stage, at the output, and while it is copied for a repair.
func isCopy(name string) bool {
	return slices.Contains([]string{"data", "out", "0.tmp"}, filepath.Base(name))
}

func (d *faultyDisk) ReadStored(name string, buf []byte, offset int64) (int, error) {
	real := func() (int, error) { return d.FS.ReadStored(name, buf, offset) }
	if !isCopy(name) {
		return real()
	}
	return d.do("stored", buf, offset, real)
}

func (d *faultyDisk) OpenFile(name string, flag int) (f disk.File, err error) {
	if !isCopy(name) {
		return d.FS.OpenFile(name, flag)
	}
	_, err = d.do("open", nil, 0, func() (int, error) {
		f, err = d.FS.OpenFile(name, flag)
		return 0, err
	})
	if err != nil {
		return nil, err
	}
	return faultyFile{f, d}, nil
}

func (f faultyFile) ReadAt(buf []byte, offset int64) (int, error) {
	return f.disk.do("read", buf, offset, func() (int, error) { return f.File.ReadAt(buf, offset) })
}

func (f faultyFile) WriteAt(buf []byte, offset int64) (int, error) {
	return f.disk.do("write", buf, offset, func() (int, error) { return f.File.WriteAt(buf, offset) })
}

func (f faultyFile) Sync() error {
	_, err := f.disk.do("sync", nil, 0, func() (int, error) { return 0, f.File.Sync() })
	return err
}

func (f faultyFile) Advise(advice disk.Advice, offset, length int64) {
	if advice == disk.Evict {
		f.disk.do("evict", make([]byte, length), offset, func() (int, error) { return 0, nil })
	}
	f.File.Advise(advice, offset, length)
}

// Clone declines, as a real file can't be cloned from one that is wrapped.
func (faultyFile) Clone(disk.File) error { return errors.ErrUnsupported }

type loner struct {
	*testing.T
	disk   *faultyDisk
	cfg    Config
	data   []byte
	served atomic.Int64 // bytes
}

func newLoner(t *testing.T) *loner {
	l := &loner{T: t, disk: &faultyDisk{FS: disk.OS}, data: make([]byte, 200_000)}
	rand.NewChaCha8([32]byte{}).Read(l.data)
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var from, to int64
		if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to); r.URL.Path != "/data" {
			http.NotFound(w, r)
			return
		} else if n == 2 {
			l.served.Add(to + 1 - from)
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(l.data))
	}))
	t.Cleanup(vault.Close)
	public, key, err := ed25519.GenerateKey(nil)
	l.must(err)
	l.cfg = Config{Key: key, Out: filepath.Join(t.TempDir(), "out"), TestHooks: TestHooks{Disk: l.disk}, Patience: time.Second, Log: slog.New(slog.DiscardHandler),
		Roster: &fleet.Roster{Peers: []fleet.Peer{{Name: "p", Addr: "127.0.0.1:1", Region: "r", Key: public}}}}
	l.cfg.Network.Listen = "127.0.0.1:0"
	l.cfg.Source, err = source.New(t.Context(), vault.URL+"/data", source.Options{})
	l.must(err)
	terms := resolve.Terms{Declaration: job.Declaration{Risk: 1e-9}, ChunkSize: 1000}
	listing, err := resolve.Release(t.Context(), l.cfg.Source, terms, l.cfg.Out, l.cfg.Log)
	l.must(err)
	l.cfg.Resolved, err = resolve.Resolve(t.Context(), l.cfg.Source, listing, terms, l.cfg.Roster, l.cfg.Out)
	l.must(err)
	l.served.Store(0)
	return l
}

func (l *loner) must(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

func (l *loner) pieceSize() int64 { return int64(l.cfg.Job.Layout.PieceSize()) }

// run runs a node to its end. Once it has said done, then is called, if there is one, with a way to stop it.
func (l *loner) run(linger time.Duration, then func(n *Node, stop func())) (done bool, err error) {
	l.Helper()
	const hung = 3 * time.Minute
	ctx, stop := context.WithTimeout(l.Context(), hung)
	defer stop()
	var n *Node
	var after sync.WaitGroup
	cfg := l.cfg
	cfg.Linger, cfg.Report = linger, func(e event.Event) {
		if e.Event == event.Done && !done && then != nil {
			after.Go(func() { then(n, stop) })
		}
		done = done || e.Event == event.Done
	}
	n, err = New(cfg)
	l.must(err)
	err = n.Run(ctx)
	if after.Wait(); ctx.Err() == context.DeadlineExceeded {
		l.Fatalf("the run did not end, and has read %d bytes", l.served.Load())
	}
	return done, err
}

// finishes wants an exact copy, for so many bytes from the vault since the last call.
func (l *loner) finishes(served int64) {
	l.Helper()
	if done, err := l.run(0, nil); !done || err != nil {
		l.Fatalf("done is %t, and the run ended with: %v", done, err)
	}
	if copy, err := os.ReadFile(l.cfg.Out); !bytes.Equal(copy, l.data) {
		l.Errorf("the copy is wrong (%v)", err)
	}
	if got := l.served.Swap(0); got != served {
		l.Errorf("the vault served %d bytes, not %d", got, served)
	}
}
