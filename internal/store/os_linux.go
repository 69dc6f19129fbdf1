package store

import (
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func openFolder(name string) (fd int, err error) {
	const flags = unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC
	fd, err = unix.Openat2(unix.AT_FDCWD, name, &unix.OpenHow{Flags: flags, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if !errors.Is(err, unix.ENOSYS) && !errors.Is(err, unix.EPERM) {
		return fd, err
	}
	// Kernels before 5.6 lack that call, and some sandboxes forbid it.
	above, base := unix.AT_FDCWD, name
	if dir := filepath.Dir(name); dir != name {
		if above, err = openFolder(dir); err != nil {
			return -1, err
		}
		defer unix.Close(above)
		base = filepath.Base(name)
	}
	return unix.Openat(above, base, flags|unix.O_NOFOLLOW, 0)
}

// mountRoot also finds bind mounts within one filesystem, from Linux 5.8 on.
func mountRoot(dir int, base string) bool {
	var st unix.Statx_t
	err := unix.Statx(dir, base, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, 0, &st)
	return err == nil && st.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

func exchange(dirA int, a string, dirB int, b string) error {
	return unix.Renameat2(dirA, a, dirB, b, unix.RENAME_EXCHANGE)
}

func renameNew(fromDir int, from string, toDir int, to string) error {
	return unix.Renameat2(fromDir, from, toDir, to, unix.RENAME_NOREPLACE)
}

// getACL returns "" if there is none.
func getACL(name, kind string) (string, error) {
	size, err := unix.Lgetxattr(name, kind, nil)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, errors.ErrUnsupported) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	acl := make([]byte, size)
	size, err = unix.Lgetxattr(name, kind, acl)
	return string(acl[:max(size, 0)]), err
}

func setACL(fd int, kind, acl string) error {
	if acl != "" {
		return unix.Fsetxattr(fd, kind, []byte(acl), 0)
	}
	if _, err := unix.Fgetxattr(fd, kind, nil); err != nil {
		return nil // there is none to remove
	}
	return unix.Fremovexattr(fd, kind)
}

func (f osFile) Clone(from File) error {
	return from.(osFile).call("clone", func(source int) error {
		return f.call("to", func(fd int) error { return unix.IoctlFileClone(fd, source) })
	})
}

func allocate(fd int, disk *unix.Statfs_t, size int64) error {
	// In memory, taking every page up front is slow. It is worth it only where room is
	// short: files with holes could fill the disk, and leave none for the journal.
	if disk.Type == unix.TMPFS_MAGIC && (disk.Blocks == 0 || uint64(size) < disk.Bavail*uint64(disk.Bsize)/4) {
		return errors.ErrUnsupported
	}
	return unix.Fallocate(fd, 0, 0, size)
}

func (f osFile) Sync() error    { return f.call("sync", unix.Fdatasync) }
func (f osFile) SyncAll() error { return f.call("sync the disk of", unix.Syncfs) }

func (f osFile) Advise(advice Advice, offset, length int64) {
	_ = f.call("advise", func(fd int) error { // a hint may fail
		switch advice {
		case NoReadAhead:
			return unix.Fadvise(fd, offset, length, unix.FADV_RANDOM)
		case WriteBack:
			return unix.SyncFileRange(fd, offset, length, unix.SYNC_FILE_RANGE_WRITE)
		default:
			return unix.Fadvise(fd, offset, length, unix.FADV_DONTNEED)
		}
	})
}
