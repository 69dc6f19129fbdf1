package store

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"mete/internal/dataset"
	"mete/internal/disk"
)

// This file writes and reads packs. Their files are small and many, so each is opened, used and closed in
// one go, through folder descriptors that are kept for the whole pack.

// brief reports whether a piece is handled here: it is a pack, or one whole small file of a tree that has many.
func (t *files) brief(at dataset.Piece) bool {
	return at.Pack || len(t.each) > maxOpen && at.Size < writeBackBytes && int64(at.Size) == t.layout.Files.Size(at.File)
}

// writePack puts data at an offset in a pack. It leaves alone any file that has its
// bytes already, since that may be published, or shared with an older copy.
func (t *files) writePack(piece, offset int, data []byte, ranges []Range) error {
	extents := slices.DeleteFunc(slices.Collect(t.layout.ExtentsIn(piece, offset, offset+len(data))), func(e dataset.Extent) bool {
		return ranges != nil && !slices.ContainsFunc(ranges, func(r Range) bool { return r.From < e.At+e.Size && e.At < r.To })
	})
	stored := t.storedExtents(extents)
	fsys, release := disk.Keeping(t.fs)
	defer release()
	var made []dataset.Extent
	for n, e := range extents {
		part := data[e.At-offset:][:e.Size]
		if stored != nil && stored[n].Done && bytes.Equal(stored[n].Into, part) && !t.isMistimedLink(fsys, e.File) {
			t.changed(e.File)
			continue
		}
		created, err := t.createWhole(fsys, e.File, e.Size)
		if created {
			made = append(made, e)
		} else if err == nil {
			err = t.rewrite(e, part)
		}
		if err != nil {
			return err
		}
	}
	if err := t.fill(fsys, made, func(e dataset.Extent) []byte { return data[e.At-offset:][:e.Size] }); err != nil {
		return err
	}
	for _, e := range made {
		if err := setTime(fsys, t.stagedName(e.File), t.layout.Files.At(e.File)); err != nil {
			return err
		}
	}
	t.setTimesAbove(fsys, made)
	return nil
}

// isMistimedLink reports whether a staged file is a kept version's too, and has that one's time. A twin can leave such a file.
func (t *files) isMistimedLink(fsys disk.FS, file int) bool {
	if t.lastCopy() == t.out {
		return false
	}
	info, _, _ := disk.Stat(fsys, t.stagedName(file))
	if info.Links <= 1 || hasTime(info, t.layout.Files.At(file)) {
		return false
	}
	last, _, _ := disk.StatIn(fsys, t.lastCopy(), t.layout.Files.At(file).Name)
	return last.ID == info.ID
}

// fill writes the bytes of some new files. A disk lays files out in the order of their first writes, so packs take turns
// at that. Each can then be read back in a few requests, where it would otherwise need one for every few files.
func (t *files) fill(fsys disk.FS, made []dataset.Extent, bytesOf func(dataset.Extent) []byte) error {
	if t.hasCache {
		t.filling <- struct{}{}
		defer func() { <-t.filling }()
	}
	for _, e := range made {
		f, err := disk.OpenBriefly(fsys, t.stagedName(e.File), os.O_RDWR)
		if err != nil {
			return err
		}
		_, err = f.WriteAt(bytesOf(e), 0)
		if err = cmp.Or(err, f.Close()); err != nil {
			return err
		}
		t.changed(e.File)
	}
	return nil
}

// storedExtents returns what the disk itself has of those extents whose files exist, or nil if none does. The page cache could hide rot.
func (t *files) storedExtents(extents []dataset.Extent) (reads []disk.BatchRead) {
	for n, e := range extents {
		if top, name, placed := t.place(e.File); placed {
			if reads == nil {
				reads = make([]disk.BatchRead, len(extents))
			}
			reads[n] = disk.BatchRead{Name: disk.Join(top, name), Into: make([]byte, int(e.Offset)+e.Size)}
		}
	}
	if len(t.each) >= disk.BatchFrom {
		disk.ReadBatch(t.fs, reads)
	}
	for n := range reads {
		r := &reads[n]
		if r.Name != "" && !r.Done {
			data, err := disk.ReadStored(t.fs, r.Name, 0, len(r.Into), disk.StoredBuffer(len(r.Into)))
			r.Into, r.Done = data, err == nil // a file that can't be read is written
		}
		if r.Done {
			r.Into = r.Into[extents[n].Offset:]
		}
	}
	return reads
}

// ReadPlaced puts in buf, which has a pack's size, what the disk itself has of its files. It passes over any that it cannot read.
func (s *Store) ReadPlaced(piece int, buf []byte) {
	extents := slices.Collect(s.layout.Extents(piece))
	for n, stored := range s.files.storedExtents(extents) {
		copy(extents[n].Of(buf), stored.Into)
	}
}

// using calls use with a file's present name, which stays so meanwhile.
func (t *files) using(file int, use func(name string) error) error {
	t.opening(file).Lock()
	defer t.opening(file).Unlock()
	t.moving.RLock()
	defer t.moving.RUnlock()
	if t.closed {
		return errClosed
	}
	return use(t.name(file))
}

// createWhole makes an empty file on the stage, which is about to get so many bytes. It does nothing, and
// reports false, if those are not the whole file, or the file is somewhere already and is not another copy's.
func (t *files) createWhole(fsys disk.FS, file, size int) (created bool, err error) {
	err = t.using(file, func(name string) error {
		state := &t.each[file]
		if state.staged && state.origin != hardLinked || t.published || int64(size) != t.layout.Files.Size(file) {
			return nil
		} else if state.staged || state.origin == outdated {
			last := disk.Join(t.lastCopy(), t.layout.Files.At(file).Name)
			if t.install(file, nil); state.staged { // it is damaged, which must not pass for an edit of the last copy
				_ = t.relinking(last, func() error { return fsys.Remove(name) })
			}
			state.staged, state.origin = false, outdated
		}
		f, err := t.createBriefly(fsys, file, name)
		if err != nil {
			return err
		}
		state.origin, created = madeWhole, true
		return f.Close()
	})
	return created, err
}

// createBriefly is addName for a new, empty file.
func (t *files) createBriefly(fsys disk.FS, file int, name string) (f disk.Brief, err error) {
	err = t.addName(fsys, file, func() (err error) {
		f, err = disk.OpenBriefly(fsys, name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
		return err
	})
	return f, err
}

// addName puts on the stage a file that is not there. add makes its name, and is
// called again if a folder had to be made first, or something else cleared away.
// The caller holds opening and moving.
func (t *files) addName(fsys disk.FS, file int, add func() error) error {
	err := add()
	if disk.Missing(err) {
		if err = disk.MakeFolders(fsys, t.dir, filepath.Dir(t.stagedName(file))); err == nil {
			err = add()
		}
	} else if errors.Is(err, fs.ErrExist) {
		if err = t.makeRoom(file); err == nil {
			err = add()
		}
	}
	if err == nil {
		t.each[file].staged = true
		t.mu.Lock()
		defer t.mu.Unlock()
		t.each[file].named = false
	}
	return err
}

// rewrite puts an extent's bytes in a file that may exist.
func (t *files) rewrite(e dataset.Extent, data []byte) error {
	h, err := t.acquire(e.File, true)
	if err != nil {
		return err
	}
	_, err = h.WriteAt(data, e.Offset)
	if disk.Damaged(err) {
		err = h.writeOverRot(t.home, data, e.Offset, t.layout.Files.Size(e.File))
	}
	t.release(h)
	t.install(e.File, nil)
	if err != nil {
		return err
	}
	t.changed(e.File)
	return t.setStagedTime(e.File)
}

// readPack fills buf from an offset in a pack. If some files can't be read, it still fills in the others.
// It returns the error that tells least, so that no file is given up because another is missing.
func (t *files) readPack(piece, offset int, buf []byte) (failure error) {
	fsys, release := disk.Keeping(t.fs)
	defer release()
	for e := range t.layout.ExtentsIn(piece, offset, offset+len(buf)) {
		err := t.using(e.File, func(name string) error {
			f, err := disk.OpenBriefly(fsys, name, os.O_RDONLY)
			if err != nil {
				return err
			}
			defer f.Close()
			_, err = f.ReadAt(buf[e.At-offset:][:e.Size], e.Offset)
			return err
		})
		if err != nil && (failure == nil || uncertainty(err) > uncertainty(failure)) {
			failure = err
		}
	}
	return failure
}

// uncertainty ranks a failed read by how little it tells of the bytes.
func uncertainty(err error) int {
	switch err = classify(0, err); {
	case errors.Is(err, ErrLost):
		return 0
	case errors.Is(err, ErrUnreadable):
		return 1
	}
	return 2
}
