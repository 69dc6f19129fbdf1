package disk

import "golang.org/x/sys/unix"

// Unreserved reports whether a file has fewer blocks than its size needs, as after a Reserve that only checked for room.
// That is so on tmpfs while room is ample. Writes to such a file can still find the disk full.
func Unreserved(f File) (short bool) {
	if real, ok := f.(osFile); ok {
		_ = real.call("measure", func(fd int) error { // the next write reports any error
			var file unix.Stat_t
			var disk unix.Statfs_t
			short = unix.Fstat(fd, &file) == nil && file.Blocks*512 < file.Size && unix.Fstatfs(fd, &disk) == nil && disk.Type == unix.TMPFS_MAGIC
			return nil
		})
	}
	return short
}
