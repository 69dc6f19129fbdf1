package disk

import (
	"errors"

	"golang.org/x/sys/unix"
)

// KeepsACLs reports whether the disk that a folder is on can keep POSIX access lists.
func KeepsACLs(fsys FS, folder string) bool {
	if _, real := fsys.(osFS); !real {
		return false
	}
	_, err := unix.Getxattr(folder, accessACL, nil)
	return err == nil || errors.Is(err, unix.ENODATA)
}
