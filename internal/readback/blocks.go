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

// hash gives a block its value. data is the piece at, as just read back.
// The rest comes from the disk, and hash reports whether it could be read.
func (c *Checker) hash(b block, at dataset.Piece, data []byte) bool {
	d := &c.files[b.file].digest
	from, to := d.Block(b.index)
	start, stop := max(from, at.Offset), min(to, at.Offset+int64(at.Size))
	if data = data[start-at.Offset : stop-at.Offset]; start > from || stop < to {
		buf := c.blocks.Get()
		defer c.blocks.Put(buf)
		copy(buf[start-from:], data)
		data = buf[:to-from]
		if !c.read(b.file, from, data[:start-from]) || !c.read(b.file, stop, data[stop-from:]) {
			return false
		}
	}
	value := d.Hash(b.index, data)

	c.mu.Lock()
	defer c.mu.Unlock()
	if turns, ready := c.turns(b); ready && turns == b.turns {
		d.Values[b.index] = value
	}
	return true
}

// read fills buf from an offset in a file, in one call however many pieces that covers.
func (c *Checker) read(file int, offset int64, buf []byte) bool {
	first, _ := c.layout.FilePieces(file)
	size := int64(c.layout.PieceSize())
	return len(buf) == 0 || c.disk.ReadRange(first+int(offset/size), int(offset%size), buf) == nil
}
