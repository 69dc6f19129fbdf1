package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// This file is how other packages keep small files in mete's private folders. Whoever may write to the folder
// above one can swap it at any time, so nothing may reach into it by a plain path: see osFS.

// ReadState returns a small file of an output's state folder.
func ReadState(out, name string) ([]byte, error) {
	h, err := newHome(OS, out)
	if err != nil {
		return nil, err
	}
	return readFile(h.fs, h.path(name))
}

// WriteState replaces a small file of an output's state folder, atomically and durably.
func WriteState(out, name string, data []byte) error {
	h, err := newHome(OS, out)
	if err != nil {
		return err
	}
	return explain(writeFile(h.fs, h.path(name), data))
}

// RemoveState removes a file of an output's state folder, and fails if there is none.
func RemoveState(out, name string) error {
	h, err := newHome(OS, out)
	if err != nil {
		return err
	}
	return h.fs.Remove(h.path(name))
}

// WritePrivate replaces a file at any depth in a folder that only this user can enter, and makes
// the folders that are missing. It is atomic. Unless it is durable, a power cut may leave the file empty.
func WritePrivate(dir, name string, data []byte, durable bool) error {
	dir, err := Locate(dir)
	if err != nil {
		return err
	}
	fsys, name := guarding(OS, dir), filepath.Join(dir, name)
	if err := fsys.Private(dir); err != nil {
		return err
	}
	if err := makeFolders(fsys, filepath.Dir(name)); err != nil {
		return err
	}
	if durable {
		return writeFile(fsys, name, data)
	}
	f, err := create(fsys, name+tempSuffix)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	return fsys.Rename(name+tempSuffix, name)
}

// RemoveEarlier removes a job that was put by beside an output, with all its files.
func RemoveEarlier(out string, j EarlierJob) error {
	h, err := newHome(OS, out)
	if err != nil {
		return err
	}
	return removeAll(h.fs, StateDir(j.Out))
}

// pinned has, for each folder that is, where it led at the time.
var pinned sync.Map

// Pin is for a folder of outputs that is mete's and not the operator's, so that others may be able to put a link in
// its place. Until release, no link is followed there but one that this user or root has made by now.
func Pin(dir string) (release func(), err error) {
	target, err := Locate(dir)
	if err != nil {
		return nil, err
	}
	if link, _ := OS.Stat(target); link.Type == fs.ModeSymlink {
		a, err := OS.Access(target)
		if again, _ := OS.Stat(target); err != nil || again != link || a.Owner != 0 && a.Owner != os.Geteuid() {
			return nil, fmt.Errorf("%s is a link that another user has made; remove it", dir)
		}
		if !filepath.IsAbs(link.Link) {
			link.Link = filepath.Dir(target) + "/" + link.Link
		}
		if target, err = OS.Resolve(link.Link); err != nil {
			return nil, err
		}
	}
	pinned.Store(dir, target)
	pinned.Store(target, target)
	return func() {
		pinned.Delete(dir)
		pinned.Delete(target)
	}, nil
}

// resolve follows the links that lead to the folder of an output.
func resolve(fsys FS, dir string) (string, error) {
	if target, ok := pinned.Load(dir); ok {
		return target.(string), nil
	}
	return fsys.Resolve(dir)
}

func readFile(fsys FS, name string) ([]byte, error) {
	info, err := fsys.Stat(name)
	if err != nil {
		return nil, err
	}
	f, err := fsys.OpenFile(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.NewSectionReader(f, 0, info.Size))
}
