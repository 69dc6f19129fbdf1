package agent

import "golang.org/x/sys/unix"

// space returns the free bytes and the size of the disk that a path is on. Both are 0 where the disk does not say.
func space(path string) (free, size int64) {
	var volume unix.Statfs_t
	if unix.Statfs(path, &volume) != nil {
		return 0, 0
	}
	return int64(volume.Bavail) * int64(volume.Bsize), int64(volume.Blocks) * int64(volume.Bsize)
}
