package store

import (
	"errors"
	"io"
	"sort"

	"mete/internal/dataset"
	"mete/internal/disk"
)

// Where a seal says that a file has only zeros, the file gets a hole. That word is a hint, so bytes are left out only if they
// are zeros, and a piece that lies in a hole has its room checked before it is bought. The last pass reads a hole like any other bytes.

func (t *files) holes(file int) []disk.Span { return t.policy.Holes[t.layout.Files.At(file).Name] }

// inHole reports whether some bytes of a file are said to be zeros.
func (t *files) inHole(at dataset.Piece) bool {
	holes := t.holes(at.File)
	n := sort.Search(len(holes), func(n int) bool { return holes[n].To > at.Offset })
	return n < len(holes) && holes[n].From <= at.Offset && at.Offset+int64(at.Size) <= holes[n].To
}

// reserve grows a file to a size, with room for all but its holes.
func (t *files) reserve(file int, f disk.File, size int64) error {
	if sparse, ok := f.(disk.Sparse); ok && len(t.holes(file)) > 0 {
		return sparse.ReserveAround(size, t.holes(file))
	}
	return f.Reserve(size)
}

// punch writes zeros by making a hole, and reports whether it could. The file may have other bytes there, from its last version.
func (s *Store) punch(h *handle, at dataset.Piece, data []byte) (bool, error) {
	sparse, ok := h.File.(disk.Sparse)
	if !ok || !s.files.inHole(at) || !disk.AllZeros(data) {
		return false, nil
	}
	if h.direct != nil { // the blocks at its ends are also its neighbours'
		blocks := h.direct.blocksOf(at)
		s.edges.lock(blocks)
		defer s.edges.unlock(blocks)
		s.edges.forget()
	}
	err := sparse.Punch(disk.Span{From: at.Offset, To: at.Offset + int64(at.Size)})
	if errors.Is(err, errors.ErrUnsupported) || disk.Damaged(err) { // a write may yet succeed
		return false, nil
	}
	s.files.changed(at.File)
	return true, err
}

// keepingHoles returns a writer for a new file that has its full size. If the file is to have holes, it leaves out writes of nothing but zeros.
func (t *files) keepingHoles(file int, f disk.File) io.WriterAt {
	if len(t.holes(file)) == 0 {
		return f
	}
	return skipZeros{f}
}

type skipZeros struct{ io.WriterAt }

func (w skipZeros) WriteAt(data []byte, offset int64) (int, error) {
	if disk.AllZeros(data) {
		return len(data), nil
	}
	return w.WriterAt.WriteAt(data, offset)
}
