// Package checksum computes the checksums of files while their pieces arrive. It
// leaves marks along the way, so that after a piece is replaced it resumes from
// there instead of from the start.
package checksum

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding"
	"encoding/hex"
	"hash"

	"mete/internal/dataset"
)

// markEvery is the pieces between marks, each of which takes about 100 bytes.
const markEvery = 16

// Files holds the running checksum of each file of a layout. Different files may
// be fed at once, but each by one goroutine at a time.
type Files struct {
	layout *dataset.Layout
	files  []running
}

type running struct {
	hash  hash.Hash
	fed   int      // pieces, counted from the file's first
	marks [][]byte // the hash's state after 0, markEvery, 2·markEvery ... pieces
}

// New starts every checksum at its file's beginning.
func New(layout *dataset.Layout) *Files {
	return &Files{layout: layout, files: make([]running, len(layout.Files))}
}

// Hash returns a fresh hash of a checksum's kind.
func Hash(c dataset.Checksum) hash.Hash {
	if c.Algorithm == dataset.MD5 {
		return md5.New()
	}
	return sha256.New()
}

// Feed hashes the pieces of a file from from to to-1, getting each by read into
// buf. The pieces before from must have been fed, and be unchanged since. If to
// is the file's end it returns the checksum, in hex.
func (f *Files) Feed(file, from, to int, buf []byte, read func(piece int, buf []byte) error) (string, error) {
	r := &f.files[file]
	first, end := f.layout.FilePieces(file)
	if r.hash == nil {
		r.hash = Hash(f.layout.Files[file].Checksum)
	}
	if from-first < r.fed {
		mark := (from - first) / markEvery
		if err := r.hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(r.marks[mark]); err != nil {
			return "", err
		}
		r.fed = mark * markEvery
	}
	for ; first+r.fed < to; r.fed++ {
		if r.fed%markEvery == 0 {
			state, err := r.hash.(encoding.BinaryMarshaler).MarshalBinary()
			if err != nil {
				return "", err
			}
			r.marks = append(r.marks[:r.fed/markEvery], state)
		}
		data := buf[:f.layout.Piece(first+r.fed).Size]
		if err := read(first+r.fed, data); err != nil {
			return "", err
		}
		r.hash.Write(data)
	}
	if to < end {
		return "", nil
	}
	return hex.EncodeToString(r.hash.Sum(nil)), nil
}
