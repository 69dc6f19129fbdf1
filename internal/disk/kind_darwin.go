package disk

import "golang.org/x/sys/unix"

// Local reports whether the disk that holds path is of a kind on which every write and every lock goes through this kernel.
func Local(path string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(path, &volume) == nil && volume.Flags&unix.MNT_LOCAL != 0
}

// HidesWrites is true of any disk but APFS. The times of others may be cached, or have only seconds.
func (osFS) HidesWrites(dir string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(dir, &volume) != nil || unix.ByteSliceToString(volume.Fstypename[:]) != "apfs"
}
