package store

import (
	"errors"

	"golang.org/x/sys/unix"
)

func exchange(a, b string) error {
	return unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE)
}

func allocate(fd int, disk *unix.Statfs_t, size int64) error {
	// In memory, taking every page up front is slow. It is worth it only where room is
	// short: files with holes could fill the disk, and leave none for the journal.
	if disk.Type == unix.TMPFS_MAGIC && (disk.Blocks == 0 || uint64(size) < disk.Bavail*uint64(disk.Bsize)/4) {
		return errors.ErrUnsupported
	}
	return unix.Fallocate(fd, 0, 0, size)
}

func (f osFile) Sync() error    { return f.call("sync", unix.Fdatasync) }
func (f osFile) SyncAll() error { return f.call("sync the disk of", unix.Syncfs) }

func (f osFile) Advise(advice Advice, offset, length int64) {
	_ = f.call("advise", func(fd int) error { // a hint may fail
		switch advice {
		case NoReadAhead:
			return unix.Fadvise(fd, offset, length, unix.FADV_RANDOM)
		case WriteBack:
			return unix.SyncFileRange(fd, offset, length, unix.SYNC_FILE_RANGE_WRITE)
		default:
			return unix.Fadvise(fd, offset, length, unix.FADV_DONTNEED)
		}
	})
}
