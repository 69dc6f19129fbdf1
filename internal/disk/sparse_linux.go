package disk

import (
	"errors"

	"golang.org/x/sys/unix"
)

func (f osFile) ReserveAround(size int64, holes []Span) error {
	var data []Span
	var from, need int64
	for _, hole := range append(holes[:len(holes):len(holes)], Span{size, size}) {
		if to := min(hole.From, size); from < to {
			data, need = append(data, Span{from, to}), need+to-from+Block
		}
		from = hole.To
	}
	return f.call("reserve space for", func(fd int) error {
		if _, err := hasRoomFor(fd, need); err != nil {
			return err
		}
		for _, s := range data {
			if err := unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, s.From, s.To-s.From); errors.Is(err, errors.ErrUnsupported) {
				break
			} else if err != nil {
				return err
			}
		}
		return unix.Ftruncate(fd, size)
	})
}

func (f osFile) Punch(s Span) error {
	return f.call("make a hole in", func(fd int) error {
		return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, s.From, s.To-s.From)
	})
}
