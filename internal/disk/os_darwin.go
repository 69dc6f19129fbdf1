package disk

import (
	"errors"

	"golang.org/x/sys/unix"
)

func openFolder(from int, name string) (fd int, err error) {
	const noFollowAny = 0x20000000 // O_NOFOLLOW_ANY
	return unix.Openat(from, name, unix.O_DIRECTORY|unix.O_CLOEXEC|noFollowAny, 0)
}

func openWhole(string, int) (fd int, err error) { return -1, errors.ErrUnsupported }

// statAt has nothing to say of mounts: each is a device of its own here.
func statAt(dir int, base string, st *unix.Stat_t) (mountRoot, lacksDirect bool, born int64, err error) {
	err = unix.Fstatat(dir, base, st, unix.AT_SYMLINK_NOFOLLOW)
	return false, false, st.Btim.Nano(), err
}

func exchange(dirA int, a string, dirB int, b string) error {
	return unix.RenameatxNp(dirA, a, dirB, b, unix.RENAME_SWAP)
}

func renameNew(fromDir int, from string, toDir int, to string) error {
	return unix.RenameatxNp(fromDir, from, toDir, to, unix.RENAME_EXCL)
}

// This system's access lists are not carried over.
// HasACL reports false, as macOS has no POSIX access lists.
func HasACL(string) (bool, error) { return false, nil }

func getACL(string, string) (string, error) { return "", nil }
func setACL(int, string, string) error      { return nil }

func (osFile) Clone(File) error { return errors.ErrUnsupported }

func recount(int, *unix.Statfs_t) error { return nil }

func allocate(int, *unix.Statfs_t, int64) error { return errors.ErrUnsupported }

// SyncAll declines, because sync(2) may return here before the disk is written.
func (osFile) SyncAll() error { return errors.ErrUnsupported }

func (osFile) Advise(Advice, int64, int64) {}

// bypassCache has reads of a range come from the disk. F_NOCACHE alone would use pages that are in memory already.
func bypassCache(fd int, offset, length int64) {
	start := offset - offset%int64(unix.Getpagesize())
	if pages, err := unix.Mmap(fd, start, int(offset+length-start), unix.PROT_READ, unix.MAP_SHARED); err == nil {
		_ = unix.Msync(pages, unix.MS_INVALIDATE)
		_ = unix.Munmap(pages)
	}
	_, _ = unix.FcntlInt(uintptr(fd), unix.F_NOCACHE, 1)
}

func evictInstead(int, int64, int64) bool { return false }

func (osFS) Pinned(string) bool { return false }

const noAccessTime = 0

// mayHaveMounts is about mounted files, which this system lacks.
func mayHaveMounts(string) bool { return false }

func backlog(string) int64 { return 0 }

func (osFS) readBatch([]BatchRead) {}
