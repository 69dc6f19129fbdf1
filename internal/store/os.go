package store

import (
	"errors"
	"io"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// OS is the machine's own filesystem.
var OS FS = osFS{}

type osFS struct{}

type osFile struct{ *os.File }

func (osFS) OpenFile(name string, flag int) (File, error) {
	f, err := os.OpenFile(name, flag|unix.O_NOFOLLOW, 0o666)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (osFS) Stat(name string) (Info, error) {
	info, err := os.Lstat(name)
	if err != nil {
		return Info{}, err
	}
	sys := info.Sys().(*syscall.Stat_t)
	return Info{Type: info.Mode().Type(), Size: info.Size(), ID: sys.Ino, Links: int(sys.Nlink), Device: uint64(sys.Dev)}, nil
}

func (osFS) ReadDir(name string) ([]string, error) {
	dir, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

func (osFS) Mkdir(name string) error      { return os.Mkdir(name, 0o777) }
func (osFS) Remove(name string) error     { return os.Remove(name) }
func (osFS) Rename(from, to string) error { return os.Rename(from, to) }
func (osFS) Link(from, to string) error   { return os.Link(from, to) }

func (osFS) Exchange(a, b string) error {
	switch err := exchange(a, b); {
	case err == nil:
		return nil
	case errors.Is(err, unix.EINVAL): // how NFS and others decline
		return errors.ErrUnsupported
	default:
		return &os.LinkError{Op: "exchange", Old: a, New: b, Err: err}
	}
}

func (osFS) SyncDir(name string) error {
	dir, err := os.Open(name)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

func (osFS) Lock(name string) (io.Closer, error) {
	f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o666)
	if err != nil {
		return nil, err
	}
	err = osFile{f}.call("flock", func(fd int) error { return unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) })
	if err != nil {
		f.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, err
	}
	return f, nil
}

// call makes a system call on the file's descriptor.
func (f osFile) call(op string, do func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = do(int(fd))
		}
	})
	if err = errors.Join(closed, err); err != nil {
		return &os.PathError{Op: op, Path: f.Name(), Err: err}
	}
	return nil
}

func (f osFile) Reserve(size int64) error {
	return f.call("reserve space for", func(fd int) error {
		var file unix.Stat_t
		var disk unix.Statfs_t
		if err := errors.Join(unix.Fstat(fd, &file), unix.Fstatfs(fd, &disk)); err != nil {
			return err
		}
		// Ask first: an allocation that fails leaves the disk full. Some
		// filesystems have no size, and report no blocks.
		need := size - file.Blocks*512
		if disk.Blocks > 0 && need > 0 && uint64(need) > disk.Bavail*uint64(disk.Bsize) {
			return unix.ENOSPC
		}
		if err := allocate(fd, &disk, size); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		return unix.Ftruncate(fd, size)
	})
}
