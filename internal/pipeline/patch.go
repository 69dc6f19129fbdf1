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

// lookAhead is depot.Patching.Ahead. While pieces turn out much as they were, it reads a piece's place before the vault
// is asked. Bytes that have been paid for then wait for no read, and so need not be logged in case of a crash.
func (d *Disk) lookAhead(piece int) {
	if d.alike.Load() {
		d.lastInPlace(piece)
	}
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
	d.alike.Store(len(ranges) != 1 || ranges[0].To-ranges[0].From < len(s.Data))
	offset, spans := d.job.Layout.Piece(s.Index).Offset, make([]disk.Span, len(ranges))
	for n, r := range ranges {
		spans[n] = disk.Span{From: offset + int64(r.From), To: offset + int64(r.To)}
	}
	d.checker.Patched(look, s.Data, s.Root, part, spans)
	return nil
}

// remembered returns an earlier job's check of a piece's place, and the part of the digest that lies there. Both are nil if there is none.
func (d *Disk) remembered(piece int) (*readback.Look, digest.Part) {
	if root, ok := d.claim(piece); ok {
		return d.checker.Remembered(piece, root)
	}
	return nil, nil
}

// rememberedPart is depot.Patching.Remembered.
func (d *Disk) rememberedPart(piece int) digest.Part {
	_, part := d.remembered(piece)
	return part
}

// A blockPatch is a piece that has come as its changed blocks alone. The rest of its data is arbitrary.
type blockPatch struct {
	look    *readback.Look
	changed []int64
	part    digest.Part
}

// expectBlocks is depot.Patching.Unread.
func (d *Disk) expectBlocks(piece int, data []byte, changed []int64, patch func(digest.Part) (digest.Part, bool)) (forget func()) {
	look, old := d.remembered(piece)
	if look == nil {
		return nil
	}
	part, ok := patch(old)
	if !ok {
		return nil
	}
	d.blocks.Store(&data[0], blockPatch{look, changed, part})
	return func() { d.blocks.Delete(&data[0]) }
}

func (d *Disk) hasBlocks(s step.Store) bool {
	_, ok := d.blocks.Load(&s.Data[0])
	return ok
}

// writeBlocks is writeUnread for a blockPatch.
func (d *Disk) writeBlocks(s step.Store, roots []dataset.Hash) bool {
	stored, _ := d.blocks.Load(&s.Data[0])
	p, offset := stored.(blockPatch), d.job.Layout.Piece(s.Index).Offset
	var spans []disk.Span
	for _, at := range p.changed {
		if n := len(spans) - 1; n >= 0 && spans[n].To == at {
			spans[n].To += digest.BlockSize
		} else {
			spans = append(spans, disk.Span{From: at, To: at + digest.BlockSize})
		}
	}
	first := d.checker.Writing(s.Index)
	var err error
	for n := 0; n < len(spans) && err == nil; n++ {
		err = d.depot.WriteRemnant(s.Index, int(spans[n].From-offset), s.Data[spans[n].From-offset:spans[n].To-offset])
	}
	if err == nil {
		err = d.depot.PutUnread(s, roots)
	}
	if err != nil {
		d.host.Stop(err)
	} else if first {
		d.checker.PatchedUnread(p.look, s.Data, p.part, spans)
	} else {
		d.checker.Drop(s.Index) // another version has come meanwhile, so the last pass must read this one
		d.checker.InPlace(s.Index)
	}
	return err == nil
}
