package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"mete/internal/dataset"
)

// maxSyncs is how many files and folders are synced one by one. Beyond it
// the whole disk is synced, which also waits for other programs' writes.
const maxSyncs = 32

// files holds the dataset's files, wherever they are at the moment. It creates
// each when it is first written, and keeps a few open.
type files struct {
	home
	layout *dataset.Layout
	// shrunk is told when a file turns out to have only size bytes left.
	shrunk func(file int, size int64)

	moving sync.RWMutex // held to move root, and shared to use a path below it
	root   string       // the stage, or the output

	each []fileState

	mu     sync.Mutex
	open   []int           // files that have a handle, oldest first
	dirty  map[int]bool    // files with unsynced bytes
	listed map[string]bool // folders with unsynced names
	closed bool
}

type fileState struct {
	opening sync.Mutex // held to open or replace the file
	known   bool       // guarded by opening: it exists under exactly this name
	named   bool       // guarded by files.mu: its name is durable, or soon will be
	handle  *handle    // guarded by files.mu
}

func singleFile(l *dataset.Layout) bool {
	return len(l.Files) > 0 && l.Files[0].Name == "" && !l.Files[0].Seal
}

// checkNames refuses a listing that doesn't describe a tree below the output.
func checkNames(l *dataset.Layout) error {
	names := make(map[string]bool, len(l.Files))
	for i, f := range l.Files {
		switch {
		case f.Seal && i == len(l.Files)-1, i == 0 && singleFile(l):
			continue
		case f.Seal || singleFile(l):
			return fmt.Errorf("the listing has a stray file %q", f.Name)
		case !filepath.IsLocal(f.Name) || path.Clean(f.Name) != f.Name || f.Name == "." || strings.ContainsRune(f.Name, 0):
			return fmt.Errorf("the listing names %q, which is not a plain path inside the output folder", f.Name)
		case names[f.Name]:
			return fmt.Errorf("the listing names %q twice", f.Name)
		}
		names[f.Name] = true
	}
	for _, f := range l.Files {
		for dir := path.Dir(f.Name); !f.Seal && dir != "."; dir = path.Dir(dir) {
			if names[dir] {
				return fmt.Errorf("the listing names %q both as a file and as a folder", dir)
			}
		}
	}
	return nil
}

// name returns a file's path. The caller holds moving.
func (t *files) name(file int) string {
	if t.layout.Files[file].Seal {
		return t.path(sealName)
	}
	return filepath.Join(t.root, t.layout.Files[file].Name)
}

func (t *files) openToRead(file int) (*handle, error) {
	info, err := t.fs.Stat(t.name(file))
	if err != nil {
		return nil, err
	}
	if info.Type != 0 {
		return nil, fmt.Errorf("%s is not a regular file: %w", t.name(file), os.ErrNotExist)
	}
	f, err := t.fs.OpenFile(t.name(file), os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return &handle{File: f, shared: info.Links > 1}, nil
}

// openToWrite returns the file at its full size, and with no other name.
func (t *files) openToWrite(file int) (*handle, error) {
	name, size := t.name(file), t.layout.Files[file].Size
	info, err := t.makeRoom(file)
	if err != nil {
		return nil, err
	}
	if info.Links > 1 {
		temp := t.path(strconv.Itoa(file) + tempSuffix)
		if err := replace(t.fs, name, temp, func(to File) error { return copyFile(t.fs, to, name, size) }); err != nil {
			return nil, err
		}
	}
	if info.Size < size {
		t.shrunk(file, info.Size) // before the gap is filled with zeros
	}
	f, err := t.fs.OpenFile(name, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	t.each[file].known = true
	switch {
	case info.Size > size:
		err = f.Truncate(size)
	case info.Size < size && size > int64(t.layout.PieceSize()):
		err = f.Reserve(size)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return &handle{File: f, writable: true}, nil
}

// makeRoom returns what is known of a file if it exists, and otherwise creates
// its folder. The caller holds opening and moving.
func (t *files) makeRoom(file int) (Info, error) {
	name := t.name(file)
	info, exists, err := stat(t.fs, name)
	switch {
	case err != nil:
		return Info{}, err
	case exists && info.Type == 0 && !t.each[file].known:
		return Info{}, fmt.Errorf("this disk takes %s for another of the dataset's files; use one that tells upper case from lower", name)
	case exists && info.Type == 0:
		return info, nil
	}
	t.mu.Lock()
	t.each[file].named = false
	t.mu.Unlock()
	if exists {
		return Info{}, removeAll(t.fs, name)
	}
	return Info{}, makeFolders(t.fs, filepath.Dir(name))
}

// copyFile copies up to size bytes.
func copyFile(fsys FS, to File, from string, size int64) error {
	f, err := fsys.OpenFile(from, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.CopyBuffer(io.NewOffsetWriter(to, 0), io.NewSectionReader(f, 0, size), make([]byte, min(size+1, 1<<20)))
	return err
}

// adopt replaces a file by a link to from, or else a copy of it.
func (t *files) adopt(file int, from string) error {
	state := &t.each[file]
	state.opening.Lock()
	defer state.opening.Unlock()
	t.moving.RLock()
	defer t.moving.RUnlock()
	t.install(file, nil)
	name := t.name(file)
	if state.known {
		if err := removeAll(t.fs, name); err != nil {
			return err
		}
	}
	if _, err := t.makeRoom(file); err != nil {
		return err
	}
	state.known = true
	if t.fs.Link(from, name) == nil {
		return nil
	}
	to, err := create(t.fs, name)
	if err != nil {
		return err
	}
	return errors.Join(copyFile(t.fs, to, from, t.layout.Files[file].Size), to.Close())
}

// changed notes that the next sync must cover a staged file and its name.
func (t *files) changed(file int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dirty[file] = true
	if t.each[file].named {
		return
	}
	t.each[file].named = true
	t.listed[t.dir] = true
	if f := t.layout.Files[file]; !f.Seal {
		for dir := filepath.Dir(filepath.Join(t.path(stageName), f.Name)); dir != t.dir; dir = filepath.Dir(dir) {
			t.listed[dir] = true
		}
	}
}

// sync makes every change so far durable. Any open file on the disk can serve
// as disk. It never overlaps a move.
func (t *files) sync(disk File) error {
	t.mu.Lock()
	dirty, listed := slices.Sorted(maps.Keys(t.dirty)), slices.Sorted(maps.Keys(t.listed))
	clear(t.dirty)
	clear(t.listed)
	t.mu.Unlock()

	if len(dirty)+len(listed) > maxSyncs {
		if err := disk.SyncAll(); !errors.Is(err, errors.ErrUnsupported) {
			return fatal(err)
		}
	}
	for _, file := range dirty {
		h, err := t.acquire(file, false)
		if missing(err) {
			t.shrunk(file, 0)
			continue
		}
		if err == nil {
			err = h.Sync()
			t.release(h)
		}
		if err != nil {
			return fatal(err)
		}
	}
	for _, dir := range listed {
		if err := t.fs.SyncDir(dir); err != nil && !missing(err) {
			return fatal(err)
		}
	}
	return nil
}

// move calls rename, after which the files are at root.
func (t *files) move(root string, rename func() error) error {
	t.moving.Lock()
	defer t.moving.Unlock()
	if err := rename(); err != nil {
		return err
	}
	t.root = root
	t.closeAll()
	return nil
}

// survey returns the size that each file has on disk, or -1 if it is missing.
// It never overlaps a move.
func (t *files) survey() ([]int64, error) {
	found := make(map[string]int64, len(t.each))
	err := walk(t.fs, t.root, func(name string, info Info) error {
		if info.Type == 0 {
			found[name] = info.Size
		} else if t.root != t.out {
			// Never write through a symbolic link that came back from the output.
			return t.fs.Remove(filepath.Join(t.root, name))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	sizes := make([]int64, len(t.each))
	for i, f := range t.layout.Files {
		size, exists := found[f.Name]
		if f.Seal {
			var info Info
			if info, exists, err = stat(t.fs, t.path(sealName)); err != nil {
				return nil, err
			}
			size = info.Size
		}
		sizes[i] = size
		if !exists {
			sizes[i] = -1
		}
	}
	return sizes, nil
}
