package replica

import (
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

// This file follows this peer's own reads into pieces that also have other peers' chunks; see depot.OwnChunks.

// nthChunk says which of a piece's chunks is the first of one of its extents.
func nthChunk(layout *dataset.Layout, piece int, e dataset.Extent) int {
	return int(e.FirstChunk - layout.Piece(piece).FirstChunk)
}

// ownIn returns the chunks of an extent of the job that this peer has itself read, numbered from the extent's first.
func (b *fileImport) ownIn(at dataset.Extent) (own depot.OwnChunks, count int) {
	base, oldLayout := b.base, b.base.Job.Layout
	same := base.Job.Files[b.old].Same(b.job.Files[b.file]) && !base.rehashed[b.old]
	if !depot.KeepsOwnChunks(b.job) || !same && b.job.Rule != job.Seal { // a seal settles no read of another version
		return nil, 0
	}
	size, oldSize, end := int64(b.job.ChunkSize), int64(oldLayout.PieceSize()), at.Offset+int64(at.Size)
	if base.Job.ChunkSize != b.job.ChunkSize || oldSize%size != 0 || at.Offset%size != 0 { // as in uneven parts of an upload
		return nil, 0
	}
	for start := at.Offset / oldSize * oldSize; start < end; start += oldSize {
		old := b.oldFirst + int(start/oldSize)
		all, some := b.asRead[old] || base.ownChunks(old), base.mixed[depot.Cut{Piece: old, Root: base.settled[old]}]
		if !all && some == nil && b.ownRuns == nil {
			continue
		}
		first := nthChunk(oldLayout, old, oldLayout.Extent(b.old, old))
		for offset := max(start, at.Offset); offset < min(start+oldSize, end); offset += size {
			if all || some.Has(first+int((offset-start)/size)) || b.ownRuns.cover(int(offset), int(min(offset+size, end))) {
				own.Add(int((offset - at.Offset) / size))
				count++
			}
		}
	}
	return own, count
}

// offered returns the ranges of a file's extent in a settled piece that a base offers, as if the extent began at from.
func (r *Replica) offered(file, piece, from int) runs {
	e, own := r.Job.Layout.Extent(file, piece), r.onlyOwn[piece]
	if own == nil {
		return runs{{from, from + e.Size}}
	}
	return r.runsOf(own, piece, e, from)
}

// runsOf returns the ranges of an extent that are among some chunks of its piece, as if the extent began at from.
func (r *Replica) runsOf(own depot.OwnChunks, piece int, e dataset.Extent, from int) (found runs) {
	for n, size := 0, r.Job.ChunkSize; own != nil && n < e.Chunks; n++ {
		if !own.Has(nthChunk(r.Job.Layout, piece, e) + n) {
			continue
		}
		run := [2]int{from + n*size, from + min((n+1)*size, e.Size)}
		if last := len(found) - 1; last >= 0 && found[last][1] == run[0] {
			found[last][1] = run[1]
		} else {
			found = append(found, run)
		}
	}
	return found
}
