package replica

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/store"
	"mete/internal/tripwire"
)

// A fileImport is one file on its way from a base.
type fileImport struct {
	*importer
	pair
	base     *Replica
	settled  bool
	from     *store.SavedFile
	oldFirst int  // the file's first piece in the base
	linked   bool // the bytes are in place already
}

func (b *fileImport) take(ctx context.Context, fsys disk.FS) (err error) {
	base, path := b.base, b.base.path(b.old)
	was, is := base.Job.Files[b.old], b.job.Files[b.file]
	first, end := b.job.Layout.FilePieces(b.file)
	if !b.lacksFile(b.file) || !base.holdsAny(b.old) || ctx.Err() != nil {
		return ctx.Err()
	}
	// What the base has lost comes from the fleet instead.
	info, ok, err := presentIn(fsys, path)
	if !ok || info.Size > is.Size || info.Size < is.Size && base.Published() {
		return b.unlessDenied(path, err)
	}
	if b.from, err = store.OpenSavedLater(base.out, path, info); err != nil {
		return b.unlessDenied(path, err)
	}
	defer b.from.Close()
	defer func() { err = cmp.Or(b.from.Outage(), err) }()
	// A file that fails this job's sum was made of what older jobs had, and would fail again with their part of it.
	whole := base.hasWhole(b.old)
	may := (whole || !b.failed[b.file]) && base.mayHave(b.old, b.from, is.Checksum)
	if !may && (!signs(b.job) || b.job.Rule == job.Checksum && is.Checksum.Trusted()) && base.rotExplains(b.old, b.from, is) {
		if may = true; signs(b.job) { // it may have changed as well, and must not be signed
			unsure := *base
			unsure.unsure = true
			b.base, b.settled = &unsure, false
		}
	}
	if !may {
		b.failed[b.file] = b.failed[b.file] || whole
		return nil
	} else if !base.bearsOut(b.old, b.from) { // that sum may be wrong, so each older base's own doubts decide
		b.mu.Lock()
		defer b.mu.Unlock()
		base.mismatched[was.Name] = was
		return nil
	} else if err := b.from.Outage(); err != nil {
		return err
	}
	b.oldFirst, _ = base.Job.Layout.FilePieces(b.old)
	if b.begun[b.file] || info.Size < is.Size {
		own, _, _ := present(b.store.Path(b.file))
		b.linked, b.begun[b.file] = own.ID == info.ID, true
		return b.rehashAll(ctx, first, end)
	}
	b.linked, b.begun[b.file] = true, true

	checked, untouched := base.untouched(b.old, info)
	b.mu.Lock()
	link := b.taken.add(info.ID) && was.Mode == is.Mode && base.Linkable // two names of one file have one mode
	b.mu.Unlock()
	staged, shared, err := b.store.AdoptIn(fsys, b.file, path, info, link)
	if err != nil {
		return err
	}
	// A clone has a stamp of its own, which is good if the original's still is afterwards.
	original := staged
	if staged.ID != info.ID {
		original, _ = fsys.Stat(path)
	}
	checked, still := checked.Relinked(tripwire.StampFrom(original))

	// An unfinished file is hashed now, while an older base can still make up for any damage.
	alike := b.job.HashesFileLike(b.file, base.Job, b.old)
	if alike && (base.Published() || untouched) {
		b.keepRoots(first, end)
	}
	if err := b.rehashAll(ctx, first, end); err != nil {
		return err
	}
	if untouched && still && shared && !b.lacksFile(b.file) {
		checked.Stamp = tripwire.StampFrom(staged)
		if b.intact.Set(is.Name, checked); !alike {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.recut += is.Size
		}
	}
	return ctx.Err()
}

// unlessDenied passes over a published file that somebody has closed to this user. That does not pass by itself, as other errors may.
func (b *fileImport) unlessDenied(path string, err error) error {
	if !b.base.Published() || !errors.Is(err, fs.ErrPermission) {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.denied = append(b.denied, path)
	return nil
}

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

// keepRoots reads nothing: a node checks each piece on record before it uses it, unless its file is intact.
func (b *fileImport) keepRoots(first, end int) {
	for piece := first; piece < end; piece++ {
		old := b.oldFirst + piece - first
		_, lost := b.base.lost[old]
		if root := b.base.rootOf(b.old, old); root != (dataset.Hash{}) && !lost {
			b.record(piece, root)
		}
	}
}

// record takes over the file's extent in a piece, whose bytes are in their place.
func (b *fileImport) record(piece int, root dataset.Hash) {
	if b.job.Layout.Packed(b.file) {
		size := int(b.job.Files[b.file].Size)
		a := b.arrival(0, size, root)
		a.settled = a.settled && (b.job.Rule != job.Seal || b.every(0, size, b.borrowsNoChunks))
		b.members.set(b.file, a)
		return
	}
	at := b.job.Layout.Piece(piece)
	a := b.arrival(at.Offset, at.Size, root)
	if b.job.Rule == job.Seal && !b.every(at.Offset, at.Size, b.base.hasSettled) { // no seal has judged remnants
		a.settled = false
	}
	b.store.Record(store.Piece{Index: piece, Root: root, Settled: a.settled})
	b.hold(piece, a)
}

// arrival says how far the base vouches for some bytes of the file.
func (b *fileImport) arrival(offset int64, size int, root dataset.Hash) arrival {
	return arrival{root: root, settled: b.settled, read: b.every(offset, size, b.base.wasRead),
		firsthand: b.every(offset, size, b.base.firsthand), ownChunks: b.every(offset, size, b.base.ownChunks)}
}

// every reports whether something holds for each of the base's pieces that some bytes of the file lie in.
func (b *fileImport) every(offset int64, size int, holds func(old int) bool) bool {
	oldSize := int64(b.base.Job.Layout.PieceSize())
	for old := offset / oldSize; old*oldSize < offset+int64(size); old++ {
		if !holds(b.oldFirst + int(old)) {
			return false
		}
	}
	return true
}

// borrowsNoChunks is false if the file's bytes in one of the base's pieces may be another peer's, which no seal has judged.
func (b *fileImport) borrowsNoChunks(old int) bool {
	r := b.base
	return !r.borrowed[old] || r.hasSettled(old) || !r.remnants.HasChunksIn(old, r.Job.Layout.Extent(b.old, old))
}

func (r *Replica) hasSettled(piece int) bool {
	_, settled := r.settled[piece]
	return settled
}

// ownChunks reports whether this peer itself read what the base has of a piece: all of it, or only remnants.
func (r *Replica) ownChunks(piece int) bool {
	return r.firsthand(piece) || !r.hasSettled(piece) && !r.borrowed[piece] && r.Job.Rule != job.Crash
}

// rehash takes over the pieces from first to end-1. Each new root comes from the
// very bytes in memory that matched the old ones, so rot cannot slip in between.
func (b *fileImport) rehash(first, end int) error {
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
		if b.base.read(b.from, b.old, old, data) {
			intact = append(intact, [2]int{from, from + len(data)})
		} else if len(b.base.remnants[old]) > 0 {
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
		if b.has(b.file, piece) {
			continue
		}
		if !intact.cover(from, to) {
			if err := b.keepRemnants(piece, at, buf[from:to], inPlace, func(a, z int) bool { return intact.cover(from+a, from+z) }); err != nil {
				return err
			}
			continue
		}
		if !inPlace {
			if err := b.store.WriteRemnant(piece, at.At, buf[from:to]); err != nil {
				return err
			}
		}
		b.record(piece, b.job.ExtentRoot(at, buf[from:to]))
	}
	return nil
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

// runs are ranges of bytes, in the order of their starts.
type runs [][2]int

func (rs runs) cover(from, to int) bool {
	for _, r := range rs {
		if r[0] <= from {
			from = max(from, r[1])
		}
	}
	return from >= to
}

// keepRemnants keeps the runs of intact chunks in a piece that the base, which cut
// the file differently, has only part of.
func (b *fileImport) keepRemnants(piece int, at dataset.Extent, data []byte, inPlace bool, intact func(from, to int) bool) error {
	// A seal judges the piece once it is whole, so a weaker declaration does not matter.
	believed := believes(b.job, b.base)
	if !believed && (b.job.Rule != job.Seal || b.base.refuted()) || b.base.unsure || !b.base.Job.Files[b.old].Same(b.job.Files[b.file]) {
		return nil // they would pass for this peer's own read
	}
	next := func(offset int) int { return b.job.Layout.BilledEnd(at, offset) }
	for from := 0; from < len(data); from = next(from) {
		to := from
		for to < len(data) && intact(to, next(to)) {
			to = next(to)
		}
		if to == from {
			continue
		}
		if !inPlace {
			if err := b.store.WriteRemnant(piece, at.At+from, data[from:to]); err != nil {
				return err
			}
		}
		if !believed || !b.every(at.Offset+int64(from), to-from, b.base.ownChunks) {
			depot.NoteBorrowed(b.store, piece)
		}
		depot.KeepRemnant(b.store, piece, at.At+from, data[from:to])
		from = to
	}
	return nil
}
