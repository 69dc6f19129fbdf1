package replica

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"mete/internal/depot"
	"mete/internal/intact"
	"mete/internal/job"
	"mete/internal/protocol/verify"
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

func (b *fileImport) take(ctx context.Context) (err error) {
	base, path := b.base, b.base.path(b.old)
	was, is := base.Job.Files[b.old], b.job.Files[b.file]
	first, end := b.job.Layout.FilePieces(b.file)
	if !slices.Contains(b.held[first:end], false) || !base.holdsAny(b.old) || ctx.Err() != nil {
		return ctx.Err()
	}
	// What the base has lost comes from the fleet instead.
	info, ok, err := present(path)
	if !ok || info.Size > is.Size || info.Size < is.Size && base.Published() {
		return b.unlessDenied(path, err)
	}
	if b.from, err = store.OpenSaved(base.out, path); err != nil {
		return b.unlessDenied(path, err)
	}
	defer b.from.Close()
	defer func() { err = cmp.Or(b.from.Outage(), err) }()
	// A file that fails this job's sum was made of what older jobs had, and would fail again with their part of it.
	_, whole := base.roots(b.old)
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

	checked, untouched := base.untouched(b.old)
	b.mu.Lock()
	link := !b.taken[info.ID] && was.Mode == is.Mode && base.Linkable // two names of one file have one mode
	b.taken[info.ID] = true
	b.mu.Unlock()
	shared, err := b.store.Adopt(b.file, path, link)
	if err != nil {
		return err
	}
	// A clone has a stamp of its own, which is good if the original's still is afterwards.
	stamp, _ := tripwire.StampOf(b.store.Path(b.file))
	checked, still := checked.Relinked(path)

	// An unfinished file is hashed now, while an older base can still make up for any damage.
	if b.job.HashesLike(base.Job) && (base.Published() || untouched) {
		b.keepRoots(first, end)
	}
	if err := b.rehashAll(ctx, first, end); err != nil {
		return err
	}
	if untouched && still && shared && !slices.Contains(b.held[first:end], false) {
		checked.Stamp, checked.Roots = stamp, intact.Roots(b.store.Roots(first, end))
		b.mu.Lock()
		defer b.mu.Unlock()
		b.intact[is.Name] = checked
		if !b.job.HashesLike(base.Job) {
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
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for span := max(spanBytes/b.job.Layout.PieceSize(), 1); first < end; first += span {
		from, to := first, min(first+span, end)
		group.Go(func() error {
			if ctx.Err() != nil || !slices.Contains(b.held[from:to], false) {
				return ctx.Err()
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
		if root, ok := b.base.settled[old]; ok && !lost {
			p := store.Piece{Index: piece, Root: root, Settled: b.settled}
			b.store.Record(p)
			b.hold(p)
		}
	}
}

// hold follows a piece's arrival. What this peer had read itself stays its own read: no
// more than that to the new job's votes, and no less to a later job that trusts no votes.
func (b *fileImport) hold(p store.Piece) {
	b.held[p.Index] = true
	if !p.Settled && b.job.Rule == job.Seal || b.job.Rule == job.Crash || b.job.Rule == job.Direct {
		return
	}
	if at := b.job.Layout.Piece(p.Index); b.every(at.Offset, at.Size, b.base.wasRead) { // a settled piece that is no read passes for confirmed
		if !b.every(at.Offset, at.Size, b.base.firsthand) {
			depot.NoteBorrowed(b.store, p.Index)
		}
		depot.KeepRecord(b.store, verify.OwnRead(p.Index, p.Root))
	}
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

// ownChunks reports whether this peer itself read what the base has of a piece: all of it, or only remnants.
func (r *Replica) ownChunks(piece int) bool {
	_, settled := r.settled[piece]
	return r.firsthand(piece) || !settled && !r.borrowed[piece] && r.Job.Rule != job.Crash
}

// rehash takes over the pieces from first to end-1. Each new root comes from the
// very bytes in memory that matched the old ones, so rot cannot slip in between.
func (b *fileImport) rehash(first, end int) error {
	layout, oldLayout := b.job.Layout, b.base.Job.Layout
	oldSize := int64(oldLayout.PieceSize())
	last := layout.Piece(end - 1)
	start := layout.Piece(first).Offset / oldSize * oldSize
	stop := min((last.Offset+int64(last.Size)+oldSize-1)/oldSize*oldSize, layout.Files[last.File].Size)

	var buf []byte
	var intact runs
	inPlace := b.linked
	for at, origin, size := start, layout.Piece(first).Offset, int64(layout.PieceSize()); at < stop; at += oldSize {
		old, from := b.oldFirst+int(at/oldSize), int(at-start)
		over := b.held[first+int(max(at-origin, 0)/size) : min(first+int((at+oldSize-1-origin)/size)+1, end)]
		if !b.base.holds(old) || !slices.Contains(over, false) {
			continue // it would add nothing
		}
		if buf == nil {
			buf = make([]byte, stop-start)
		}
		data := buf[from:min(from+int(oldSize), len(buf))]
		if b.base.read(b.from, old, data) {
			intact = append(intact, [2]int{from, from + len(data)})
		} else if len(b.base.remnants[old]) > 0 {
			displaced, err := b.readRemnants(old, data)
			if err != nil {
				return err
			}
			inPlace = inPlace && !displaced
			for a, z := range b.base.remnants.Intact(old, data) {
				intact = append(intact, [2]int{from + a, from + z})
			}
		}
	}
	slices.SortFunc(intact, func(a, b [2]int) int { return a[0] - b[0] })
	for piece := first; piece < end && intact != nil; piece++ {
		at := layout.Piece(piece)
		from, to := int(at.Offset-start), int(at.Offset-start)+at.Size
		if b.held[piece] {
			continue
		}
		if !intact.cover(from, to) {
			if err := b.keepRemnants(piece, buf[from:to], inPlace, func(a, z int) bool { return intact.cover(from+a, from+z) }); err != nil {
				return err
			}
			continue
		}
		p := store.Piece{Index: piece, Root: b.job.Root(piece, buf[from:to]), Settled: b.settled}
		if inPlace {
			b.store.Record(p)
		} else if err := b.store.WritePiece(p, buf[from:to]); err != nil {
			return err
		}
		b.hold(p)
	}
	return nil
}

// readRemnants fills data with a piece that the base has only remnants of, and
// reports whether any were not in their place. What can't be read fails its hash.
func (b *fileImport) readRemnants(old int, data []byte) (displaced bool, err error) {
	b.from.ReadAt(data, b.base.Job.Layout.Piece(old).Offset)
	aside := make([]byte, len(data))
	if displaced, err = store.ReadDisplaced(b.base.out, old, aside); displaced {
		for from, to := range b.base.remnants.Intact(old, aside) {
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
func (b *fileImport) keepRemnants(piece int, data []byte, inPlace bool, intact func(from, to int) bool) error {
	if !believes(b.job, b.base) || b.base.unsure || !b.base.Job.Files[b.old].Same(b.job.Files[b.file]) {
		return nil // they would pass for this peer's own read
	}
	size := b.job.ChunkSize
	for from := 0; from < len(data); from += size {
		to := from
		for to < len(data) && intact(to, min(to+size, len(data))) {
			to = min(to+size, len(data))
		}
		if to == from {
			continue
		}
		if !inPlace {
			if err := b.store.WriteRemnant(piece, from, data[from:to]); err != nil {
				return err
			}
		}
		if !b.every(b.job.Layout.Piece(piece).Offset+int64(from), to-from, b.base.ownChunks) {
			depot.NoteBorrowed(b.store, piece)
		}
		depot.KeepRemnant(b.store, piece, from, data[from:to])
		from = to
	}
	return nil
}
