package disk

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Direct opens the file again by way of its descriptor. So it reaches the same
// file under the same name, even one that has been removed to hide it from a tripwire.
func (f osFile) Direct(bulk bool) (direct *Direct) {
	if !bulk {
		return nil
	}
	_ = f.call("reopen", func(fd int) error { // the page cache serves as well
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
		if err != nil || !gainsByDirect(fd) {
			return err
		}
		again, err := unix.Open("/proc/self/fd/"+strconv.Itoa(fd), flags&unix.O_ACCMODE|unix.O_DIRECT|unix.O_CLOEXEC, 0)
		if err == nil {
			direct = &Direct{osFile{os.NewFile(uintptr(again), f.Name()), f.fence}, DirectBlock}
		}
		return err
	})
	return direct
}

// gainsByDirect is true for ext4 and XFS, which let many direct writes into a file at once. On tmpfs the cache is the
// disk, a network's or a FUSE disk needs the cache to hide its latency, and btrfs and ZFS would rewrite far more than a block.
func gainsByDirect(fd int) bool {
	var disk unix.Statfs_t
	if unix.Fstatfs(fd, &disk) != nil || disk.Type != unix.EXT4_SUPER_MAGIC && disk.Type != unix.XFS_SUPER_MAGIC {
		return false
	}
	var st unix.Statx_t
	if unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &st) != nil || st.Mask&unix.STATX_DIOALIGN == 0 {
		return true // before Linux 6.1 only a try can tell
	}
	return st.Dio_offset_align != 0 && max(st.Dio_offset_align, st.Dio_mem_align) <= Block
}

// preferHugePages makes memory cheaper for the kernel to pin during direct I/O.
func preferHugePages(mapped []byte) { _ = unix.Madvise(mapped, unix.MADV_HUGEPAGE) }
