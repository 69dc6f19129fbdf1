package storage

import "golang.org/x/sys/unix"

func isFUSE(folder string) (bool, error) {
	var st unix.Statfs_t
	err := unix.Statfs(folder, &st)
	return uint32(st.Type) == unix.FUSE_SUPER_MAGIC, err
}
