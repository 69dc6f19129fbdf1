package tripwire

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are the kernel's struct fiemap and struct fiemap_extent, and their flags.
type (
	extentQuery struct {
		start, length           uint64
		flags, mapped, count, _ uint32
		extents                 [64]extent
	}
	extent struct {
		logical, physical, length uint64
		_                         [2]uint64
		flags                     uint32
		_                         [3]uint32
	}
)

const (
	ioctlMapExtents = 0xC020660B // FS_IOC_FIEMAP
	flushFirst      = 0x1

	extentLast, extentUnwritten, extentShared = 0x1, 0x800, 0x2000
)

// SameBlocks reports whether the disk keeps two files in the very same blocks, as it does a clone that nobody has written to.
// Such files have the same bytes, whoever made them and however they did so.
func SameBlocks(a, b string) bool {
	first, blocks, ok := sharedBlocks(a)
	if !ok {
		return false
	}
	second, others, ok := sharedBlocks(b)
	return ok && first.Dev == second.Dev && first.Size == second.Size && slices.Equal(blocks, others)
}

// sharedBlocks returns where a file's data lies, in the longest runs. It reports false unless all of that is in plain blocks that are shared.
func sharedBlocks(path string) (st unix.Stat_t, runs []extent, ok bool) {
	fd, err := openToLook(path)
	if err != nil {
		return st, nil, false
	}
	defer unix.Close(fd)
	if unix.Fstat(fd, &st) != nil {
		return st, nil, false
	}
	for start := uint64(0); start < uint64(st.Size); {
		q := extentQuery{start: start, length: uint64(st.Size) - start, flags: flushFirst}
		q.count = uint32(len(q.extents))
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), ioctlMapExtents, uintptr(unsafe.Pointer(&q))); errno != 0 {
			return st, nil, false
		} else if q.mapped == 0 {
			break
		}
		for _, e := range q.extents[:q.mapped] {
			flags, n := e.flags&^extentLast, len(runs)-1
			switch start = e.logical + e.length; {
			case flags&^extentShared == extentUnwritten: // it reads as a hole does
			case flags != extentShared: // the address of a compressed extent, for one, does not say which of its bytes the file has
				return st, nil, false
			case n >= 0 && runs[n].logical+runs[n].length == e.logical && runs[n].physical+runs[n].length == e.physical:
				runs[n].length += e.length
			default:
				runs = append(runs, extent{logical: e.logical, physical: e.physical, length: e.length})
			}
		}
	}
	return st, runs, true
}
