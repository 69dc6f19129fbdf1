package storage

import "golang.org/x/sys/unix"

// xfsHeadroom is in blocks. XFS creates a file only if it has room for a new chunk of inodes, and for a split of each of its trees.
const xfsHeadroom = 256

// volumeOf returns the traits of the file system that holds a folder.
func volumeOf(folder string) (v Volume, err error) {
	var st unix.Statfs_t
	err = unix.Statfs(folder, &st)
	switch uint32(st.Type) {
	case unix.FUSE_SUPER_MAGIC:
		v.FUSE = true
	case unix.XFS_SUPER_MAGIC:
		v.Headroom = xfsHeadroom * int64(st.Bsize)
	}
	return v, err
}
