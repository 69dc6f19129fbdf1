package disk

import (
	"os"

	"mete/internal/background"

	"golang.org/x/sys/unix"
)

// DirectBlock is the alignment of direct I/O on a real disk. It is at least a page, so that
// no page holds both bytes that are written directly and bytes that are written through the cache.
var DirectBlock = max(Block, os.Getpagesize())

// A Direct is a second descriptor of an open file, whose reads and writes bypass the page cache.
// As with any other write, only Sync makes them durable.
type Direct struct {
	File
	// Block must divide each offset, and each buffer's address and length.
	Block int
}

// A Director is a File that may offer direct I/O.
type Director interface {
	// Direct returns nil unless direct I/O works on this file, and is the better way. On a real disk
	// that takes bulk, which says that the caller moves more data than is worth caching, in long runs.
	Direct(bulk bool) *Direct
}

// A Buffer is memory that is aligned for direct I/O. A large one lies outside Go's heap, where it would
// count towards the heap's goal and keep the collector busy. It takes no memory until it is touched.
type Buffer struct {
	Bytes  []byte
	mapped int // how many of them take memory outside the heap
}

const hugePage = 2 << 20

// NewBuffer returns a Buffer of at least size bytes, which must be freed.
func NewBuffer(size int) Buffer {
	if size >= hugePage {
		size = (size + hugePage - 1) / hugePage * hugePage
		if mapped, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err == nil {
			preferHugePages(mapped)
			background.Mapped(size)
			return Buffer{mapped, size}
		}
	}
	return Buffer{Bytes: StoredBuffer(size)}
}

// Shrink gives back the memory after the first size bytes, which alone may be used afterwards.
func (b *Buffer) Shrink(size int) {
	if size = max((size+hugePage-1)/hugePage, 1) * hugePage; size < b.mapped {
		_ = unix.Madvise(b.Bytes[size:b.mapped], unix.MADV_DONTNEED) // fails only on bad arguments
		background.Mapped(size - b.mapped)
		b.mapped = size
	}
}

// Free gives the memory back. No slice of it may be used afterwards.
func (b Buffer) Free() {
	if b.mapped > 0 {
		background.Mapped(-b.mapped)
		_ = unix.Munmap(b.Bytes) // fails only on bad arguments
	}
}
