package store

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"mete/internal/disk"
	"mete/internal/sorted"
)

// This file keeps track of the files and names that are not durable yet, and syncs them.

// maxSyncs is how many files and folders are always synced one by one. Beyond it the whole
// disk is synced in one call, unless other programs have left too much for that to wait for.
const maxSyncs = 32

// changed notes that the next sync must cover a staged file and its name.
func (t *files) changed(file int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if f := &t.each[file]; !f.dirty {
		f.dirty = true
		t.dirty = append(t.dirty, int32(file))
	}
}

// named notes that the next sync must cover a name on the stage.
func (t *files) named(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.listAbove(t.listed, name)
}

func (t *files) listAbove(listed sorted.Set, name string) {
	for name != t.dir {
		name = filepath.Dir(name)
		listed.Add(name)
	}
}

// relisted notes that the next sync must cover a folder's names, or anything's access.
func (t *files) relisted(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.listed.Add(name)
}

// regranted is relisted for the access of a staged file. It keeps no name, since there may be millions.
func (t *files) regranted(file int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.granted = append(t.granted, int32(file))
}

// takeUnsynced returns what the next sync must cover, and which of those files have new names.
func (t *files) takeUnsynced() (dirty, unnamed, granted []int32, listed sorted.Set) {
	t.mu.Lock()
	defer t.mu.Unlock()
	dirty, granted, listed = t.dirty, t.granted, t.listed
	t.dirty, t.granted, t.listed = nil, nil, sorted.NewSet()
	for _, file := range dirty {
		f := &t.each[file]
		if !f.named {
			unnamed = append(unnamed, file)
		}
		f.dirty, f.named = false, true
	}
	return dirty, unnamed, granted, listed
}

// sync makes every change so far durable. anyFile is open, and on the same
// disk. It never overlaps a move.
func (t *files) sync(anyFile disk.File) error {
	dirty, unnamed, granted, listed := t.takeUnsynced()
	listFolders := sync.OnceFunc(func() {
		for _, file := range unnamed {
			t.listAbove(listed, t.stagedName(int(file)))
		}
	})
	if len(dirty) <= maxSyncs {
		listFolders()
	}
	if calls := len(dirty) + len(granted) + listed.Len(); calls > maxSyncs && disk.SyncAllIsQuicker(t.fs, t.dir, calls) {
		if err := anyFile.SyncAll(); !errors.Is(err, errors.ErrUnsupported) {
			return disk.Fatal(err)
		}
	}
	if slices.Sort(dirty); len(dirty) > maxSyncs && disk.Real(t.fs) {
		t.writeBackInOrder(dirty)
	}
	// Syncs that overlap share the disk's commits.
	if err := disk.Each(t.fs, len(dirty), func(_ disk.FS, i int) error { return t.syncFile(int(dirty[i])) }); err != nil {
		return disk.Fatal(err)
	}
	listFolders()
	slices.Sort(granted)
	for _, file := range granted {
		listed.Add(t.stagedName(int(file)))
	}
	for page := range listed.Pages() {
		var names []string
		for name := range listed.Page(page) {
			names = append(names, name)
		}
		err := disk.Each(t.fs, len(names), func(fsys disk.FS, i int) error {
			if err := fsys.SyncDir(names[i]); !disk.Missing(err) {
				return err
			}
			return nil
		})
		if err != nil {
			return disk.Fatal(err)
		}
	}
	return nil
}

// writeBackInOrder has the disk give some files their blocks, which it does when it first writes them out. Syncs that
// overlap would shuffle the files of many packs, and each later reading of the copy would take a request for each file.
func (t *files) writeBackInOrder(files []int32) {
	for _, file := range files {
		if h, err := t.acquire(int(file), false); err == nil { // or else its sync tells
			h.Advise(disk.WriteBack, 0, 0)
			t.release(h)
		}
	}
}

func (t *files) syncFile(file int) error {
	h, err := t.acquire(file, false)
	if disk.Missing(err) {
		t.lost(file, 0, t.layout.Files.Size(file))
		return nil
	} else if err != nil {
		return err
	}
	defer t.release(h)
	return h.Sync()
}
