package disk

import "golang.org/x/sys/unix"

// HasCache reports false for a folder whose disk is its own cache, as tmpfs is.
func HasCache(fsys FS, folder string) bool {
	_, real := fsys.(osFS)
	return !real || !inMemory(folder)
}

func (f rawFile) resident(offset, length int64) (some, all bool) {
	page := int64(unix.Getpagesize())
	start := offset / page * page
	pages := (offset + length - start + page - 1) / page
	var found unix.Cachestat_t
	if unix.Cachestat(uint(f.fd), &unix.CachestatRange{Off: uint64(start), Len: uint64(pages * page)}, &found, 0) == nil {
		some, all = found.Cache > 0, int64(found.Cache) >= pages
	} else {
		some, all = inCore(f.fd, start, pages*page)
	}
	if some && pages > 1 {
		_ = unix.Fadvise(f.fd, 0, 0, unix.FADV_RANDOM) // or reading this range would make the next one resident
	}
	return some, all
}

func (f rawFile) evict(offset, length int64) { evict(f.fd, offset, length) }
