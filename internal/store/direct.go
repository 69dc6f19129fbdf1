package store

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"syscall"

	"mete/internal/dataset"
	"mete/internal/disk"
)

// The large files of a large job are written and read past the page cache, which takes a fifth of the processor
// time, lets many writes into a file at once, and leaves the cache to the machine's real work.
//
// Pieces are not aligned to the disk's blocks. So a write rewrites the two blocks that it shares with its
// neighbours. A power cut that tears it leaves the neighbours' bytes as they were.
//
// No call mixes blocks that have been written before with blocks that are only reserved. On Linux 6.18, ext4 would lock
// every other read and write out of the file for as long as such a call takes. See journal/direct-io.md.

// Direct I/O gains nothing below these sizes. Above the largest piece there would be too few slots.
const (
	minDirectFile                  = 4 << 20
	minDirectPiece, maxDirectPiece = 256 << 10, slotBytes / 4
)

// A directFile is a handle's second descriptor.
type directFile struct {
	*disk.Direct
	refused atomic.Bool // the disk took O_DIRECT, but not a read or write
}

// openDirect returns nil for a file that is to go through the page cache.
func (t *files) openDirect(file int, f disk.File) *directFile {
	size, piece := t.layout.Files.Size(file), t.layout.PieceSize()
	director, ok := f.(disk.Director)
	if !ok || size <= int64(piece) {
		return nil
	}
	direct := director.Direct(t.layout.Bytes() > cacheBytes && size >= minDirectFile && minDirectPiece <= piece && piece <= maxDirectPiece)
	if direct == nil {
		return nil
	}
	return &directFile{Direct: direct}
}

// bypasses reports whether the file's pieces go past the page cache.
func (h *handle) bypasses() bool { return h.direct != nil && !h.direct.refused.Load() }

// Close closes both descriptors.
func (h *handle) Close() error {
	if h.direct != nil {
		if h.writable {
			h.Advise(disk.Evict, 0, 0) // another program's read may have raced a direct write, and left old bytes in the cache
		}
		_ = h.direct.Close() // it has nothing unwritten
	}
	return h.File.Close()
}

// refuses reports whether an error only says that direct I/O does not work here, which it then gives up.
func (d *directFile) refuses(err error) bool {
	if !errors.Is(err, syscall.EINVAL) {
		return false
	}
	d.refused.Store(true)
	return true
}

// span returns the part of a slot that is to hold the blocks around a range, where those start in the file, and where the range starts in them.
func (d *directFile) span(s *slot, offset int64, size int) (blocks []byte, start int64, lead int) {
	lead = int(offset % int64(d.Block))
	return s.blocks[:(lead+size+d.Block-1)/d.Block*d.Block], offset - int64(lead), lead
}

// read returns a range of the file, in a slot. If the file is short, it returns what there is, and io.EOF.
func (d *directFile) read(s *slot, offset int64, size int) ([]byte, error) {
	blocks, start, lead := d.span(s, offset, size)
	if n, err := d.ReadAt(blocks, start); n < lead+size {
		return blocks[lead:max(n, lead)], cmp.Or(err, io.EOF)
	}
	return blocks[lead:][:size], nil
}

// ends says something of the first and of the last block of a write.
type ends struct{ first, last bool }

// A directWrite is some bytes on their way from a slot to a file.
type directWrite struct {
	*handle
	edges    *edgeLocks
	fileSize int64
	all      blockRange // that the bytes touch
	blocks   []byte     // those, in the slot
	from, to int        // where the bytes lie in them
}

// writeDirect puts data that lies in a slot in its place in a piece.
func (s *Store) writeDirect(h *handle, in placed, piece int, at dataset.Piece) error {
	w := directWrite{handle: h, edges: &s.edges, fileSize: s.layout.Files.Size(at.File), all: h.direct.blocksOf(at)}
	w.blocks, _, w.from = h.direct.span(in.slot, at.Offset, at.Size)
	w.to = w.from + at.Size

	whole := at.Size == s.layout.Piece(piece).Size // the edge of less than a piece may lie inside a later write, which would not take it
	s.mu.Lock()
	used := ends{piece > 0 && s.pieces[piece-1].held, piece+1 < len(s.pieces) && s.pieces[piece+1].held}
	s.mu.Unlock()
	if s.layout.PieceSize() < h.direct.Block { // then pieces beyond the neighbours may have written its blocks
		used = ends{true, true}
	}
	// The fresh blocks go first. By then a neighbour that was writing an edge has mostly finished.
	fresh := s.edges.lockFresh(w.all, ends{w.from > 0, w.to < len(w.blocks)}, used)
	for _, r := range []blockRange{fresh, {at.File, w.all.first, fresh.first - 1}, {at.File, fresh.last + 1, w.all.last}} {
		if r.first > r.last {
			continue
		} else if r != fresh {
			s.edges.lock(r)
		}
		err := w.write(r, r == fresh && whole)
		if s.edges.unlock(r); err != nil {
			return err
		}
	}
	return nil
}

func (d *directFile) blocksOf(at dataset.Piece) blockRange {
	return blockRange{at.File, at.Offset / int64(d.Block), (at.Offset + int64(at.Size) - 1) / int64(d.Block)}
}

// write writes some of the blocks, which the caller has locked. With remember, their other pieces have yet to come.
func (w *directWrite) write(r blockRange, remember bool) error {
	d := w.direct
	start, end := int(r.first-w.all.first)*d.Block, int(r.last+1-w.all.first)*d.Block
	offset := r.first * int64(d.Block)
	// The file's last block is seldom whole, and a direct write of it would make the file longer.
	if offset+int64(end-start) > w.fileSize {
		end, r.last = end-d.Block, r.last-1
		from := max(end, w.from)
		if _, err := w.WriteAt(w.blocks[from:w.to], offset+int64(from-start)); err != nil || start == end {
			return err
		}
	}
	var shared []blockRange
	if start < w.from {
		shared = append(shared, r.head())
	}
	if w.to < end && !slices.Contains(shared, r.tail()) {
		shared = append(shared, r.tail())
	}
	for _, block := range shared {
		if err := w.fillEdge(block); err != nil {
			return err
		}
	}
	_, err := d.WriteAt(w.blocks[start:end], offset)
	for _, block := range shared {
		if remember && err == nil {
			w.edges.remember(block, d, w.bytesOf(block))
		}
	}
	return err
}

func (w *directWrite) bytesOf(block blockRange) []byte {
	return w.blocks[int(block.first-w.all.first)*w.direct.Block:][:w.direct.Block]
}

// fillEdge gives a shared block what the file has there for other pieces.
func (w *directWrite) fillEdge(block blockRange) error {
	d, bytes := w.direct, w.bytesOf(block)
	at := int(block.first-w.all.first) * d.Block
	ours := w.blocks[max(w.from, at):min(w.to, at+d.Block)]
	defer copy(ours, slices.Clone(ours))
	if copy(bytes, w.edges.take(block, d)) > 0 {
		return nil
	}
	n, err := d.ReadAt(bytes, block.first*int64(d.Block))
	if clear(bytes[n:]); err == io.EOF { // another program has cut the file short
		return nil
	}
	return err
}
