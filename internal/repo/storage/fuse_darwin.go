package storage

import (
	"strings"

	"golang.org/x/sys/unix"
)

func isFUSE(folder string) (bool, error) {
	var st unix.Statfs_t
	err := unix.Statfs(folder, &st)
	return strings.Contains(unix.ByteSliceToString(st.Fstypename[:]), "fuse"), err
}
