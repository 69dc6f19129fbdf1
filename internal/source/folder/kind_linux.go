package folder

import "golang.org/x/sys/unix"

// These file systems are not part of the kernel, so package unix has no names for them.
const lustreMagic, gpfsMagic, beegfsMagic, panfsMagic, zfsMagic = 0x0bd00bd0, 0x47504653, 0x19830326, 0xaad7aaea, 0x2fc12fc1

// hasChangeTimes reports whether a path's file system is known to keep a change time that no program can set.
// Others may report the mtime in its place, as squashfs and most FUSE mounts do. On tmpfs, a write through mmap may change neither.
func hasChangeTimes(path string) (bool, error) {
	var st unix.Statfs_t
	err := unix.Statfs(path, &st)
	switch uint32(st.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, zfsMagic,
		unix.OVERLAYFS_SUPER_MAGIC, unix.NFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, lustreMagic, gpfsMagic, beegfsMagic, panfsMagic:
		return true, err
	}
	return false, err
}
