package readback

import (
	"errors"

	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/disk"
)

// A span is some consecutive pieces of one unit, which are read in one call.
type span struct {
	unit  *unit
	first int
	was   []piece // as each stood when the span was claimed
	lay   bool    // it is a whole small unit, and its reader is to stamp that first
}

func (s span) end() int { return s.first + len(s.was) }

// A window is what the disk has of some pieces, and of the rest of their first and last blocks.
type window struct {
	offset int64 // in the file
	bytes  []byte
	shared bool // it holds a whole span, so no other piece of that is read into its buffer
}

// read returns the window around the pieces from first to end-1, provided that the page cache agrees with the disk on them.
func (c *Checker) read(first, end int, buf []byte) (window, error) {
	w, err := c.readStored(first, end, buf)
	if err == nil {
		last := c.Layout.Piece(end - 1)
		err = c.Disk.CheckCached(first, w.slice(c.Layout.Piece(first).Offset, last.Offset+int64(last.Size)))
	}
	if err != nil {
		return window{}, err
	}
	return w, nil
}

func (c *Checker) readStored(first, end int, buf []byte) (w window, err error) {
	at, last, block := c.Layout.Piece(first), c.Layout.Piece(end-1), int64(disk.DirectBlock)
	if at.Pack {
		w.bytes, err = c.Disk.ReadPackStored(first, buf)
		return w, err
	}
	from, to := at.Offset, last.Offset+int64(last.Size)
	w.offset = from / block * block
	w.bytes, err = c.Disk.ReadStoredRange(at.File, w.offset, int(min((to+block-1)/block*block, c.Layout.Files.Size(at.File))-w.offset), buf)
	if errors.Is(err, c.ErrLost) { // the file may have been cut short just after these pieces
		w.bytes, err = c.Disk.ReadStoredRange(at.File, w.offset, int(to-w.offset), buf)
	}
	return w, err
}

// slice returns as much of a range of the file as the window has.
func (w window) slice(from, to int64) []byte {
	size := int64(len(w.bytes))
	return w.bytes[min(from-w.offset, size):min(to-w.offset, size)]
}

// around sums the bytes before an offset, and those after it, in the block that holds it.
func (w window) around(offset int64) (before, after uint32) {
	block := int64(disk.DirectBlock)
	return uint32(xxh3.Hash(w.slice(offset/block*block, offset))), uint32(xxh3.Hash(w.slice(offset, (offset+block-1)/block*block)))
}

// inspect reads a span, and calls verdict for each piece of it that is synced. A piece that is right comes
// with its window, and its part of the digest if that was a by-product. An error says nothing of the remaining pieces.
func (c *Checker) inspect(s span, buf []byte, retry func(int, func() error) error, verdict func(index int, right bool, w window, part digest.Part)) error {
	roots, synced := make([]dataset.Hash, len(s.was)), make([]bool, len(s.was))
	for i := range s.was {
		roots[i], synced[i] = c.Disk.SyncedRoot(s.first + i) // first, so that the read comes after the sync
	}
	var all window
	if len(s.was) > 1 {
		all, _ = c.read(s.first, s.end(), buf) // if it fails, each piece is judged by itself
		all.shared = all.bytes != nil
	}
	for i, was := range s.was {
		index, w := s.first+i, all
		if !synced[i] {
			continue
		}
		var err error
		if w.bytes == nil {
			err = retry(index, func() (err error) {
				w, err = c.read(index, index+1, buf)
				return err
			})
		}
		if err != nil && !errors.Is(err, c.ErrLost) {
			return err
		}
		right, part := false, digest.Part(nil)
		if err == nil && was.summed {
			right = xxh3.HashSeed(c.bytesIn(w, index), c.seed) == was.sum
		} else if err == nil {
			var root dataset.Hash
			root, part = c.Hash(index, c.bytesIn(w, index))
			right = root == roots[i]
		}
		if now, ok := c.Disk.SyncedRoot(index); ok && now == roots[i] { // or else it is being replaced, and will be read again
			verdict(index, right, w, part)
		}
	}
	return nil
}

func (c *Checker) bytesIn(w window, index int) []byte {
	at := c.Layout.Piece(index)
	return w.slice(at.Offset, at.Offset+int64(at.Size))
}

// accept marks a piece as checked, unless it has changed since it was claimed.
func (c *Checker) accept(index int, was piece, w window, part digest.Part) {
	c.mu.Lock()
	needed := c.needsParts(was.unit)
	c.mu.Unlock()
	if was.part == 0 && needed {
		was.part = c.keepPart(index, c.bytesIn(w, index), part)
	}
	at := c.Layout.Piece(index)
	if at.Pack && c.History.Fresh > 0 && was.members == 0 {
		var roots []dataset.Hash
		for e := range c.Layout.Extents(index) {
			roots = append(roots, c.ExtentRoot(e, e.Of(w.bytes)))
		}
		was.members = c.keepMembers(roots)
	}
	tailBefore, head := w.around(at.Offset)
	tail, headAfter := w.around(at.Offset + int64(at.Size))

	c.mu.Lock()
	defer c.mu.Unlock()
	p := &c.pieces[index]
	if p.turn != was.turn {
		return
	}
	p.part, p.members, p.at, p.pass, p.head, p.tail = was.part, was.members, was.at, was.pass, head, tail
	c.set(index, checked)
	// Writing this piece rewrote the edges of its neighbours, which may have been checked before that.
	if c.sharesFile(index, index-1) {
		before := &c.pieces[index-1]
		if before.seenTail = tailBefore; before.state == checked && before.tail != tailBefore {
			c.set(index-1, unchecked)
		}
	}
	if c.sharesFile(index, index+1) {
		after := &c.pieces[index+1]
		if after.seenHead = headAfter; after.state == checked && after.head != headAfter {
			c.set(index+1, unchecked)
		}
	}
}

// reject marks a piece as spoilt, and reports true, unless it has changed since it was claimed.
func (c *Checker) reject(index int, was piece) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pieces[index].turn != was.turn {
		return false
	}
	c.set(index, spoilt)
	c.disbelieve()
	return true
}
