package tripwire

import (
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// marks is the inotify instance behind every Mark of this process. Nobody reads its events.
var marks lastingInstance

// A lastingInstance is opened on demand, and never closed.
type lastingInstance struct {
	mu     sync.Mutex
	fd     int
	opened bool
}

// get asks the kernel again after a refusal, since other programs may have held all of the user's instances only for a moment.
func (i *lastingInstance) get() (fd int, err error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if !i.opened {
		i.fd, err = unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
		i.opened = err == nil
	}
	return i.fd, err
}

// MarkOf returns the present Mark of a file that is open for reading.
//
// The mark is the number of an inotify watch that ends at its first event. The kernel gives the same number
// again for as long as that watch lasts on that file, and a new number afterwards. A write through a mapping
// raises no event until the mapping is given up, so there must also be no writer at the moment of the call.
func MarkOf(file *os.File) Mark { return markOpen(int(file.Fd())) }

func markOpen(fd int) Mark {
	if !hasNoWriter(fd) {
		return 0
	}
	return watchForWrites("/proc/self/fd/"+strconv.Itoa(fd), 0)
}

// watchForWrites returns the number of the watch on a file, which it adds if there is none.
func watchForWrites(path string, flags uint32) Mark {
	instance, err := marks.get()
	if err != nil {
		return 0
	}
	watch, err := unix.InotifyAddWatch(instance, path, unix.IN_MODIFY|unix.IN_CLOSE_WRITE|unix.IN_ONESHOT|flags)
	if err != nil {
		return 0
	}
	return Mark(watch)
}

// markPath is MarkOf for a name. Unless strict, it does not ask whether the file has a writer, which saves opening it.
func markPath(path string, strict bool) Mark {
	if !strict {
		return watchForWrites(path, unix.IN_DONT_FOLLOW)
	}
	fd, err := openToLook(path)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	return markOpen(fd)
}

func openToLook(path string) (fd int, err error) {
	return unix.Open(path, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
}

func unmark(m Mark) {
	if instance, err := marks.get(); err == nil {
		_, _ = unix.InotifyRmWatch(instance, uint32(m)) // fails if the watch has ended
	}
}

// mostWatches returns how many watches all of this user's programs may have together.
func mostWatches() int64 { return userLimit("max_user_watches") }

// userLimit returns one of inotify's limits, or 0 if that cannot be read.
func userLimit(name string) int64 {
	text, _ := os.ReadFile("/proc/sys/fs/inotify/" + name)
	most, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return most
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
