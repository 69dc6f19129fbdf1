package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"mete/internal/disk"
	"mete/internal/state"
)

// This file shares a file with an older copy, by a clone or a hard link, and ends that before a write.

// adopt links a private file to the stage. Of any other it makes a clone, or else a link, or else a copy.
func (t *files) adopt(file int, from string, link bool) (shared bool, err error) {
	slot := &t.each[file]
	slot.opening.Lock()
	defer slot.opening.Unlock()
	t.moving.RLock()
	defer t.moving.RUnlock()
	if from == t.name(file) {
		return true, nil
	}
	name, size := t.stagedName(file), t.layout.Files[file].Size
	t.lost(file, 0, size)
	t.install(file, nil)
	if slot.staged {
		if err := disk.RemoveAll(t.fs, name); err != nil {
			return false, err
		}
	}
	if err := t.makeRoom(file); err != nil {
		return false, err
	}
	slot.staged = true
	defer t.changed(file)
	info, err := t.fs.Stat(from)
	if err != nil {
		return false, err
	}
	makeLink := func() error { return t.fs.Link(from, name) }
	if t.private(file, info) && makeLink() == nil || t.clone(from, name) || link && t.relinking(from, makeLink) == nil {
		return true, nil
	}
	to, err := disk.Create(t.fs, name)
	if err != nil {
		return false, err
	}
	return false, errors.Join(t.copy(file, to, from, size), to.Close())
}

// clone reports whether it could make name a clone of from.
func (t *files) clone(from, name string) bool {
	if t.cloneless.Load() {
		return false
	}
	source, err := t.fs.OpenFile(from, os.O_RDONLY)
	if err != nil {
		return false
	}
	defer source.Close()
	to, err := disk.Create(t.fs, name)
	if err != nil {
		return false
	}
	if errors.Join(to.Clone(source), to.Close()) != nil {
		t.cloneless.Store(true)
		_ = t.fs.Remove(name) // or else the link fails, and the file is copied
		return false
	}
	return true
}

// cloneLast starts a file as a clone of its last version, if the disk has clones, so that
// the two share the pieces that stay in place. It returns the size of what it made.
func (t *files) cloneLast(file int) int64 {
	f := t.layout.Files[file]
	if f.Seal || f.Size <= int64(t.layout.PieceSize()) {
		return 0
	}
	last := filepath.Join(t.lastCopy(), f.Name)
	info, exists, _ := disk.Stat(t.fs, last)
	if !exists || info.Type != 0 {
		return 0
	}
	if !t.clone(last, t.stagedName(file)) {
		return 0
	}
	t.each[file].cloned.Store(true)
	return info.Size
}

// detach puts a copy on the stage of a file that is published, or is another
// version's too. It returns what is then there, which may be nothing.
func (t *files) detach(file int) (disk.Info, error) {
	from, name := t.name(file), t.stagedName(file)
	info, exists, err := disk.Stat(t.fs, from)
	if !exists || info.Type != 0 {
		return disk.Info{}, err
	}
	if from == name && (info.Links == 1 || t.private(file, info)) {
		return info, t.letWrite(name, info)
	}
	size := min(info.Size, t.layout.Files[file].Size)
	err = t.relinking(filepath.Join(t.lastCopy(), t.layout.Files[file].Name), func() error {
		return disk.Replace(t.fs, name, t.path(state.Name(strconv.Itoa(file)+disk.TempSuffix)), func(to disk.File) error { return t.copy(file, to, from, size) })
	})
	if disk.Full(err) && from != name && t.takeBack(file, info) {
		err = t.letWrite(name, info)
	} else if disk.Full(err) && info.Links > 1 {
		err = fmt.Errorf("%s must be copied before it is changed, as it has other names; if you cannot make room, "+
			"and can spare those, keep this name and delete the others, which find -samefile lists: %w", from, err)
	} else if disk.Full(err) && !t.whole(file) {
		err = fmt.Errorf("%s may have been edited, so it must be copied before it is repaired; if you cannot make room, move it away or delete it: %w", from, err)
	}
	if err != nil {
		return disk.Info{}, err
	}
	t.each[file].staged = true
	t.copies.Add(1)
	return t.fs.Stat(name)
}

// takeBack is for a disk with no room for a copy. It moves a published file to
// the stage, if that is damaged, and mete's own and nobody else's.
func (t *files) takeBack(file int, info disk.Info) bool {
	r, _ := t.readReceipt(state.Published)
	name := t.layout.Files[file].Name
	if !r.vouches(name, info) || r.entries[name].unexplained(info) || info.Links > 1 || t.whole(file) && info.Size == t.layout.Files[file].Size {
		return false
	}
	if t.noteAccess(name) != nil {
		return false
	}
	if name != "" {
		defer t.fs.Unprotect(filepath.Join(t.out, disk.Parent(name)))()
	}
	return t.fs.Move(t.name(file), t.stagedName(file)) == nil
}

// copy fills an empty file with at least size bytes of another. A block that the disk has lost stays so.
func (t *files) copy(file int, to disk.File, from string, size int64) error {
	f, err := t.openSaved(from)
	if err != nil {
		return err
	}
	defer f.Close()
	if size == 0 || to.Clone(f.File) == nil {
		return nil
	}
	if err := to.Reserve(size); err != nil {
		return err
	}
	buf := make([]byte, min(size, copyBytes))
	for offset := int64(0); offset < size; offset += copyBytes {
		span := buf[:min(size-offset, copyBytes)]
		n, err := f.ReadAt(span, offset)
		if outage := f.Outage(); outage != nil {
			return outage
		} else if err != nil {
			t.lost(file, offset+int64(n), offset+int64(len(span)))
		}
		if _, err := to.WriteAt(span[:n], offset); err != nil {
			return err
		}
	}
	return nil
}
