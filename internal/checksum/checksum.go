// Package checksum computes the sums that files are checked against: hashes and
// CRCs, of a whole file or of its parts. No other package knows how.
//
// Files does it while pieces arrive. A CRC is taken of each piece as it passes, so the
// file is not read back. A hash has to be fed in order; it leaves marks along the way,
// so that after a piece is replaced it resumes from there instead of from the start.
package checksum

import (
	"cmp"
	"sync"

	"mete/internal/dataset"
)

// markEvery is the pieces between marks, each of which takes about 200 bytes.
const markEvery = 16

// Files holds the running checksum of each file of a layout. Different files may
// be fed at once, but each by one goroutine at a time.
type Files struct {
	layout *dataset.Layout

	mu    sync.Mutex
	files map[int]*running // those that have been fed
	noted map[int]uint64   // by piece: its CRC, if its file's checksum is one
}

type running struct {
	sum   *Sum
	fed   int    // pieces, counted from the file's first
	marks []*Sum // as it was after 0, markEvery, 2·markEvery ... pieces
}

// New starts every checksum at its file's beginning.
func New(layout *dataset.Layout) *Files {
	return &Files{layout: layout, files: map[int]*running{}, noted: map[int]uint64{}}
}

// Note is told what a piece now holds, which may spare Feed from reading it.
func (f *Files) Note(piece int, data []byte) {
	if kind := crcs[f.layout.Files.At(f.layout.Piece(piece).File).Checksum.Kind()]; kind != nil {
		value := kind.update(0, data)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.noted[piece] = value
	}
}

// Feed sums the pieces of a file from from to to-1, getting those that it needs from
// read. The pieces before from must have been fed, and be unchanged since. If to
// is the file's end it returns the checksum, in hex.
func (f *Files) Feed(file, from, to int, read func(piece int) ([]byte, error)) (string, error) {
	f.mu.Lock()
	r := cmp.Or(f.files[file], new(running))
	f.files[file] = r
	f.mu.Unlock()
	first, end := f.layout.FilePieces(file)
	if r.sum == nil {
		r.sum = Like(f.layout.Files.At(file).Checksum)
	}
	if from-first < r.fed {
		mark := (from - first) / markEvery
		r.sum, r.fed = r.marks[mark], mark*markEvery // the mark is made anew below
	}
	for ; first+r.fed < to; r.fed++ {
		if r.fed%markEvery == 0 {
			mark, err := r.sum.clone()
			if err != nil {
				return "", err
			}
			r.marks = append(r.marks[:r.fed/markEvery], mark)
		}
		piece := first + r.fed
		f.mu.Lock()
		value, noted := f.noted[piece]
		f.mu.Unlock()
		if noted && r.sum.splice(value, f.layout.Piece(piece).Size) {
			continue
		}
		data, err := read(piece)
		if err != nil {
			return "", err
		}
		r.sum.Write(data)
	}
	if to < end {
		return "", nil
	}
	return r.sum.Hex(), nil
}
