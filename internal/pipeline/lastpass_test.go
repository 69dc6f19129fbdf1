package pipeline

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/readback"
	"mete/internal/state"
)

// A rottingDisk counts what is read past the page cache, and there gives a wrong first bit of each file in rotten.
type rottingDisk struct {
	disk.FS
	rotten sync.Map // by base name
	read   atomic.Int64
	reads  chan struct{} // signals each read
}

func (d *rottingDisk) ReadStored(name string, buf []byte, offset int64) (int, error) {
	n, err := d.FS.ReadStored(name, buf, offset)
	if _, ok := d.rotten.Load(filepath.Base(name)); ok && offset == 0 {
		buf[0] ^= 1
	}
	d.read.Add(int64(n))
	signal(d.reads)
	return n, err
}

// A passRig is a running pipeline on a real disk, for a job of the two files a and b.
type passRig struct {
	*rig
	fs      *rottingDisk
	data    []byte   // of both files
	doubted sync.Map // by piece
	close   func()
	now     atomic.Int64 // the checker's clock
}

const passPieces = 2 * 32

func newPassRig(t *testing.T, out string) *passRig {
	const size = readback.LargeFile
	j, err := job.New(job.Spec{Peers: 1, Files: dataset.ListOf([]dataset.File{{Name: "a", Size: size, Version: "1"}, {Name: "b", Size: size, Version: "1"}}),
		ChunkSize: 2 * size / passPieces, PieceChunks: 1, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}})
	must(t, err)
	r := &passRig{rig: &rig{t: t, onSync: func() {}}, fs: &rottingDisk{FS: disk.OS, reads: make(chan struct{}, 1)}, data: make([]byte, 2*size)}
	rand.NewChaCha8([32]byte{}).Read(r.data)
	r.onStep = func(e step.Event) {
		if e, ok := e.(step.Unreadable); ok {
			r.doubted.Store(e.Piece, true)
		}
	}
	must(t, os.MkdirAll(state.Dir(out), 0o700)) // as taking its lock would
	st, recovered, err := depot.OpenStoreOn(r.fs, out, j, depot.Policy{})
	must(t, err)
	cfg := Config{Out: out, Source: new(memorySource), Log: slog.New(slog.DiscardHandler), AlwaysOverlap: true}
	cfg.Job, cfg.Checks = j, new(readback.History)
	cfg.Checks.SetClock(func() time.Time { return time.Unix(1, r.now.Load()) })
	d, _ := New(cfg, depot.New(st, recovered, &protocol.Config{Job: j}), NewSumNotes(cfg.Resolved, cfg.Log), r)
	r.shared = d.shared
	r.ctx, r.stop = context.WithCancelCause(t.Context())
	r.close = sync.OnceFunc(func() {
		r.stop(nil)
		must(t, d.Close())
	})
	t.Cleanup(r.close)
	return r
}

func (r *passRig) put(from, to int) {
	for piece := from; piece < to; piece++ {
		data := r.data[piece*r.job.ChunkSize:][:r.job.ChunkSize]
		r.disk.Put(step.Store{Held: step.Held{Index: piece, Root: r.job.Root(piece, data), Settled: true}, Data: data}, nil)
	}
}

// refuses wants a Publish to fail for the first piece of a file, and then repairs that as the core would.
func (r *passRig) refuses(name string, piece int) {
	r.t.Helper()
	if _, ok := r.disk.Publish(); ok {
		r.t.Fatalf("a copy with rot in %s was published", name)
	} else if _, told := r.doubted.Load(piece); !told {
		r.t.Fatalf("the core was not told of piece %d (%v)", piece, context.Cause(r.ctx))
	}
	r.fs.rotten.Delete(name)
	r.disk.Do(step.Drop{Piece: piece})
	r.put(piece, piece+1)
}

func (r *passRig) publishes() {
	r.t.Helper()
	half := len(r.data) / 2
	want := digest.Of(r.job.Files, func(file int) digest.Sum { return digest.SumOf(r.data[file*half:][:half]) })
	if got, ok := r.disk.Publish(); !ok || got.Digest != want {
		r.t.Fatalf("the digest is %v, %t (%v)", got.Digest, ok, context.Cause(r.ctx))
	}
}

func TestTheLastPassBeginsBeforeTheDownloadEnds(t *testing.T) {
	t.Parallel()
	r := newPassRig(t, filepath.Join(t.TempDir(), "out"))
	r.fs.rotten.Store("a", true)
	r.put(0, passPieces/2)
	must(t, r.disk.Sync())
	r.disk.Start(r.ctx)
	next := passPieces / 2
	for ; r.fs.read.Load() == 0; next++ { // the checker waits for a sign that the download is moving
		if next == passPieces {
			t.Fatal("nothing was read during the download")
		}
		r.put(next, next+1)
		select {
		case <-r.fs.reads:
		case <-time.After(time.Second):
		}
	}
	r.put(next, passPieces)
	r.refuses("a", 0)
	r.publishes()
}

func TestRotInOneFileWhileAnotherIsRepairedIsFound(t *testing.T) {
	t.Parallel()
	r := newPassRig(t, filepath.Join(t.TempDir(), "out"))
	r.put(0, passPieces)
	r.fs.rotten.Store("a", true)
	r.refuses("a", 0)
	r.fs.rotten.Store("b", true)
	r.refuses("b", passPieces/2)
	r.publishes()
}

func TestANightWithNoChangeReadsTheCopyOnce(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	r := newPassRig(t, out)
	r.put(0, passPieces)
	if r.publishes(); r.fs.read.Load() != int64(len(r.data)) {
		t.Errorf("the first night read %d bytes of %d", r.fs.read.Load(), len(r.data))
	}
	r.close()

	r = newPassRig(t, out)
	kept := r.disk.KeepIntact(nil).Count(0, passPieces)
	if r.publishes(); kept != passPieces || r.fs.read.Load() != int64(len(r.data)) {
		t.Errorf("%d pieces were kept, and %d bytes were read of %d", kept, r.fs.read.Load(), len(r.data))
	}
}

// A check at the start would lapse during a long download.
func TestKeptFilesAreReadOnceAndLast(t *testing.T) {
	if t.Parallel(); disk.OS.HidesWrites(t.TempDir()) {
		t.Skip("no file counts as untouched on tmpfs; set TMPDIR to a folder on a disk")
	}
	for _, rotten := range []bool{false, true} {
		out := filepath.Join(t.TempDir(), "out")
		r := newPassRig(t, out)
		r.put(0, passPieces)
		r.publishes()
		r.disk.Do(step.Drop{Piece: passPieces - 1})
		r.close()

		r = newPassRig(t, out)
		if kept := r.disk.KeepIntact(nil).Count(0, passPieces); kept != passPieces/2 || r.fs.read.Load() > 0 {
			t.Fatalf("%d pieces were kept, and %d bytes were read for that", kept, r.fs.read.Load())
		} else if saved, err := r.depot.Sync(); len(saved) > 0 || err != nil {
			t.Fatalf("the pieces %v are called saved, unread (%v)", saved, err)
		}
		r.now.Add(int64(time.Hour))
		if r.put(passPieces/2, passPieces); rotten {
			r.fs.rotten.Store("a", true)
			r.refuses("a", 0)
		}
		before := r.fs.read.Load()
		if r.publishes(); r.fs.read.Load()-before != int64(len(r.data)) {
			t.Errorf("the last pass read %d bytes of %d", r.fs.read.Load()-before, len(r.data))
		}
	}
}
