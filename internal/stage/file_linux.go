package stage

import (
	"os"

	"golang.org/x/sys/unix"
)

// namelessFile is in memory, so that no credentials reach a host's disk.
func namelessFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("mete-stage", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(fd), "mete-stage"), nil
}
