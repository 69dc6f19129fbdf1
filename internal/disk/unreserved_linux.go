package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Unreserved reports whether a file has fewer blocks than its size needs, so that writes to it can still find the disk full.
// That is so after Unreserve, and after a Reserve that only checked for room, as on tmpfs while room is ample.
func Unreserved(f File) (short bool) {
	if real, ok := f.(osFile); ok {
		_ = real.call("measure", func(fd int) error { // the next write reports any error
			var file unix.Stat_t
			short = unix.Fstat(fd, &file) == nil && file.Blocks*512 < file.Size
			return nil
		})
	}
	return short
}

// Unreserve frees the blocks that a file has been given and that nothing was written to, and reports whether there were any.
// The file keeps its size and its bytes. Nobody may be writing to it.
func Unreserve(fsys FS, name string) (freed bool) {
	f, err := fsys.OpenFile(name, os.O_RDWR)
	if err != nil {
		return false
	}
	defer f.Close()
	real, ok := f.(osFile)
	if !ok {
		return false
	}
	_ = real.call("free the unwritten blocks of", func(fd int) error { // a disk that cannot do so keeps them
		var before, after unix.Stat_t
		if err := unix.Fstat(fd, &before); err != nil {
			return err
		}
		holes, written, err := holesIn(fd, before.Size)
		if err != nil || before.Blocks*512 <= written+Block { // a punch would only change its time
			return err
		}
		for i := 0; i < len(holes) && err == nil; i++ {
			err = unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, holes[i].From, holes[i].To-holes[i].From)
		}
		freed = unix.Fstat(fd, &after) == nil && after.Blocks < before.Blocks
		return err
	})
	return freed
}

// holesIn returns the spans of a file that the disk knows to be zeros, and the size of the rest.
func holesIn(fd int, size int64) (holes []Span, written int64, err error) {
	for at := int64(0); at < size; {
		from, err := unix.Seek(fd, at, unix.SEEK_HOLE)
		if err != nil || from >= size {
			return holes, written + size - at, err
		}
		to, err := unix.Seek(fd, from, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			to = size
		} else if err != nil || to <= from {
			return nil, size, err
		}
		holes, written, at = append(holes, Span{from, to}), written+from-at, to
	}
	return holes, written, nil
}
