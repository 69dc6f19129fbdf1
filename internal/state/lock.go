package state

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"mete/internal/disk"
)

// Lock keeps other processes away from an output until it is closed. Take it
// before a store is opened. It creates the output's parent folders. A nil fsys means OS.
func Lock(fsys disk.FS, out string) (io.Closer, error) {
	s, err := FolderOf(fsys, out)
	if err != nil {
		return nil, err
	}
	if err := s.Create(); err != nil {
		return nil, err
	}
	lock, err := s.FS.Lock(s.Path(LockFile))
	if errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("%s is %w; stop that one, or choose another output", out, disk.ErrLocked)
	}
	return lock, disk.Explain(err)
}

// InUse reports whether a process has an output's lock, whoever runs it. It makes nothing.
func InUse(out string) bool {
	lock, err := os.OpenFile(LockFile.In(Dir(out)), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer lock.Close()
	return errors.Is(syscall.Flock(int(lock.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

// Lock locks this file in an output's state folder, until it is closed by this process and by all that inherit it.
func (n Name) Lock(out string) (*os.File, error) {
	s, err := FolderOf(disk.OS, out)
	if err != nil {
		return nil, err
	}
	lock, err := s.FS.Lock(s.Path(n))
	if err != nil {
		return nil, err
	}
	return disk.LockFile(lock), nil
}
