package pipeline

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"mete/internal/disk"

	"mete/internal/protocol/step"
	"mete/internal/store"
	"mete/internal/tripwire"
)

// Nothing is published, called done or said farewell for until each of its bytes has been read from
// the disk itself, in this run, after the last write to its file was synced, and found to have its root.

const (
	spanBytes   = 2 << 20  // read at a time, unless a piece is more
	provingRoom = 16 << 20 // for all spans at once
	maxProvers  = 4
	maxFailures = 3 // passes in a row that may find damage; each may cost reads
)

// A proof is what this run knows of the disk itself.
type proof struct {
	// files has how each stood when it was read. It is set before the reading, and
	// cleared by anything that speaks against it, so a change in mid-pass is not lost.
	files     []atomic.Pointer[tripwire.Stamp]
	condemned []atomic.Bool // by piece: the disk has it wrong, whatever the page cache has
	failures  int           // passes in a row that found damage; only Publish uses it
}

// Replacing says that a piece is about to be written or dropped, so that what was proved of its file no longer holds.
func (d *Disk) Replacing(piece int) {
	d.proof.files[d.job.Layout.Piece(piece).File].Store(nil)
	d.proof.condemned[piece].Store(false)
	d.checker.Replacing(piece)
}

// proved reports whether a file has been read as it stands now, and how that is.
func (d *Disk) proved(file int) (now tripwire.Stamp, ok bool) {
	now, _ = tripwire.StampOf(d.depot.Path(file))
	now.Changed = 0 // publishing moves it; other programs' writes are for the tripwires
	was := d.proof.files[file].Load()
	return now, was != nil && *was == now
}

// unpin prepares each unproved file to be read past the page cache; see store.Store.Unpin. An error stops the run.
func (d *Disk) unpin() bool {
	for file, f := range d.job.Files {
		if _, ok := d.proved(file); !ok && !f.Seal && f.Size > 0 {
			if err := d.depot.Unpin(file); err != nil {
				d.host.Stop(err)
				return false
			}
		}
	}
	return true
}

// prove reads each file that is not proved yet, and reports whether all are right. If not, either the run
// stops, or the core has been told, and says Complete again after the repair. Only Publish calls it, after a sync.
func (d *Disk) prove() bool {
	layout := d.job.Layout
	span := max(spanBytes/layout.PieceSize(), 1)
	spans := make(chan [2]int)
	var (
		provers        sync.WaitGroup
		mu             sync.Mutex
		wrong, unsaved []int
	)
	for range min(max(provingRoom/(span*layout.PieceSize()), 1), maxProvers) {
		provers.Go(func() {
			var buf []byte
			for s := range spans {
				if buf == nil {
					buf = disk.StoredBuffer(span * layout.PieceSize())
				}
				w, u := d.inspect(s[0], s[1], buf)
				mu.Lock()
				wrong, unsaved = append(wrong, w...), append(unsaved, u...)
				mu.Unlock()
			}
		})
	}
	for file, f := range layout.Files {
		if now, ok := d.proved(file); !ok && !f.Seal {
			d.proof.files[file].Store(&now)
			for first, end := layout.FilePieces(file); first < end && d.ctx.Err() == nil; first += span {
				spans <- [2]int{first, min(first+span, end)}
			}
		}
	}
	close(spans)
	provers.Wait()

	for _, piece := range unsaved {
		d.proof.files[layout.Piece(piece).File].Store(nil)
	}
	if len(wrong) > 0 {
		at := layout.Piece(slices.Min(wrong))
		if d.proof.failures++; d.proof.failures >= maxFailures {
			d.host.Stop(fmt.Errorf("%s was wrong in %d passes, the last time at byte %d: %w", d.depot.Path(at.File), maxFailures, at.Offset, step.ErrBadDisk))
			return false
		}
		d.cfg.Log.Warn("the disk has other bytes than were written; fetching them again", "pieces", len(wrong), "file", d.depot.Path(at.File), "offset", at.Offset)
	}
	d.condemn(wrong)
	d.doubt(unsaved)
	for file, f := range layout.Files {
		if !f.Seal && d.proof.files[file].Load() == nil {
			return false
		}
	}
	return d.ctx.Err() == nil
}

// inspect reads some pieces of one file from the disk itself. Once the node is stopping it may say nothing.
func (d *Disk) inspect(first, end int, buf []byte) (wrong, unsaved []int) {
	j := d.job
	roots := d.depot.SavedRoots(first, end) // first, so that the read comes after their sync
	var span []byte
	if end-first > 1 {
		span, _ = d.depot.ReadStored(first, end, buf) // if it fails, each piece is judged by itself
	}
	for piece := first; piece < end; piece++ {
		root, saved := roots[piece]
		if !saved {
			unsaved = append(unsaved, piece)
			continue
		}
		var data []byte
		var err error
		if span != nil {
			data = span[(piece-first)*j.Layout.PieceSize():][:j.Layout.Piece(piece).Size]
		} else if err = d.readPatiently(piece, func() (err error) {
			data, err = d.depot.ReadStored(piece, piece+1, buf)
			return err
		}); err != nil && !errors.Is(err, store.ErrLost) {
			return nil, nil
		}
		// The piece may have been replaced meanwhile, and then it is read again anyway.
		if (err != nil || j.Root(piece, data) != root) && d.depot.SavedRoots(piece, piece+1)[piece] == root {
			wrong = append(wrong, piece)
		}
	}
	return wrong, unsaved
}

// condemn has pieces fetched and written again.
func (d *Disk) condemn(pieces []int) {
	for _, piece := range pieces {
		file := d.job.Layout.Piece(piece).File
		d.proof.files[file].Store(nil)
		d.proof.condemned[piece].Store(true)
		d.depot.Distrust(file)
	}
	d.doubt(pieces)
}
