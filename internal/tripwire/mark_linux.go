package tripwire

import (
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// marks is the inotify instance behind every Mark of this process. Nobody reads its events.
var marks = sync.OnceValues(func() (int, error) { return unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC) })

// MarkOf returns the present Mark of a file that is open for reading.
//
// The mark is the number of an inotify watch that ends at its first event. The kernel gives the same number
// again for as long as that watch lasts on that file, and a new number afterwards. A write through a mapping
// raises no event until the mapping is given up, so there must also be no writer at the moment of the call.
func MarkOf(file *os.File) Mark {
	fd := int(file.Fd())
	instance, err := marks()
	if err != nil || !hasNoWriter(fd) {
		return 0
	}
	watch, err := unix.InotifyAddWatch(instance, "/proc/self/fd/"+strconv.Itoa(fd), unix.IN_MODIFY|unix.IN_CLOSE_WRITE|unix.IN_ONESHOT)
	if err != nil {
		return 0
	}
	return Mark(watch)
}

// hasNoWriter reports whether this kernel sees all of a file's writers, and there is none now.
func hasNoWriter(fd int) bool {
	const zfs = 0x2fc12fc1
	var st unix.Statfs_t
	if unix.Fstatfs(fd, &st) != nil {
		return false
	}
	switch uint32(st.Type) {
	case unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.ISOFS_SUPER_MAGIC: // These cannot be written.
		return true
	case unix.TMPFS_MAGIC, unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfs,
		unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.UDF_SUPER_MAGIC:
		// The kernel refuses a read lease while the file is open or mapped for writing, and to anyone but its owner and root.
		if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
			return false
		}
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_UNLCK)
		return err == nil
	}
	return false
}
