package readback

import (
	"slices"
	"sync"

	"mete/internal/dataset"
)

// A byFile has 32 bytes for each of a copy's files. They lie in the spool, with one record for all the files
// that begin in a piece. It is filled for different pieces at once, and then read from any number of goroutines.
type byFile struct {
	layout *dataset.Layout
	spool  *spool
	places []place // by piece; zero if it has no record
	recent sync.Pool
}

const fileBytes = 32

// A fileRecord is one that has been read back.
type fileRecord struct {
	at    place
	files []int
	bytes []byte
}

func (c *Checker) newByFile() *byFile {
	return &byFile{layout: c.Layout, spool: c.parts, places: make([]place, len(c.pieces)), recent: sync.Pool{New: func() any { return new(fileRecord) }}}
}

// of reports false if a file has no record, or the disk has lost that. The file is not empty.
func (t *byFile) of(file int) (value [fileBytes]byte, ok bool) {
	piece, _ := t.layout.FilePieces(file)
	r := t.recent.Get().(*fileRecord)
	defer t.recent.Put(r)
	if at := t.places[piece]; at == 0 || at != r.at {
		if r.bytes, ok = t.spool.get(at, r.bytes); !ok {
			r.at = 0
			return value, false
		}
		r.at, r.files = at, r.files[:0]
		for e := range t.layout.Extents(piece) {
			r.files = append(r.files, e.File)
		}
	}
	nth, _ := slices.BinarySearch(r.files, file)
	return [fileBytes]byte(r.bytes[nth*fileBytes:]), true
}
