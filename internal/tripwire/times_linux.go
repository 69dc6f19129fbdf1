package tripwire

import "golang.org/x/sys/unix"

// TimesWillShow reports whether any later write to a file that is open for reading must move its change time, provided
// that the clock has ticked since that was set. Unlike a Mark, that proof outlasts this process, but not the mount; see MountOf.
//
// It holds on a writable local disk whose kernel sets the time at the first write through any new mapping, if the file has no writer now.
// A disk that is read-only may be an image, whose times were made up.
func TimesWillShow(fd int) bool {
	var st unix.Statfs_t
	if unix.Fstatfs(fd, &st) != nil || st.Flags&unix.ST_RDONLY != 0 {
		return false
	}
	switch uint32(st.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC:
		return hasNoWriter(fd)
	}
	return false
}
