package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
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
