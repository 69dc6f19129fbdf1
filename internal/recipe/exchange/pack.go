package exchange

import (
	"bytes"
	"slices"
)

// acquirePack returns the base of a pack: the previous versions of its files, end to end, in memory. Those that
// are new are left out. It serves one recipe, and is not kept.
func (all *bases) acquirePack(piece int) *base {
	l := all.layout
	at := l.Piece(piece)
	all.mu.Lock()
	_, none := all.files[at.File]
	none = none || all.retired
	all.mu.Unlock()
	if none {
		return nil
	}
	var data []byte
	for e := range l.Extents(piece) {
		f, size, err := all.opener(l.Files[e.File].Name)
		if err != nil {
			continue
		}
		size = min(size, 2*int64(e.Size)) // a file that has shrunk must not push the others out of reach
		data = slices.Grow(data, int(size)+at.Size-e.At-e.Size)
		n, _ := f.ReadAt(data[len(data):][:size], 0)
		data = data[:len(data)+n]
		f.Close()
	}
	if len(data) > 0 {
		return &base{File: inMemory{bytes.NewReader(data)}, size: int64(len(data)), all: all, file: at.File, pack: true}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if !all.retired {
		all.files[at.File] = nil
	}
	return nil
}

type inMemory struct{ *bytes.Reader }

func (inMemory) Close() error { return nil }
