package folder

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// These file systems are not part of the kernel, so package unix has no names for them.
const lustreMagic, gpfsMagic, beegfsMagic, panfsMagic, zfsMagic = 0x0bd00bd0, 0x47504653, 0x19830326, 0xaad7aaea, 0x2fc12fc1

// timekeepingAt says what a path's file system is known to do with change times.
func timekeepingAt(path string, device uint64) (timekeeping, error) {
	var st unix.Statfs_t
	err := unix.Statfs(path, &st)
	return timekeepingOf(uint32(st.Type), func() volume { return volumeOf(device) }), err
}

func timekeepingOf(magic uint32, mounted func() volume) timekeeping {
	switch magic {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, zfsMagic:
		if mounted().has("ro") { // A disk that is read-only as a whole may be an image. A read-only bind mount does not have this option.
			return unsureTimes
		}
		return fineTimes
	case unix.NFS_SUPER_MAGIC:
		return fineTimes
	case unix.CEPH_SUPER_MAGIC, lustreMagic, gpfsMagic, beegfsMagic, panfsMagic:
		return clusterTimes
	case unix.OVERLAYFS_SUPER_MAGIC:
		return layeredTimes
	case unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC:
		return unsureInodes
	case unix.FUSE_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		if !mounted().keepsInodes() {
			return unsureInodes
		}
	}
	return unsureTimes
}

// hasBirthTime reports whether a file's own layer records when it was made. Disks do, and images such as squashfs do not.
func hasBirthTime(path string) bool {
	var st unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &st) == nil && st.Mask&unix.STATX_BTIME != 0
}

// isMountRoot also knows a bind mount, which has its parent's device. Kernels before 5.8 cannot tell.
func isMountRoot(path string) (mounted, known bool) {
	var st unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &st)
	return st.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, err == nil && st.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// protect has any dirty pages of a range written out. A write through mmap sets the change time only if its page is clean.
// It ignores errors, since a file system that cannot do this has no such pages, or has times that are not trusted.
func protect(file *os.File, off int64, n int, layered bool) {
	if layered { // an overlay passes only this call on to its layers
		_ = unix.Fdatasync(int(file.Fd()))
	} else {
		_ = unix.SyncFileRange(int(file.Fd()), off, int64(n), unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
}

// awaitWrite outlasts a write to the file that is under way. That has set the change time already, and will not set it again.
// A read does not wait for it on most local file systems, but a search for data does, even one past the end.
func awaitWrite(file *os.File, size int64) {
	_, _ = unix.Seek(int(file.Fd()), size, unix.SEEK_DATA)
}

// openUnlinked is openInside for a path that has no link, in one call where that takes two for each part. It returns nil if anything fails.
func openUnlinked(folder, inside string) *os.File {
	root, err := unix.Open(folder, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(root)
	fd, err := unix.Openat2(root, inside, &unix.OpenHow{Flags: unix.O_RDONLY | unix.O_NONBLOCK | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), strings.TrimSuffix(folder, "/")+"/"+inside)
}
