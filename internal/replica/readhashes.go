package replica

import (
	"os"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/scratch"
)

// readHashes are those of a base's own reads, under the crash rule. The import is a night's peak, so a large tree's lie in a temporary file.
type readHashes struct {
	layout *dataset.Layout
	few    depot.ReadHashes
	many   *os.File // by extent. The collector closes it
}

func newReadHashes(layout *dataset.Layout, all depot.ReadHashes, many bool) readHashes {
	inMemory := readHashes{layout: layout, few: all}
	if !many || len(all) == 0 {
		return inMemory
	}
	f, err := scratch.File("")
	if err != nil {
		return inMemory
	}
	h := readHashes{layout: layout, many: f}
	for piece := range layout.Pieces() {
		at, end := h.offset(piece, 0), h.offset(piece+1, 0)
		if _, err := f.WriteAt(all[piece][:min(int(end-at), len(all[piece]))], at); err != nil {
			f.Close()
			return inMemory
		}
	}
	return h
}

func (h readHashes) offset(piece, nth int) int64 {
	return int64((h.layout.ExtentsBefore(piece) + nth) * len(depot.ReadHash{}))
}

// of returns that of a piece's nth extent, or zero.
func (h readHashes) of(piece, nth int) depot.ReadHash {
	if h.many == nil {
		return h.few.Of(piece, nth)
	}
	var hash depot.ReadHash
	if _, err := h.many.ReadAt(hash[:], h.offset(piece, nth)); err != nil {
		return depot.ReadHash{}
	}
	return hash
}

// anyIn reports whether some extent of a piece has one.
func (h readHashes) anyIn(piece int) bool {
	for nth := 0; h.many != nil && h.offset(piece, nth) < h.offset(piece+1, 0); nth++ {
		if h.of(piece, nth) != (depot.ReadHash{}) {
			return true
		}
	}
	return len(h.few[piece]) > 0
}
