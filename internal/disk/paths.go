package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
)

// This file has operations on whole files and trees, for any FS.

// Stat is FS.Stat for callers to whom absence is not an error.
func Stat(fsys FS, name string) (info Info, exists bool, err error) {
	info, err = fsys.Stat(name)
	if Missing(err) {
		return info, false, nil
	}
	return info, err == nil, err
}

// MakeFolders creates dir and its parents up to top, which it never creates. It does not make them durable.
func MakeFolders(fsys FS, top, dir string) error {
	if dir == top {
		return nil
	}
	if _, exists, err := Stat(fsys, dir); exists || err != nil {
		return err
	}
	if err := MakeFolders(fsys, top, filepath.Dir(dir)); err != nil {
		return err
	}
	if err := fsys.Mkdir(dir); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// RemoveAll removes name and whatever is below it, if it exists. It is only for
// what has never left the state folder, as it asks no receipt.
func RemoveAll(fsys FS, name string) error {
	Thin(fsys, name, func(string, Info) bool { return true })
	return removeRest(fsys, name)
}

// removeRest removes entries one by one, and stops at the first that it cannot.
func removeRest(fsys FS, name string) error {
	info, exists, err := Stat(fsys, name)
	switch {
	case !exists:
		return err
	case info.Mount:
		return fmt.Errorf("%s is a mount point; unmount it", name)
	case info.Type.IsDir():
		defer fsys.Unprotect(name)()
		children, err := fsys.ReadDir(name)
		for i := 0; i < len(children) && err == nil; i++ {
			err = removeRest(fsys, filepath.Join(name, children[i]))
		}
		if err != nil {
			return err
		}
	}
	return fsys.Remove(name)
}

// Walk visits everything at or below root, by the name that it would have in a
// dataset: root itself is "". A folder comes before its contents, which are
// passed over if visit returns fs.SkipDir.
func Walk(fsys FS, root string, visit func(name string, info Info) error) error {
	var descend func(name string) error
	descend = func(name string) error {
		info, exists, err := Stat(fsys, filepath.Join(root, name))
		if !exists {
			return err
		}
		switch err := visit(name, info); {
		case errors.Is(err, fs.SkipDir):
			return nil
		case err != nil || !info.Type.IsDir():
			return err
		}
		children, err := fsys.ReadDir(filepath.Join(root, name))
		for i := 0; i < len(children) && err == nil; i++ {
			err = descend(path.Join(name, children[i]))
		}
		return err
	}
	return descend("")
}

// Parent returns the folder that holds a name of walk's.
func Parent(name string) string {
	dir, _ := path.Split(name)
	return dir[:max(len(dir)-1, 0)]
}

// TempSuffix marks files in the state folder that the next run may remove.
const TempSuffix = ".tmp"

// Create makes an empty file, never reusing one that has the name already.
func Create(fsys FS, name string) (File, error) {
	if err := RemoveAll(fsys, name); err != nil {
		return nil, err
	}
	return fsys.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

// Replace gives name new contents, atomically and durably, by way of temp.
func Replace(fsys FS, name, temp string, fill func(File) error) error {
	f, err := Create(fsys, temp)
	if err != nil {
		return err
	}
	if err = fill(f); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fsys.Rename(temp, name)
	}
	if err != nil {
		_ = fsys.Remove(temp) // or else the next run does
		return err
	}
	return Fatal(fsys.SyncDir(filepath.Dir(name)))
}

// WriteFile replaces a file, atomically and durably.
func WriteFile(fsys FS, name string, data []byte) error {
	return Replace(fsys, name, name+TempSuffix, func(f File) error {
		_, err := f.WriteAt(data, 0)
		return err
	})
}

// ReadFile returns all that a file holds.
func ReadFile(fsys FS, name string) ([]byte, error) {
	f, err := fsys.OpenFile(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(f, 0, size))
}

// MountPoint returns the innermost one at or above a path that has no links, and need not exist.
func MountPoint(path string) string {
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		if info, _ := OS.Stat(path); info.Mount {
			break
		}
	}
	return path
}

// Unshare gives a file an inode of its own, if it has another name. That may be a backup's, or anybody's.
func Unshare(fsys FS, name string) error {
	info, _, err := Stat(fsys, name)
	if err != nil || info.Links < 2 {
		return err
	}
	return Replace(fsys, name, name+TempSuffix, func(to File) error { return CopyInto(fsys, to, name) })
}

// CopyInto fills an empty file with the bytes of another. Long runs of zeros become holes, since the other may be sparse.
func CopyInto(fsys FS, to File, name string) error {
	from, err := fsys.OpenFile(name, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer from.Close()
	size, err := from.Size()
	if err != nil {
		return err
	}
	const holeBytes = 256 << 10
	buf := make([]byte, min(size+1, holeBytes))
	for offset, endsInHole := int64(0), false; ; {
		n, err := from.ReadAt(buf, offset)
		if err != nil && err != io.EOF {
			return err
		} else if n == 0 && endsInHole {
			return to.Truncate(offset)
		} else if n == 0 {
			return nil
		}
		if endsInHole = n == holeBytes && AllZeros(buf); !endsInHole {
			if _, err := to.WriteAt(buf[:n], offset); err != nil {
				return err
			}
		}
		offset += int64(n)
	}
}
