package replica

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"mete/internal/checksum"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/protocol/verify"
	"mete/internal/store"
)

// This file reads a base's file, and takes over the pieces and remnants that still have their hashes.

func (b *fileImport) rehashAll(ctx context.Context, first, end int) error {
	if !b.lacks(b.file, first, end) {
		return ctx.Err()
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for span := max(spanBytes/b.job.Layout.PieceSize(), 1); first < end; first += span {
		from, to := first, min(first+span, end)
		group.Go(func() error {
			if ctx.Err() != nil || !b.lacks(b.file, from, to) {
				return ctx.Err()
			}
			if b.job.Files[b.file].Size > smallFile {
				b.hashing <- struct{}{}
				defer func() { <-b.hashing }()
			}
			return b.rehash(from, to)
		})
	}
	return group.Wait()
}

// rehash takes over the pieces from first to end-1. Each new root comes from the
// very bytes in memory that matched the old ones, so rot cannot slip in between.
func (b fileImport) rehash(first, end int) error {
	b.asRead = map[int]bool{}
	layout, oldLayout := b.job.Layout, b.base.Job.Layout
	oldSize := int64(oldLayout.PieceSize())
	origin, last := layout.Extent(b.file, first).Offset, layout.Extent(b.file, end-1)
	start := origin / oldSize * oldSize
	stop := min((last.Offset+int64(last.Size)+oldSize-1)/oldSize*oldSize, layout.Files[last.File].Size)

	var buf []byte
	var intact runs
	inPlace := b.linked
	for at, size := start, int64(layout.PieceSize()); at < stop; at += oldSize {
		old, from := b.oldFirst+int(at/oldSize), int(at-start)
		if !b.base.holds(old) || !b.lacks(b.file, first+int(max(at-origin, 0)/size), min(first+int((at+oldSize-1-origin)/size)+1, end)) {
			continue // it would add nothing
		}
		if buf == nil {
			buf = make([]byte, stop-start)
		}
		data := buf[from:min(from+int(oldSize), len(buf))]
		sound := b.readOld(old, data)
		if sound {
			intact = append(intact, b.base.offered(b.old, old, from)...)
		}
		if len(b.base.remnants[old]) > 0 && (!sound || b.base.onlyOwn[old] != nil) {
			displaced, err := b.readRemnants(old, data)
			if err != nil {
				return err
			}
			inPlace = inPlace && !displaced
			for a, z := range b.base.remnants.IntactIn(b.base.Job, old, oldLayout.Extent(b.old, old), data) {
				intact = append(intact, [2]int{from + a, from + z})
			}
		}
	}
	slices.SortFunc(intact, func(a, b [2]int) int { return a[0] - b[0] })
	for piece := first; piece < end && intact != nil; piece++ {
		at := layout.Extent(b.file, piece)
		from, to := int(at.Offset-start), int(at.Offset-start)+at.Size
		if b.has(b.file, piece) || b.wouldSpoil(piece) {
			continue
		}
		if !intact.cover(from, to) || b.awaitsReader(buf[from:to]) {
			if err := b.keepRemnants(piece, at, buf[from:to], inPlace, func(a, z int) bool { return intact.cover(from+a, from+z) }); err != nil {
				return err
			}
			continue
		}
		root := b.job.ExtentRoot(at, buf[from:to])
		if b.misfits(piece, root) {
			continue
		} else if !inPlace {
			if err := b.store.WriteRemnant(piece, at.At, buf[from:to]); err != nil {
				return err
			}
		}
		b.record(piece, root)
		if b.job.Rule == job.Crash && b.arrival(at.Offset, at.Size, dataset.Hash{}).ownChunks {
			b.keepReadHash(piece, depot.HashRead(buf[from:to]))
		} else if b.job.Rule == job.Crash && b.keepsOwnRuns() { // under other rules, record has noted them
			own := func(a, z int) bool { return b.owns(at.Offset+int64(a), z-a) }
			if err := b.keepRemnants(piece, at, buf[from:to], true, own); err != nil {
				return err
			}
		}
	}
	return nil
}

// readOld fills data with the file's extent in one of the base's pieces, and reports whether the base offers those bytes.
func (b *fileImport) readOld(old int, data []byte) bool {
	if !b.base.read(b.from, b.old, old, data) {
		return false
	}
	if h := b.base.readHash(b.old, old); h != (depot.ReadHash{}) {
		b.asRead[old] = depot.HashRead(data) == h
	}
	e := b.base.Job.Layout.Extent(b.old, old)
	for from, to := range (depot.Remnants{old: b.base.remnants[old]}).OnlyOwn().IntactIn(b.base.Job, old, e, data) {
		b.ownRuns = b.ownRuns.with(int(e.Offset)+from, int(e.Offset)+to)
	}
	for _, run := range b.base.runsOf(b.base.mixed[depot.Cut{Piece: old, Root: b.base.settled[old]}], old, e, int(e.Offset)) {
		b.ownRuns = b.ownRuns.with(run[0], run[1])
	}
	return b.asRead[old] || !b.base.needsReadHashes()
}

// wouldSpoil reports whether this is a guess at a piece that has remnants. If the guess is right, the seal will find it by its hash.
func (b *fileImport) wouldSpoil(piece int) bool {
	if b.job.Rule != job.Seal || b.job.Layout.Packed(b.file) || b.base.Job.Files[b.old].Same(b.job.Files[b.file]) {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.kept[piece])+len(b.remnants[piece]) > 0
}

// awaitsReader reports whether a whole file fails a presumed sum that nobody has tried on it, and that only a reader now would.
// It is then kept as remnants. The read that takes those up asks the vault whether the sum is one.
func (b *fileImport) awaitsReader(data []byte) bool {
	tried := b.base.Finished() || b.base.Job.LeftToReader(b.old) && b.base.hasWhole(b.old)
	if tried || !b.job.LeftToReader(b.file) || len(b.job.SealPages) > 0 {
		return false
	}
	match, _ := checksum.Matches(b.job.Files[b.file].Checksum, bytes.NewReader(data))
	return !match
}

// readRemnants fills data with the file's extent in a piece that the base has only remnants of, and
// reports whether any were not in their place. What can't be read fails its hash.
func (b *fileImport) readRemnants(old int, data []byte) (displaced bool, err error) {
	j := b.base.Job
	e := j.Layout.Extent(b.old, old)
	b.from.ReadAt(data, e.Offset)
	aside := make([]byte, j.Layout.Piece(old).Size)
	if displaced, err = store.ReadDisplaced(b.base.out, old, aside); displaced {
		aside = e.Of(aside)
		for from, to := range b.base.remnants.IntactIn(j, old, e, aside) {
			copy(data[from:to], aside[from:to])
		}
	}
	return displaced, err
}

// keepRemnants keeps the runs of intact chunks in a piece that the base, which cut
// the file differently, has only part of.
func (b *fileImport) keepRemnants(piece int, at dataset.Extent, data []byte, inPlace bool, intact func(from, to int) bool) error {
	// A seal or a hash judges the piece once it is whole, so a weaker declaration does not matter.
	// Nor does another version under a seal, since a seal's versions may follow its piece size.
	believed, byHash := believes(b.job, b.base) && !b.base.unsure, b.base.unsure && awaitsHash(b.job, b.file) && !b.job.Layout.Packed(b.file)
	if bySeal := b.job.Rule == job.Seal && !b.base.refuted() && !b.base.unsure; !believed && !byHash && !bySeal {
		return nil // they would pass for this peer's own read
	}
	same := b.base.Job.Files[b.old].Same(b.job.Files[b.file])
	next := func(offset int) int { return b.job.Layout.BilledEnd(at, offset) }
	isOwn := func(offset int) bool {
		return same && b.owns(at.Offset+int64(offset), next(offset)-offset)
	}
	b.mu.Lock()
	kept := b.kept[piece]
	b.mu.Unlock()
	wanted := func(from, to int) bool { return intact(from, to) && (same || !kept.cover(at.At+from, at.At+to)) } // a guess displaces nothing
	for from := 0; from < len(data); {
		to, own := from, isOwn(from)
		for to < len(data) && wanted(to, next(to)) && isOwn(to) == own {
			to = next(to)
		}
		if to == from {
			from = next(from)
			continue
		}
		if !inPlace {
			if err := b.store.WriteRemnant(piece, at.At+from, data[from:to]); err != nil {
				return err
			}
		}
		b.mu.Lock()
		b.kept[piece] = b.kept[piece].with(at.At+from, at.At+to)
		b.mu.Unlock()
		switch {
		case own && believed:
			depot.KeepOwnRemnant(b.store, piece, at.At+from, data[from:to])
		case byHash && kept.cover(at.At+from, at.At+to): // the base has offered them as sure
		case byHash:
			depot.KeepRecord(b.store, verify.Unsampled(piece))
			depot.KeepUnproved(b.store, piece, at.At+from, data[from:to])
		default:
			depot.NoteBorrowed(b.store, piece)
			depot.KeepRemnant(b.store, piece, at.At+from, data[from:to])
		}
		from = to
	}
	return nil
}
