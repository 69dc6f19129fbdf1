package disk

import "golang.org/x/sys/unix"

// kindOf returns the type of the file system that holds path, or 0 if that cannot be found.
func kindOf(path string) uint32 {
	var volume unix.Statfs_t
	if persist(func() error { return unix.Statfs(path, &volume) }) != nil {
		return 0
	}
	return uint32(volume.Type)
}

// Local reports whether the disk that holds path is of a kind on which every write and every lock goes through this kernel.
func Local(path string) bool {
	const zfs = 0x2fc12fc1
	switch kindOf(path) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC,
		unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, zfs:
		return true
	}
	return false
}

// HidesWrites is true of tmpfs, where a write through a mapping moves no time, and of any disk that is not Local.
// The times of those may be cached, or have only seconds.
func (osFS) HidesWrites(dir string) bool { return !Local(dir) || kindOf(dir) == unix.TMPFS_MAGIC }
