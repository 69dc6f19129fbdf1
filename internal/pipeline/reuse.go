package pipeline

import (
	"context"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/intact"
	"mete/internal/store"
)

// This file spares a night some work that an earlier one did: an untouched file is read and held to
// its pieces' roots, but its digest and its checksum are not worked out again.

// KeepIntact reads from the disk itself the files that nobody has touched since they were hashed, or the whole copy if that is all saved, and returns the
// pieces that still have their roots. Rot changes no stamp, and what is called saved must be true. If nothing is missing, that is this run's last pass too.
// It gives nothing up: the core looks at each piece that fails here. Closing halt cuts it short.
func (d *Disk) KeepIntact(halt <-chan struct{}) bitset.Set {
	j := d.job
	complete := true
	for piece, _ := j.Pages(); piece > 0 && complete; piece-- {
		complete = d.depot.Saved(piece - 1)
	}
	record := intact.New()
	if !d.cfg.Rehash {
		record = intact.Load(d.cfg.Out)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-halt:
			cancel()
		case <-ctx.Done():
		}
	}()
	pieces := d.checker.Recall(ctx, d.depot.Synced(), complete, func(file int) (digest.Sum, bool) {
		was, ok := record.Get(j.Files[file].Name)
		ok = ok && was.Roots == d.roots(file) && was.At(d.depot.Path(file))
		d.matched[file] = ok && was.Checksum == j.Files[file].Checksum
		return was.Digest, ok
	})
	for piece := range pieces.All() {
		d.recalled = true
		d.depot.Assume(piece)
	}
	return pieces
}

// stillMatches reports whether a file matched its checksum in an earlier run, and has been kept as it was then.
func (d *Disk) stillMatches(file int) bool { return d.matched[file] && d.checker.Kept(file) }

// packStillMatches is stillMatches for all files that have a checksum in a file's pack.
func (d *Disk) packStillMatches(file int) bool {
	piece, _ := d.job.Layout.FilePieces(file)
	for e := range d.job.Layout.Extents(piece) {
		if d.job.Files[e.File].Checksum.Known() && !d.matched[e.File] {
			return false
		}
	}
	return d.checker.Kept(file)
}

// bytesToHash is the size of the files whose checksums this run must compute.
func (d *Disk) bytesToHash() (bytes int64) {
	for file := range d.job.Files {
		if f := &d.job.Files[file]; f.Checksum.Known() && !d.isOnePiece(file) && !d.stillMatches(file) {
			bytes += f.Size
		}
	}
	return bytes
}

func (d *Disk) roots(file int) dataset.Hash {
	return intact.Roots(d.depot.Roots(d.job.Layout.FilePieces(file)))
}

// copyEarlier stores a piece from an earlier night's copy, if that still has it, using buf.
func (d *Disk) copyEarlier(p store.Piece, buf []byte) (data []byte, ok bool) {
	data = buf[:d.job.Layout.Piece(p.Index).Size]
	if len(d.cfg.Earlier.Read(p.Index, data)) == 0 {
		return nil, false
	}
	root, part := d.job.Hash(p.Index, data)
	return data, root == p.Root && d.write(p, data, part)
}
