package store

import (
	"mete/internal/disk"
	"mete/internal/tripwire"
)

// This file reads and writes a pack, one of its files at a time.

// eachExtent calls move for each file that a range of a pack touches, with that file's share of buf.
func (t *files) eachExtent(piece, offset int, buf []byte, write bool, move func(h *handle, share []byte, offset int64) (int, error)) error {
	for e := range t.layout.ExtentsIn(piece, offset, offset+len(buf)) {
		h, err := t.acquire(e.File, write)
		if err != nil {
			return err
		}
		_, err = move(h, buf[e.At-offset:][:e.Size], e.Offset)
		if t.release(h); err != nil {
			return err
		} else if write {
			t.changed(e.File)
		}
	}
	return nil
}

func (t *files) writePack(piece, offset int, data []byte) error {
	return t.eachExtent(piece, offset, data, true, (*handle).WriteAt)
}

func (t *files) readPack(piece, offset int, buf []byte) error {
	return t.eachExtent(piece, offset, buf, false, (*handle).ReadAt)
}

// ReadPackStored is ReadStoredRange for a whole pack.
func (s *Store) ReadPackStored(piece int, buf []byte) ([]byte, error) {
	for e := range s.layout.Extents(piece) {
		data, err := s.readStored(e.File, 0, e.Size, buf[(e.At+disk.Block-1)/disk.Block*disk.Block:])
		if err != nil {
			return nil, readError(piece, err)
		}
		copy(e.Of(buf), data)
	}
	return buf[:s.layout.Piece(piece).Size], nil
}

// UnpinPack is Unpin for each file of a pack.
func (s *Store) UnpinPack(piece int) error {
	for e := range s.layout.Extents(piece) {
		if err := s.Unpin(e.File); err != nil {
			return err
		}
	}
	return nil
}

// PackStamp folds the stamps of a pack's files into one, field by field. It reports false if any is missing.
func (s *Store) PackStamp(piece int) (all tripwire.Stamp, ok bool) {
	const mix = 0x1e3779b97f4a7c15
	for e := range s.layout.Extents(piece) {
		one, ok := tripwire.StampOf(s.Path(e.File))
		if !ok {
			return tripwire.Stamp{}, false
		}
		all = tripwire.Stamp{Inode: all.Inode*mix + one.Inode, Size: all.Size*mix + one.Size,
			Modified: all.Modified*mix + one.Modified, Changed: all.Changed*mix + one.Changed}
	}
	return all, true
}

// EachStamp says how each file stands now. It may call found from many goroutines.
func (s *Store) EachStamp(found func(file int, stamp tripwire.Stamp)) {
	for file := range s.layout.Files {
		stamp, _ := tripwire.StampOf(s.Path(file))
		found(file, stamp)
	}
}
