package store

// This file finds which blocks of a piece must be written, in a file that began as its last version.
// A block that is left alone costs no write, and in a clone no room.

import (
	"bytes"
	"sync/atomic"

	"mete/internal/dataset"
	"mete/internal/disk"
)

const (
	// probeBytes is how much of each end of a piece is compared, before the rest is worth reading.
	probeBytes = 512
	// After so many pieces in a row that were new at both ends, only one in probeEvery is compared.
	missesInARow, probeEvery = 8, 16
	// leastGap is the shortest run of equal blocks that is worth a second write.
	leastGap = 8 * disk.Block
)

// A Range is some bytes of a piece.
type Range struct{ From, To int }

// A lookFunc calls use with some bytes of a file, and reports whether they could be read.
type lookFunc func(offset int64, size int, use func(stored []byte)) bool

// resembles reports whether a file has either end of data at an offset. misses counts the calls in a row that have found nothing alike.
func resembles(look lookFunc, misses *atomic.Int64, data []byte, offset int64) (alike bool) {
	if misses.Load() >= missesInARow && misses.Add(1)%probeEvery != 0 {
		return false
	}
	probe := min(len(data), probeBytes)
	for _, at := range []int{0, len(data) - probe} {
		if !alike {
			look(offset+int64(at), probe, func(stored []byte) { alike = bytes.Equal(stored, data[at:][:probe]) })
		}
	}
	if alike {
		misses.Store(0)
	} else {
		misses.Add(1)
	}
	return alike
}

// differing returns the ranges of data that a file does not have at an offset, or nil if it does not say.
func differing(look lookFunc, misses *atomic.Int64, data []byte, offset int64) (ranges []Range) {
	if resembles(look, misses, data, offset) {
		look(offset, len(data), func(stored []byte) { ranges = DifferingBlocks(stored, data, offset) })
	}
	return ranges
}

// Resembles reports whether the place of a piece, which is no pack, seems to have enough of data to be worth comparing with it.
func (s *Store) Resembles(piece int, data []byte) bool {
	at := s.layout.Piece(piece)
	h, err := s.files.acquire(at.File, false)
	defer s.files.release(h)
	return err == nil && s.files.each[at.File].cloned.Load() && resembles(s.lookIn(h), &s.misses[at.File%len(s.misses)], data, at.Offset)
}

func lookThroughCache(f disk.File, offset int64, size int, use func([]byte)) bool {
	stored := make([]byte, size)
	_, err := f.ReadAt(stored, offset)
	if err == nil {
		use(stored)
	}
	return err == nil
}

// lookIn returns the lookFunc of one of the job's own files.
func (s *Store) lookIn(h *handle) lookFunc {
	return func(offset int64, size int, use func([]byte)) bool {
		if !h.bypasses() {
			return lookThroughCache(h.File, offset, size, use)
		}
		through := s.slots.take(h.direct.Block, false)
		defer s.slots.release(through)
		stored, err := h.direct.read(through, offset, size)
		if err == nil {
			use(stored)
		}
		return err == nil
	}
}

// DifferingBlocks compares two versions of the bytes at an offset in a file, by the blocks of that file.
func DifferingBlocks(stored, data []byte, offset int64) []Range {
	ranges := []Range{}
	for from, to := 0, 0; from < len(data); from = to {
		to = min(from+disk.Block-int((offset+int64(from))%disk.Block), len(data))
		if last := len(ranges) - 1; bytes.Equal(stored[from:to], data[from:to]) {
			continue
		} else if last >= 0 && from-ranges[last].To < leastGap {
			ranges[last].To = to
		} else {
			ranges = append(ranges, Range{from, to})
		}
	}
	return ranges
}

// sharesBytes reports whether a file that began as another's has these bytes already.
func (s *Store) sharesBytes(at dataset.Piece, data []byte) (same bool) {
	h, err := s.files.acquire(at.File, false)
	defer s.files.release(h)
	if err == nil && s.files.each[at.File].cloned.Load() {
		s.lookIn(h)(at.Offset, len(data), func(stored []byte) { same = bytes.Equal(stored, data) })
	}
	return same
}
