package replica

import (
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/store"
)

// This file puts an imported piece on record, with how far its base vouches for it.

// keepRoots reads nothing: a node checks each piece on record before it uses it, unless its file is intact.
func (b *fileImport) keepRoots(first, end int) {
	for piece := first; piece < end; piece++ {
		old := b.oldFirst + piece - first
		_, lost := b.base.lost[old]
		if root := b.base.rootOf(b.old, old); root != (dataset.Hash{}) && !lost {
			b.record(piece, root)
			if !b.base.rehashed[b.old] {
				b.keepReadHash(piece, b.base.readHash(b.old, old))
			}
			if b.keepsOwnRuns() {
				b.base.remnants.CopyOwn(old, b.store, piece)
			}
		}
	}
}

// keepsOwnRuns reports whether this peer's own reads within the file's pieces go on record by their hashes.
func (b *fileImport) keepsOwnRuns() bool {
	return b.job.Rule != job.Direct && (b.settled || b.job.Rule == job.Seal) && !b.job.Layout.Packed(b.file) && !b.base.Job.Layout.Packed(b.old) &&
		!b.base.rehashed[b.old] && b.base.Job.Files[b.old].Same(b.job.Files[b.file])
}

// keepReadHash lets a job under the crash rule prove later that this peer had itself read the file's extent in a piece.
func (b *fileImport) keepReadHash(piece int, h depot.ReadHash) {
	if h != (depot.ReadHash{}) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.ownReads.Put(piece, nthExtent(b.job.Layout, b.file, piece), h)
	}
}

func (r *Replica) readHash(file, piece int) depot.ReadHash {
	return r.readHashes.of(piece, nthExtent(r.Job.Layout, file, piece))
}

// needsReadHashes reports whether a base offers only the extents that have the hash of this peer's own read.
func (r *Replica) needsReadHashes() bool { return r.proven && r.Job.Rule == job.Crash }

// misfits reports whether the job has its seal's table already, and that has another root for the file's extent in a piece.
func (b *fileImport) misfits(piece int, root dataset.Hash) bool {
	return b.sealEntries != nil && b.job.SealedRoots(piece, b.sealEntries)[nthExtent(b.job.Layout, b.file, piece)] != root
}

// record takes over the file's extent in a piece, whose bytes are in their place.
func (b *fileImport) record(piece int, root dataset.Hash) {
	if b.misfits(piece, root) {
		return
	}
	extent := b.job.Layout.Extent(b.file, piece)
	own, count := b.ownIn(extent)
	if b.job.Rule == job.Direct && b.base.rehashed[b.old] { // or it would pass for a read of this version
		depot.NoteBorrowed(b.store, piece)
	}
	if b.job.Layout.Packed(b.file) {
		size := int(b.job.Files[b.file].Size)
		a := b.arrival(0, size, root)
		a.settled = a.settled && (b.job.Rule != job.Seal || b.every(0, size, b.borrowsNoChunks))
		a.owned = count == extent.Chunks
		b.members.set(b.file, a)
		return
	}
	at := b.job.Layout.Piece(piece)
	a := b.arrival(at.Offset, at.Size, root)
	if b.job.Rule == job.Seal && !b.every(at.Offset, at.Size, b.base.hasSettled) { // no seal has judged remnants
		a.settled = false
	}
	if !a.firsthand {
		depot.NoteOwnChunks(b.store, depot.Cut{Piece: piece, Root: root}, own)
	}
	b.store.Record(store.Piece{Index: piece, Root: root, Settled: a.settled})
	b.hold(piece, a)
}

// arrival says how far the base vouches for some bytes of the file.
func (b *fileImport) arrival(offset int64, size int, root dataset.Hash) arrival {
	own := func(recorded func(old int) bool) bool {
		return b.every(offset, size, func(old int) bool { return b.asRead[old] || recorded(old) })
	}
	if b.job.Rule == job.Seal && !b.settled && (b.base.unsure || !b.base.Job.Files[b.old].Same(b.job.Files[b.file])) {
		return arrival{root: root} // it may be a read of another version
	}
	unchanged := !b.base.rehashed[b.old]
	proven := b.every(offset, size, func(old int) bool { return b.base.hadQuorum(old, b.trusted) })
	return arrival{root: root, settled: b.settled, read: own(b.base.wasRead), unproven: !proven,
		firsthand: unchanged && own(b.base.firsthand), ownChunks: unchanged && own(b.base.ownChunks)}
}

// owns reports whether this peer has itself read some bytes of the file that a rehash has seen.
func (b *fileImport) owns(offset int64, size int) bool {
	return b.arrival(offset, size, dataset.Hash{}).ownChunks || !b.base.rehashed[b.old] && b.ownRuns.cover(int(offset), int(offset)+size)
}

// hadQuorum reports whether more than a read of this peer's stands behind what the base has of a piece, in the eyes of a job that
// does or does not trust the base. A hash counts as a quorum. So does a finished copy, if no mark says that it was repaired since.
func (r *Replica) hadQuorum(piece int, trusted bool) bool {
	switch awaits, marked := r.testimony.Unproven[piece]; {
	case awaits || !r.hasSettled(piece): // remnants have had no votes
		return false
	case !trusted:
		return r.unsure || r.Published() && r.Job.Rule != job.Crash && !r.wasRead(piece) // which are taken on a hash's word
	default:
		return marked || r.Finished() || !r.wasRead(piece)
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
// Under the crash rule, earlier releases did not mark what they borrowed.
func (r *Replica) ownChunks(piece int) bool {
	return r.firsthand(piece) || !r.hasSettled(piece) && !r.borrowed[piece] && (r.Job.Rule != job.Crash || r.remnants.Own(piece))
}
