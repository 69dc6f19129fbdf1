package pipeline

import (
	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/protocol/step"
	"mete/internal/readback"
)

// A changed file begins as its last version, so a changed piece is built from the bytes in its own place. One read of
// those serves to draft or decode the piece, to find the blocks that differ, to encode its delta, and to check the other blocks.

// claim returns the root that the import has left in the place of a piece, unless that is a pack.
func (d *Disk) claim(piece int) (root dataset.Hash, ok bool) {
	if roots := d.depot.InPlace(piece); roots != nil && !d.job.Layout.Piece(piece).Pack {
		return roots[0], true
	}
	return root, false
}

// lastInPlace is depot.Patching.Last.
func (d *Disk) lastInPlace(piece int) []byte {
	if _, ok := d.claim(piece); ok {
		if look := d.checker.Look(piece, true); look != nil {
			return look.Bytes
		}
	}
	return nil
}

// lookBeforeWrite returns what lies in a piece's place, if that has been read already or seems to have much of data.
func (d *Disk) lookBeforeWrite(piece int, data []byte) *readback.Look {
	look := d.checker.Look(piece, false)
	if _, ok := d.claim(piece); ok && look == nil && d.depot.Resembles(piece, data) {
		look = d.checker.Look(piece, true)
	}
	if look != nil && disk.AllZeros(data) { // the store may make a hole of the whole piece
		return nil
	}
	return look
}

// patch writes the blocks in which a piece differs from a look.
func (d *Disk) patch(s step.Store, part digest.Part, look *readback.Look) error {
	ranges, err := d.depot.Patch(s, look.Bytes)
	if err != nil {
		return err
	}
	offset, spans := d.job.Layout.Piece(s.Index).Offset, make([]disk.Span, len(ranges))
	for n, r := range ranges {
		spans[n] = disk.Span{From: offset + int64(r.From), To: offset + int64(r.To)}
	}
	d.checker.Patched(look, s.Data, part, spans)
	return nil
}
