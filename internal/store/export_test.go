package store

import (
	"mete/internal/disk"
	"mete/internal/sorted"
	"mete/internal/state"
)

// AsIfClaimed has the store act as on a shared disk.
func (s *Store) AsIfClaimed() { s.claimed = true }

// DiscardAsIfClaimed is Discard as on a shared disk.
func DiscardAsIfClaimed(fsys disk.FS, out string) error {
	h := homeIn(state.At(fsys, out))
	h.claimed = true
	return h.discard()
}

// Inspect is ReadPast without the records.
func Inspect(fsys disk.FS, out string) (meta []byte, pieces []Piece, published bool, err error) {
	p, err := ReadPast(fsys, out)
	return p.Meta, p.Pieces, p.Published, err
}

// Checking returns a Check that asks intact about each file.
func Checking(intact func(name string) bool) Check {
	return func(string, sorted.Set) (func(string) bool, error) { return intact, nil }
}
