package storage

import (
	"strings"

	"golang.org/x/sys/unix"
)

// volumeOf returns the traits of the file system that holds a folder.
func volumeOf(folder string) (Volume, error) {
	var st unix.Statfs_t
	err := unix.Statfs(folder, &st)
	return Volume{FUSE: strings.Contains(unix.ByteSliceToString(st.Fstypename[:]), "fuse")}, err
}
