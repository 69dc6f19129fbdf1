package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const noAccessTime = unix.O_NOATIME

func openFolder(from int, name string) (fd int, err error) {
	const flags = unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC
	fd, err = unix.Openat2(from, name, &unix.OpenHow{Flags: flags, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if !errors.Is(err, unix.ENOSYS) && !errors.Is(err, unix.EPERM) {
		return fd, err
	}
	// Kernels before 5.6 lack that call, and some sandboxes forbid it.
	above, base := from, name
	if dir := filepath.Dir(name); dir != name {
		if above, err = openFolder(from, dir); err != nil {
			return -1, err
		}
		defer unix.Close(above)
		base = filepath.Base(name)
	}
	return unix.Openat(above, base, flags|unix.O_NOFOLLOW, 0)
}

// openWhole opens a name in one call that follows no link. If it fails, the caller goes by way of the folder.
func openWhole(name string, flag int) (fd int, err error) {
	return unix.Openat2(unix.AT_FDCWD, name, &unix.OpenHow{Flags: uint64(flag), Resolve: unix.RESOLVE_NO_SYMLINKS})
}

// statAt fills the fields of st that an Info needs. It finds bind mounts within one filesystem from Linux 5.8 on.
func statAt(dir int, base string, st *unix.Stat_t) (mountRoot, lacksDirect bool, born int64, err error) {
	var x unix.Statx_t
	err = statx(dir, base, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT, unix.STATX_BASIC_STATS|unix.STATX_BTIME|unix.STATX_DIOALIGN, &x)
	if err == unix.ENOSYS || err == unix.EPERM { // as for openat2
		return false, false, 0, unix.Fstatat(dir, base, st, unix.AT_SYMLINK_NOFOLLOW)
	}
	st.Dev, st.Ino, st.Mode, st.Size = unix.Mkdev(x.Dev_major, x.Dev_minor), x.Ino, uint32(x.Mode), int64(x.Size)
	st.Mtim = unix.NsecToTimespec(x.Mtime.Sec*1e9 + int64(x.Mtime.Nsec))
	st.Ctim = unix.NsecToTimespec(x.Ctime.Sec*1e9 + int64(x.Ctime.Nsec))
	st.Uid, st.Gid = x.Uid, x.Gid
	setLinks(&st.Nlink, x.Nlink)
	if x.Mask&unix.STATX_BTIME != 0 {
		born = x.Btime.Sec*1e9 + int64(x.Btime.Nsec)
	}
	return x.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, x.Mask&unix.STATX_DIOALIGN != 0 && x.Dio_offset_align == 0, born, err
}

// statx is unix.Statx without a copy of the name on the heap. A sync makes several for each file.
func statx(dir int, base string, flags, mask int, x *unix.Statx_t) error {
	var name [128]byte
	if len(base) >= len(name) || strings.IndexByte(base, 0) >= 0 {
		return unix.Statx(dir, base, flags, mask, x)
	}
	copy(name[:], base)
	if _, _, failed := unix.Syscall6(unix.SYS_STATX, uintptr(dir), uintptr(unsafe.Pointer(&name)), uintptr(flags), uintptr(mask), uintptr(unsafe.Pointer(x)), 0); failed != 0 {
		return failed
	}
	return nil
}

// setLinks fills a field whose width depends on the processor.
func setLinks[T uint32 | uint64](field *T, links uint32) { *field = T(links) }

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

// HasACL reports whether a file or a folder has an access list. It follows links.
func HasACL(name string) (bool, error) {
	err := persist(func() error { _, err := unix.Getxattr(name, accessACL, nil); return err })
	if errors.Is(err, unix.ENODATA) || errors.Is(err, errors.ErrUnsupported) {
		return false, nil
	} else if err != nil {
		return false, &os.PathError{Op: "read the access list of", Path: name, Err: err}
	}
	return true, nil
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

// recount brings the free space up to date. btrfs counts what has been freed only when it next commits.
func recount(fd int, disk *unix.Statfs_t) error {
	if uint32(disk.Type) != unix.BTRFS_SUPER_MAGIC {
		return nil
	}
	return errors.Join(unix.Syncfs(fd), unix.Fstatfs(fd, disk))
}

func allocate(fd int, disk *unix.Statfs_t, size int64) error {
	// In memory, taking every page up front is slow. It is worth it only where room is
	// short: files with holes could fill the disk, and leave none for the journal.
	if disk.Type == unix.TMPFS_MAGIC && (disk.Blocks == 0 || uint64(size) < disk.Bavail*uint64(disk.Bsize)/4) {
		return errors.ErrUnsupported
	}
	return unix.Fallocate(fd, 0, 0, size)
}

func (f osFile) Sync() error { return f.call("sync", unix.Fdatasync) }

func (f osFile) SyncAll() error {
	return f.call("sync the disk of", func(fd int) error {
		var disk unix.Statfs_t
		var system unix.Utsname
		if err := errors.Join(unix.Fstatfs(fd, &disk), unix.Uname(&system)); err != nil {
			return err
		}
		if !trustsSyncfs(uint32(disk.Type), unix.ByteSliceToString(system.Release[:])) {
			return errors.ErrUnsupported
		}
		noteSyncAll(fd)
		return unix.Syncfs(fd)
	})
}

// trustsSyncfs reports whether the success of that call means that all is durable. On FUSE
// it syncs nothing, and before Linux 5.8 it keeps quiet about writes that have failed.
func trustsSyncfs(disk uint32, release string) bool {
	var major, minor int
	fmt.Sscanf(release, "%d.%d", &major, &minor)
	switch disk {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		return major > 5 || major == 5 && minor >= 8
	}
	return false
}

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

// bypassCache has reads of a range come from the disk. O_DIRECT does that, and leaves the cache to
// whoever else reads the file. But some disks refuse it, and some take it and use the cache all the
// same, so the range is also evicted unless the kernel vouches for this file. On tmpfs the cache is the disk.
func bypassCache(fd int, offset, length int64) {
	if known, fits := directReads(fd); !known || fits {
		if changeFlags(fd, unix.O_DIRECT, unix.O_NONBLOCK) == nil && known {
			return
		}
	}
	evict(fd, offset, length)
}

// directReads reports whether the kernel says if a file has direct reads, and whether it has them in whole blocks.
func directReads(fd int) (known, fits bool) {
	var st unix.Statx_t
	known = statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &st) == nil && st.Mask&unix.STATX_DIOALIGN != 0
	return known, st.Dio_offset_align != 0 && max(st.Dio_offset_align, st.Dio_mem_align) <= Block
}

// evictInstead is for a disk that took O_DIRECT, and then refused a read. It reports whether to try that again.
func evictInstead(fd int, offset, length int64) bool {
	err := changeFlags(fd, 0, unix.O_DIRECT|unix.O_NONBLOCK)
	evict(fd, offset, length)
	return err == nil
}

func evict(fd int, offset, length int64) {
	const folio = 2 << 20 // the kernel keeps one that the range covers only in part
	start := offset / folio * folio
	_ = unix.Fadvise(fd, start, (offset+length+folio-1)/folio*folio-start, unix.FADV_DONTNEED)
}

// Pinned is so where a file has no direct reads, as on ext4 with data=journal, and a program has it mapped.
func (o osFS) Pinned(name string) bool {
	if info, _ := o.Stat(name); !info.lacksDirect {
		return false
	}
	fd, err := o.unguarded().openRaw(name, unix.O_RDONLY)
	if err != nil {
		return false // and reading it will fail
	}
	defer unix.Close(fd)
	return staysCached(fd)
}

// mayHaveMounts reports false only if nothing is mounted below a folder.
func mayHaveMounts(folder string) bool {
	table, err := os.ReadFile(mountTable)
	escaped := mountEscaper.Replace(filepath.Base(folder))
	return err != nil || bytes.Contains(bytes.ToLower(table), bytes.ToLower([]byte("/"+escaped+"/"))) // as a disk may ignore case
}

// inMemory reports whether a path is on a disk that has nothing to sync.
func inMemory(path string) bool {
	var disk unix.Statfs_t
	return unix.Statfs(path, &disk) == nil && disk.Type == unix.TMPFS_MAGIC
}

// staysCached reports whether some page of a file cannot be evicted. Nor can one that has yet to be written, so it syncs
// before it believes that. A disk that journals data may dirty the page again at the commit, and need a second sync.
func staysCached(fd int) bool {
	for syncs := 0; ; syncs++ {
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
		var left unix.Cachestat_t
		err := unix.Cachestat(uint(fd), &unix.CachestatRange{}, &left, 0) // kernels before 6.5 lack that call, and some sandboxes forbid it
		if err == nil && left.Cache == 0 || err != nil && !mayBeCached(fd) {
			return false
		}
		if syncs == 2 || unix.Fdatasync(fd) != nil {
			return true
		}
	}
}

// mayBeCached reports false only if no page of a file is in the page cache.
func mayBeCached(fd int) bool {
	const window = 1 << 30
	var st unix.Stat_t
	if unix.Fstat(fd, &st) != nil {
		return true
	}
	for offset := int64(0); offset < st.Size; offset += window {
		if some, _ := inCore(fd, offset, min(st.Size-offset, window)); some {
			return true
		}
	}
	return false
}

// inCore is cachedFile.resident for a kernel without cachestat. The offset is that of a page.
func inCore(fd int, offset, length int64) (some, all bool) {
	mapped, err := unix.Mmap(fd, offset, int(length), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return true, false
	}
	pages := make([]byte, (len(mapped)-1)/unix.Getpagesize()+1)
	_, _, failed := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&pages[0])))
	if _ = unix.Munmap(mapped); failed != 0 {
		return true, false
	}
	has := func(bit byte) bool { return slices.ContainsFunc(pages, func(page byte) bool { return page&1 == bit }) }
	return has(1), !has(0)
}
