package pipeline

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/readback"
	"mete/internal/state"
	"mete/internal/store"
)

// A Disk writes, reads, checks and publishes the pieces of one copy.
type Disk struct {
	*shared
	sums    *SumNotes
	checker *readback.Checker
	buffers sync.Pool // each can hold any piece
	matched []bool    // by file: it was kept from the last run, where it matched its checksum. Set before Start
	// recalled says that KeepIntact has made a pass, of which Start takes over the checks.
	recalled bool
	pass     lastPass
	unhashed atomic.Int64 // about how many bytes have yet to go through their files' checksums
	doubted  atomic.Bool  // some piece has been found wrong or lost in this run
	// misshapen is the entry that the scrub has found wrong outside any piece, and has not seen mended.
	misshapen atomic.Pointer[dataset.File]
	scrubbing sync.Once

	queueing sync.Mutex
	hashes   []step.Hash // that wait for a hasher; there may be one for each file
	hashers  int

	syncSoon  chan struct{}             // signals that the last pass is waiting for more pieces to be synced
	syncBegan atomic.Pointer[time.Time] // of the sync under way, if any
	syncing   sync.Mutex                // held until what was saved has been reported
	withheld  []int                     // durable pieces that may not be reported as saved yet; under syncing

	overwritten []int // files that changed in the vault while they were read; only Publish adds to it
}

func newDisk(s *shared, sums *SumNotes) *Disk {
	layout := s.job.Layout
	d := &Disk{shared: s, sums: sums, syncSoon: make(chan struct{}, 1)}
	d.checker = readback.New(readback.Config{Layout: layout, Disk: s.depot, Hash: s.job.Hash, CheapRoots: s.job.Rule == job.Crash,
		ErrLost: store.ErrLost, Retry: d.readPatiently, Found: d.found, Scratch: state.Dir(s.cfg.Out)})
	d.pass.progress, d.pass.finish = make(chan struct{}, 1), make(chan struct{})
	d.matched = make([]bool, len(layout.Files))
	d.buffers.New = func() any { return new(make([]byte, layout.PieceSize())) }
	return d
}

// Start begins the background work, which goes on until ctx ends. Only KeepIntact and Sync may come before it.
func (d *Disk) Start(ctx context.Context) {
	d.ctx = ctx
	d.unhashed.Store(d.bytesToHash())
	d.pass.running.Go(d.overlap)
	d.workers.Go(d.syncOften)
	d.workers.Go(func() { d.every(syncEvery, d.logReads) })
	d.workers.Go(d.tryQuarantined)
}

// Replacing has nothing left to do, and is about to go.
func (d *Disk) Replacing(int) {}

// Put writes a piece, and gives the core step.Stored. It reports false if an error has stopped the run.
func (d *Disk) Put(p store.Piece, data []byte) bool {
	ok := d.write(p, data, nil)
	if ok {
		d.host.Step(step.Stored{Piece: p.Index})
	}
	return ok
}

func (d *Disk) write(p store.Piece, data []byte, part digest.Part) bool {
	if err := d.depot.WritePiece(p, data); err != nil {
		d.host.Stop(err)
		return false
	}
	d.checker.Stored(p.Index, data, part)
	signal(d.pass.progress)
	return true
}

// ReadAt fills buf with part of a piece, for a peer. If it cannot, it has the core check the piece.
func (d *Disk) ReadAt(piece, offset int, buf []byte) error {
	err := d.depot.ReadSlice(piece, offset, buf)
	if errors.Is(err, store.ErrLost) {
		d.doubt([]int{piece})
	} else if errors.Is(err, store.ErrUnreadable) {
		d.host.Step(step.Unreadable{Piece: piece}) // an error is not yet damage
	}
	return err
}

// Settle marks a piece as verified. It is saved after the next sync.
func (d *Disk) Settle(piece int) { d.depot.Settle(piece) }

// Drop gives up a piece.
func (d *Disk) Drop(piece int) {
	d.depot.Drop(piece)
	d.checker.Drop(piece)
}

// Doubted reports whether any piece has been found wrong or lost in this run.
func (d *Disk) Doubted() bool { return d.doubted.Load() }

// Load starts to read a piece, from this copy or an earlier one. The core gets step.Loaded.
func (d *Disk) Load(l step.Load) { d.workers.Go(func() { d.load(l) }) }

func (d *Disk) load(l step.Load) {
	buf := d.buffers.Get().(*[]byte)
	defer d.buffers.Put(buf)
	piece, settled := l.Piece, l.Truth != dataset.Hash{}
	if p := (store.Piece{Index: piece, Root: l.Truth, Settled: true}); settled && d.cfg.Earlier != nil && !d.depot.Holds(p) {
		if data, ok := d.copyEarlier(p, *buf); ok {
			d.host.Step(step.Loaded{Piece: piece, Root: p.Root, Data: data})
			return
		}
	}
	e := step.Loaded{Piece: piece}
	if !d.checker.Spoilt(piece) { // the page cache may hide what the disk has wrong
		err := d.readPatiently(piece, func() (err error) {
			e, err = d.depot.Load(piece, *buf)
			return err
		})
		if err != nil && !errors.Is(err, store.ErrLost) {
			return
		}
	}
	if e.Data != nil {
		d.checker.Loaded(piece, e.Root, e.Data, nil)
		signal(d.pass.progress)
	}
	d.host.Step(e)
}

// Close waits for the workers, once Start's context has ended. It makes a last sync and closes the depot.
func (d *Disk) Close() error {
	d.workers.Wait()
	d.pass.running.Wait()
	d.checker.Close()
	d.dropOverwritten()
	return errors.Join(d.Sync(), d.depot.Close())
}
