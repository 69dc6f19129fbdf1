package store

import (
	"os"
	"sync"

	"mete/internal/disk"
)

const (
	// cacheBytes is how much of the data that was last written or read stays
	// in the page cache, for neighbours who are about to ask for it.
	cacheBytes = 256 << 20
	// writeBackBytes is the size from which a piece is sent to the disk at
	// once rather than by the next Sync, which then has little to wait for.
	writeBackBytes = 128 << 10
)

// A cache evicts the dataset from the page cache, oldest piece first, before
// the kernel evicts what the machine's real work needs.
type cache struct {
	files *files

	mu     sync.Mutex
	queue  []int
	queued []bool // per piece; nil if the whole dataset may stay
	bytes  int64  // in the queue
}

func newCache(files *files) *cache {
	c := &cache{files: files}
	if files.layout.Bytes() > cacheBytes {
		c.queued = make([]bool, files.layout.Pieces())
	}
	return c
}

// add notes that a piece is in memory. Only synced bytes can be evicted, so a
// written piece is added once it is synced.
func (c *cache) add(piece int) {
	if c.queued == nil {
		return
	}
	layout := c.files.layout
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.queued[piece] {
		c.queued[piece] = true
		c.queue = append(c.queue, piece)
		c.bytes += int64(layout.Piece(piece).Size)
	}
	for c.bytes > cacheBytes {
		oldest := c.queue[0]
		c.queue, c.queued[oldest] = c.queue[1:], false
		c.bytes -= int64(layout.Piece(oldest).Size)
		c.mu.Unlock()
		c.evict(oldest)
		c.mu.Lock()
	}
}

func (c *cache) evict(piece int) {
	at := c.files.layout.Piece(piece)
	if at.Pack {
		return // to open each of its files again would cost more than their few pages are worth
	}
	h, err := c.files.acquire(at.File, false)
	if err != nil {
		return
	}
	defer c.files.release(h)
	if h.shared || h.bypasses() {
		return // whatever the cache has of this file, the real work may have put there
	}
	// The kernel keeps pages that the range covers only in part.
	page := int64(os.Getpagesize())
	start, end := at.Offset/page*page, (at.Offset+int64(at.Size)+page-1)/page*page
	h.Advise(disk.Evict, start, end-start)
}
