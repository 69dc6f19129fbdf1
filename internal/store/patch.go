package store

// This file finds which blocks of a piece must be written, in a file that began as its last version.
// A block that is left alone costs no write, and in a clone no room.

import (
	"bytes"
	"os"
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

// differing returns the ranges of data that a file does not have at an offset, or nil if it does not say. misses counts the calls in a row that have found nothing alike.
func differing(look lookFunc, misses *atomic.Int64, data []byte, offset int64) (ranges []Range) {
	if misses.Load() >= missesInARow && misses.Add(1)%probeEvery != 0 {
		return nil
	}
	probe, alike := min(len(data), probeBytes), false
	for _, at := range []int{0, len(data) - probe} {
		if !alike {
			look(offset+int64(at), probe, func(stored []byte) { alike = bytes.Equal(stored, data[at:][:probe]) })
		}
	}
	if alike && look(offset, len(data), func(stored []byte) { ranges = differingBlocks(stored, data, offset) }) {
		misses.Store(0)
	} else {
		misses.Add(1)
	}
	return ranges
}

// DifferFromLast returns the ranges in which data differs from what the last copy has in a piece's place, or nil if it does not say.
// The piece is no pack. A piece that was made from that copy finds those bytes in the page cache.
func (s *Store) DifferFromLast(piece int, data []byte) []Range {
	at := s.layout.Piece(piece)
	name := disk.Join(s.lastCopy(), s.layout.Files[at.File].Name)
	return differing(func(offset int64, size int, use func([]byte)) bool {
		if info, exists, _ := disk.Stat(s.fs, name); !exists || info.Type != 0 {
			return false
		}
		f, err := s.fs.OpenFile(name, os.O_RDONLY)
		if err != nil {
			return false
		}
		defer f.Close()
		f.Advise(disk.NoReadAhead, 0, 0)
		return lookThroughCache(f, offset, size, use)
	}, &s.misses[at.File%len(s.misses)], data, at.Offset)
}

// DifferInPlace is DifferFromLast for what lies in the piece's own place.
func (s *Store) DifferInPlace(piece int, data []byte) []Range {
	at := s.layout.Piece(piece)
	h, err := s.files.acquire(at.File, false)
	if err != nil || !s.files.each[at.File].cloned.Load() {
		s.files.release(h)
		return nil
	}
	defer s.files.release(h)
	return differing(s.lookIn(h), &s.misses[at.File%len(s.misses)], data, at.Offset)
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

// differingBlocks compares two versions of the bytes at an offset in a file, by the blocks of that file.
func differingBlocks(stored, data []byte, offset int64) []Range {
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
