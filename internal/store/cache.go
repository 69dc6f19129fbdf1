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
	files  *files
	absent bool // the disk is its own cache

	mu     sync.Mutex
	queue  []int
	queued []bool // per piece; nil if the whole dataset may stay
	bytes  int64  // in the queue
}

func newCache(files *files) *cache {
	c := &cache{files: files, absent: !files.hasCache}
	if !c.absent && files.layout.Bytes() > cacheBytes {
		c.queued = make([]bool, files.layout.Pieces())
	}
	return c
}

// add notes that some pieces are in memory. Only synced bytes can be evicted, so a
// written piece is added once it is synced.
func (c *cache) add(pieces ...int) {
	if c.queued == nil {
		return
	}
	if oldest := c.enqueue(pieces); oldest != nil {
		_ = disk.Each(c.files.fs, len(oldest), func(fsys disk.FS, i int) error {
			c.evict(fsys, oldest[i])
			return nil
		})
	}
}

// enqueue returns the pieces that must make room for these.
func (c *cache) enqueue(pieces []int) (oldest []int) {
	layout := c.files.layout
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, piece := range pieces {
		if !c.queued[piece] {
			c.queued[piece] = true
			c.queue = append(c.queue, piece)
			c.bytes += int64(layout.Piece(piece).Size)
		}
	}
	for c.bytes > cacheBytes {
		piece := c.queue[0]
		c.queue, c.queued[piece] = c.queue[1:], false
		c.bytes -= int64(layout.Piece(piece).Size)
		oldest = append(oldest, piece)
	}
	return oldest
}

// evictPack spares the files that were at the output already, since the real work may have cached those.
func (c *cache) evictPack(fsys disk.FS, piece int) {
	t := c.files
	for e := range t.layout.Extents(piece) {
		_ = t.using(e.File, func(name string) error { // it fails only once the store is closed
			if f := &t.each[e.File]; f.origin == madeWhole || f.staged && f.origin != hardLinked {
				disk.EvictFile(fsys, name, int64(e.Size))
			}
			return nil
		})
	}
}

func (c *cache) evict(fsys disk.FS, piece int) {
	at := c.files.layout.Piece(piece)
	if at.Pack {
		c.evictPack(fsys, piece)
		return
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
