package pipeline

import (
	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/intact"
	"mete/internal/store"
)

// This file spares a night some work that an earlier one did: an untouched file is read and held to
// its pieces' roots, but its digest and its checksum are not worked out again.

// KeepIntact takes the files that nobody has touched since they were hashed as
// checked, if the disk still has their roots. It returns their pieces. Closing halt cuts it short.
func (d *Disk) KeepIntact(halt <-chan struct{}) bitset.Set {
	j := d.job
	pieces := bitset.New(j.Layout.Pieces())
	record := intact.Load(d.cfg.Out)
	if d.cfg.Rehash || len(record) == 0 {
		return pieces
	}
	buf := disk.StoredBuffer(max(spanBytes, j.Layout.PieceSize()))
	for file, f := range j.Files {
		was, ok := record[f.Name]
		if !ok || f.Size == 0 || !digest.Covers(f) || was.Roots != d.roots(file) || !was.At(d.depot.Path(file)) {
			continue
		}
		if !d.stillHolds(file, buf, halt) || !d.checker.Keep(file, was.Digest, was.At) {
			continue
		}
		d.matched[file] = was.Checksum == f.Checksum
		for piece, end := j.Layout.FilePieces(file); piece < end; piece++ {
			pieces.Add(piece)
			d.depot.Assume(piece)
		}
	}
	return pieces
}

// stillHolds reads a file from the disk itself. Rot changes no stamp, and what is called saved must be true.
// It gives nothing up: the core looks at each piece of a file that fails here.
func (d *Disk) stillHolds(file int, buf []byte, halt <-chan struct{}) bool {
	j := d.job
	size := j.Layout.PieceSize()
	for first, end := j.Layout.FilePieces(file); first < end; {
		stop := min(first+max(spanBytes/size, 1), end)
		data, err := d.depot.ReadStored(first, stop, buf)
		if err != nil || closed(halt) {
			return false
		}
		for n, root := range d.depot.Roots(first, stop) {
			if j.Root(first+n, data[n*size:][:j.Layout.Piece(first+n).Size]) != root {
				return false
			}
		}
		first = stop
	}
	return true
}

func (d *Disk) roots(file int) dataset.Hash {
	return intact.Roots(d.depot.Roots(d.job.Layout.FilePieces(file)))
}

// copyEarlier stores a piece from an earlier night's copy, if that still has it, using buf.
func (d *Disk) copyEarlier(p store.Piece, buf []byte) (data []byte, ok bool) {
	data = buf[:d.job.Layout.Piece(p.Index).Size]
	if len(d.cfg.Earlier.Read(p.Index, data)) == 0 || d.job.Root(p.Index, data) != p.Root {
		return nil, false
	}
	err := d.depot.WritePiece(p, data)
	if err != nil {
		d.host.Stop(err)
	}
	return data, err == nil
}

// KeptBytes is the size of the files that KeepIntact took, and that have not been read again since.
func (d *Disk) KeptBytes() int64 { return d.checker.KeptBytes() }
