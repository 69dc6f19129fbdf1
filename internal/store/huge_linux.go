package store

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A disk's page cache holds large writes in large units, but tmpfs uses pages of 4 KiB
// unless it is mounted otherwise. Making and finding those is over a third of all that a fast
// peer does, most of it under the file's lock. So a large file there asks for huge pages.
const (
	hugePage = 2 << 20
	stretch  = 16 * hugePage // asked for at once, since each call disturbs every processor
	// Where memory is in fragments the kernel must first move other pages. A file stops
	// asking once that has taken longer than small pages would have, by this much.
	smallPagesTake = 25 * time.Millisecond // for a stretch
	longestLoss    = 500 * time.Millisecond
)

// A stretch counts as this process's memory while it is asked for. So one
// goes at a time, and other writers carry on with small pages meanwhile.
var collapsing sync.Mutex

// hugePages is which parts of one open file have asked.
type hugePages struct {
	once  sync.Once
	asked []atomic.Bool // by whole stretch; none unless the file is on tmpfs
	lost  atomic.Int64  // nanoseconds
}

// prepare comes before a write at an offset. It may fail, and changes no byte.
func (h *hugePages) prepare(fd int, offset int64) {
	h.once.Do(func() {
		var file unix.Stat_t
		var disk unix.Statfs_t
		if unix.Fstat(fd, &file) == nil && unix.Fstatfs(fd, &disk) == nil && disk.Type == unix.TMPFS_MAGIC {
			h.asked = make([]atomic.Bool, file.Size/stretch)
		}
	})
	n := offset / stretch
	if n >= int64(len(h.asked)) || h.lost.Load() > int64(longestLoss) || h.asked[n].Load() || !collapsing.TryLock() {
		return
	}
	defer collapsing.Unlock()
	h.asked[n].Store(true)
	began := time.Now()
	if err := collapse(fd, n*stretch); err == unix.EINVAL { // before Linux 6.1, or forbidden
		h.lost.Add(int64(longestLoss))
	}
	h.lost.Add(int64(time.Since(began) - smallPagesTake))
}

// collapse puts one stretch of a file in huge pages.
func collapse(fd int, offset int64) error {
	for at := offset; at < offset+stretch; at += hugePage {
		// The kernel fills holes only beside a page that is there.
		if err := unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, at, 1); err != nil {
			return err
		}
	}
	// It takes the request by way of a mapping, which must be aligned. That is never touched.
	room, err := unix.Mmap(-1, 0, stretch+hugePage, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return err
	}
	defer unix.Munmap(room)
	view := room[-uintptr(unsafe.Pointer(&room[0]))%hugePage:][:stretch]
	if _, err := unix.MmapPtr(fd, offset, unsafe.Pointer(&view[0]), stretch, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		return err
	}
	return unix.Madvise(view, unix.MADV_COLLAPSE)
}
