package store

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"mete/internal/dataset"
	"mete/internal/disk"
)

// The large files of a large job are written and read past the page cache, which takes a fifth of the processor
// time, lets many writes into a file at once, and leaves the cache to the machine's real work.
//
// Pieces are not aligned to the disk's blocks. So a write first reads the two blocks that it shares with its neighbours,
// and then writes them back with the piece. A power cut that tears it leaves the neighbours' bytes as they were.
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
	size, piece := t.layout.Files[file].Size, t.layout.PieceSize()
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

// has is handle.has, by way of a slot.
func (d *directFile) has(s *slot, data []byte, offset int64) bool {
	for _, size := range []int{min(len(data), 512), len(data)} {
		if stored, err := d.read(s, offset, size); err != nil || !slices.Equal(stored, data[:size]) {
			return false
		}
	}
	return true
}

// usedEdges says whether the first and the last block of a write may have been written before.
type usedEdges struct{ first, last bool }

// usedEdgesOf goes by whether the piece's neighbours have ever been written. The caller has locked the edges.
func (s *Store) usedEdgesOf(piece int) usedEdges {
	s.mu.Lock()
	defer s.mu.Unlock()
	used := func(other int) bool {
		return 0 <= other && other < len(s.pieces) && (s.pieces[other].held || s.pieces[other].version > 0)
	}
	return usedEdges{used(piece - 1), used(piece + 1)}
}

// writeDirect puts data at an offset in a file of so many bytes, and returns it as it lies in the slot. The caller has locked its edges.
func (h *handle) writeDirect(s *slot, data []byte, offset, fileSize int64, used usedEdges) ([]byte, error) {
	d := h.direct
	blocks, start, lead := d.span(s, offset, len(data))
	// The file's last block is seldom whole, and a direct write of it would make the file longer.
	if start+int64(len(blocks)) > fileSize {
		blocks = blocks[:len(blocks)-d.Block]
	}
	readEdge := func(at int) error {
		n, err := d.ReadAt(blocks[at:][:d.Block], start+int64(at))
		if clear(blocks[at+n : at+d.Block]); err == io.EOF { // another program has cut the file short
			return nil
		}
		return err
	}
	var err error
	cuts := [4]int{0, 0, len(blocks), len(blocks)} // between the calls
	if lead > 0 && len(blocks) > 0 {
		if err = readEdge(0); used.first {
			cuts[1] = d.Block
		}
	}
	if err == nil && lead+len(data) < len(blocks) {
		if err = readEdge(len(blocks) - d.Block); used.last {
			cuts[2] = max(len(blocks)-d.Block, cuts[1])
		}
	}
	placed := s.blocks[lead:][:len(data)]
	copy(placed, data)
	for i := range 3 {
		if run := blocks[cuts[i]:cuts[i+1]]; err == nil && len(run) > 0 {
			_, err = d.WriteAt(run, start+int64(cuts[i]))
		}
	}
	if written := max(len(blocks)-lead, 0); err == nil && written < len(data) {
		_, err = h.WriteAt(data[written:], offset+int64(written))
	}
	return placed, err
}

// edgeLocks keeps two writes from rewriting the same block at once.
type edgeLocks struct {
	mu       sync.Mutex
	unlocked sync.Cond
	locked   []blockRange
}

type blockRange struct {
	file        int
	first, last int64
}

func (r blockRange) overlaps(other blockRange) bool {
	return r.file == other.file && r.first <= other.last && other.first <= r.last
}

// lock waits until no other write touches the blocks of this one. It holds none of them meanwhile, so waits form no chain.
func (e *edgeLocks) lock(at dataset.Piece, block int) (unlock func()) {
	r := blockRange{at.File, at.Offset / int64(block), (at.Offset + int64(at.Size) - 1) / int64(block)}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.unlocked.L == nil {
		e.unlocked.L = &e.mu
	}
	for slices.ContainsFunc(e.locked, r.overlaps) {
		e.unlocked.Wait()
	}
	e.locked = append(e.locked, r)
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.locked = slices.DeleteFunc(e.locked, r.overlaps)
		e.unlocked.Broadcast()
	}
}
