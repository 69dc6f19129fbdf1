package store

// This file finds which blocks of a piece must be written, in a file that began as its last version.
// A block that is left alone costs no write, and in a clone no room.

import (
	"bytes"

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

// A byteRange is some bytes of a buffer.
type byteRange struct{ from, to int }

// differing returns the ranges of data that the file does not have at an offset. Whatever cannot be read differs.
func (s *Store) differing(h *handle, data []byte, offset int64) (ranges []byteRange) {
	all := []byteRange{{0, len(data)}}
	if misses := h.misses.Add(1); misses > missesInARow && misses%probeEvery != 0 {
		return all
	}
	probe, alike := min(len(data), probeBytes), false
	for _, at := range []int{0, len(data) - probe} {
		if !alike {
			s.look(h, offset+int64(at), probe, func(stored []byte) { alike = bytes.Equal(stored, data[at:][:probe]) })
		}
	}
	if !alike || !s.look(h, offset, len(data), func(stored []byte) { ranges = differingBlocks(stored, data, offset) }) {
		return all
	}
	h.misses.Store(0)
	return ranges
}

// look calls use with some bytes of a file, and reports whether they could be read.
func (s *Store) look(h *handle, offset int64, size int, use func(stored []byte)) bool {
	var stored []byte
	var err error
	if h.bypasses() {
		through := s.slots.take(h.direct.Block, false)
		defer s.slots.release(through)
		stored, err = h.direct.read(through, offset, size)
	} else {
		stored = make([]byte, size)
		_, err = h.ReadAt(stored, offset)
	}
	if err == nil {
		use(stored)
	}
	return err == nil
}

// differingBlocks compares two versions of the bytes at an offset in a file, by the blocks of that file.
func differingBlocks(stored, data []byte, offset int64) (ranges []byteRange) {
	for from, to := 0, 0; from < len(data); from = to {
		to = min(from+disk.Block-int((offset+int64(from))%disk.Block), len(data))
		if last := len(ranges) - 1; bytes.Equal(stored[from:to], data[from:to]) {
			continue
		} else if last >= 0 && from-ranges[last].to < leastGap {
			ranges[last].to = to
		} else {
			ranges = append(ranges, byteRange{from, to})
		}
	}
	return ranges
}

// sharesBytes reports whether a file that began as another's has these bytes already.
func (s *Store) sharesBytes(at dataset.Piece, data []byte) (same bool) {
	h, err := s.files.acquire(at.File, false)
	defer s.files.release(h)
	if err == nil && s.files.each[at.File].cloned.Load() {
		s.look(h, at.Offset, len(data), func(stored []byte) { same = bytes.Equal(stored, data) })
	}
	return same
}
