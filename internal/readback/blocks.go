package readback

import "mete/internal/dataset"

// A block is a part of a file's digest that is ready to be hashed.
type block struct {
	file, index int
	turns       uint32 // of the pieces that it touches, summed; it grows if any changes
}

// touched returns the pieces that a block has bytes of, end exclusive.
func (c *Checker) touched(b block) (first, end int) {
	from, to := c.files[b.file].digest.Block(b.index)
	base, _ := c.layout.FilePieces(b.file)
	size := int64(c.layout.PieceSize())
	return base + int(from/size), base + int((to-1)/size) + 1
}

// turns also reports whether all of a block's pieces have passed. The caller holds mu.
func (c *Checker) turns(b block) (sum uint32, ready bool) {
	for index, end := c.touched(b); index < end; index++ {
		if c.pieces[index].state != passed {
			return 0, false
		}
		sum += c.pieces[index].turn
	}
	return sum, true
}

// readyBlocks returns the blocks that touch a piece and can now be hashed. The caller holds mu.
func (c *Checker) readyBlocks(at dataset.Piece) (blocks []block) {
	size := int64(c.files[at.File].digest.BlockSize)
	for index := at.Offset / size; index*size < at.Offset+int64(at.Size); index++ {
		b, ready := block{file: at.File, index: int(index)}, false
		if b.turns, ready = c.turns(b); ready {
			blocks = append(blocks, b)
		}
	}
	return blocks
}

// hash gives a block its value. data is the piece at, as just read back. The rest comes
// from the disk; if that fails, hash returns the piece that it could not read.
func (c *Checker) hash(b block, at dataset.Piece, data []byte) (unreadable int, ok bool) {
	d := &c.files[b.file].digest
	from, to := d.Block(b.index)
	if first, end := c.touched(b); end-first == 1 {
		data = data[from-at.Offset : to-at.Offset]
	} else {
		buf := c.buffers.Get().(*[]byte)
		defer c.buffers.Put(buf)
		for index := first; index < end; index++ {
			p := c.layout.Piece(index)
			start, stop := max(from, p.Offset), min(to, p.Offset+int64(p.Size))
			part, offset := (*buf)[start-from:stop-from], int(start-p.Offset)
			if p == at {
				copy(part, data[offset:])
			} else if c.disk.ReadRange(index, offset, part) != nil {
				return index, false
			}
		}
		data = (*buf)[:to-from]
	}
	value := d.Hash(b.index, data)

	c.mu.Lock()
	defer c.mu.Unlock()
	if turns, ready := c.turns(b); ready && turns == b.turns {
		d.Values[b.index] = value
	}
	return 0, true
}
