package store

import (
	"os"
	"strconv"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
)

// This file has what a caller needs to check the bytes as stored.

// Path returns where a file is now.
func (s *Store) Path(file int) string {
	top, name, _ := s.files.place(file)
	return disk.Join(top, name)
}

// Reopen makes later reads and writes go to whatever is at a file's Path. An open
// descriptor would hide that the file has been replaced.
func (s *Store) Reopen(file int) { s.files.install(file, nil) }

// Holds reports whether a piece is in place, and on record with this root.
func (s *Store) Holds(p Piece) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pieces[p.Index].held && s.pieces[p.Index].root == p.Root
}

// Roots returns the roots of the pieces from first to end-1. One that is not held has a zero root.
func (s *Store) Roots(first, end int) []dataset.Hash {
	s.mu.Lock()
	defer s.mu.Unlock()
	roots := make([]dataset.Hash, end-first)
	for i, p := range s.pieces[first:end] {
		if p.held {
			roots[i] = p.root
		}
	}
	return roots
}

// openStaged opens a file for writing, and creates it if need be. From
// Options.AliasFrom up it goes through a second name, where the disk has those.
// The caller holds opening.
func (t *files) openStaged(file int, name string) (disk.File, error) {
	const flag = os.O_RDWR | os.O_CREATE
	if t.aliasFrom == 0 || t.layout.Files.Size(file) < t.aliasFrom {
		return t.fs.OpenFile(name, flag)
	}
	if f, err := t.fs.OpenFile(name, flag|os.O_EXCL); err == nil {
		f.Close()
	}
	alias := t.path(state.Name(strconv.Itoa(file) + ".alias" + disk.TempSuffix))
	if t.fs.Link(name, alias) != nil {
		return t.fs.OpenFile(name, flag)
	}
	f, err := t.fs.OpenFile(alias, os.O_RDWR)
	if removal := t.fs.Remove(alias); err == nil && removal != nil {
		f.Close()
		return nil, removal
	}
	return f, err
}
