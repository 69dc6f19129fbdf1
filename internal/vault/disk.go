package vault

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"mete/internal/dataset"
)

// disk is a file or a folder, looked at afresh for each request. It serves nothing outside that.
type disk struct {
	folder string // which may be a link that the publisher switches
	single string
}

// OnDisk returns the file or folder at path.
func OnDisk(path string) (Data, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !filepath.IsAbs(path) {
		here, err := os.Getwd()
		if err != nil {
			return nil, err
		}
		path = here + "/" + path // not cleaned, since ".." may follow a link
	}
	if info.IsDir() {
		return &disk{folder: path}, nil
	}
	folder, single := filepath.Split(path)
	return &disk{folder: folder, single: single}, nil
}

// locate follows the links in a name. It returns a folder that may be served, and a path inside that which has no links.
func (d *disk) locate(name string) (root, inside string, err error) {
	if root, err = filepath.EvalSymlinks(d.folder); err != nil {
		return "", "", err
	}
	real, err := filepath.EvalSymlinks(filepath.Join(root, name))
	if _, ofSystem := errors.AsType[syscall.Errno](err); err != nil && !ofSystem { // a loop of links
		return "", "", fs.ErrNotExist
	} else if err != nil {
		return "", "", notExist(err)
	}
	if d.single != "" { // the operator named it, wherever it leads, and its seal may lie beside it there
		if given, err := filepath.EvalSymlinks(d.folder + d.single); err == nil && real == given+strings.TrimPrefix(name, d.single) {
			return filepath.Dir(real), filepath.Base(real), nil
		}
	}
	if inside, err = filepath.Rel(root, real); err != nil || !filepath.IsLocal(inside) {
		return "", "", fs.ErrNotExist
	}
	return root, inside, nil
}

// open cannot be led outside by a link that is made after locate has looked.
func (d *disk) open(name string) (*os.File, error) {
	folder, inside, err := d.locate(name)
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(folder)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	file, err := root.OpenFile(inside, os.O_RDONLY|syscall.O_NONBLOCK, 0) // a FIFO would block
	return file, notExist(err)
}

func (d *disk) Single() string { return d.single }

func (d *disk) Open(name string) (*Object, error) {
	if !fs.ValidPath(name) || strings.ContainsRune(name, 0) || d.single != "" && name != d.single && name != sealName(d) {
		return nil, fs.ErrNotExist
	}
	file, err := d.open(name)
	if err != nil {
		return nil, err
	}
	var st unix.Stat_t
	if err = unix.Fstat(int(file.Fd()), &st); err == nil && st.Mode&unix.S_IFMT != unix.S_IFREG {
		err = fs.ErrNotExist
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	f := describe(name, &st)
	return &Object{File: f, ReaderAt: pinned{file, f}, close: file.Close}, nil
}

func (d *disk) Folder(top, prefix string) (files []dataset.File, err error) {
	if d.single != "" || prefix != "" && !fs.ValidPath(strings.TrimSuffix(prefix, "/")) {
		return nil, fs.ErrNotExist
	}
	if _, err := os.Stat(d.folder + "/" + prefix); err != nil { // the system's limit on links ends a walk that goes in circles
		return nil, notExist(err)
	}
	root, inside, err := d.locate(prefix)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(filepath.Join(root, inside))
	if err != nil {
		return nil, notExist(err)
	}
	// Beyond a followed link, a relative target means something else here than it would in a copy.
	_, realTop, _ := d.locate(top)
	unlinked := inside == filepath.Join(realTop, prefix[len(top):])
	for _, e := range entries {
		name, path := prefix+e.Name(), filepath.Join(root, inside, e.Name())
		if !fs.ValidPath(name) {
			return nil, &fs.PathError{Op: "list", Path: path, Err: errors.New("the name is not UTF-8; rename it")}
		}
		// A link is followed only if it leaves the reader's tree for something else that this vault serves.
		if e.Type() == fs.ModeSymlink {
			if target, err := os.Readlink(path); err == nil && (unlinked && dataset.SafeLink(name[len(top):], target) || !d.serves(name)) {
				if !dataset.ValidLink(target) {
					return nil, &fs.PathError{Op: "list", Path: path, Err: errors.New("the link's target is not UTF-8")}
				}
				files = append(files, dataset.File{Name: name, Mode: fs.ModeSymlink, Link: target})
				continue
			}
		}
		var st unix.Stat_t
		switch err := unix.Stat(path, &st); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, &fs.PathError{Op: "stat", Path: path, Err: err}
		case st.Mode&unix.S_IFMT == unix.S_IFDIR:
			files = append(files, dataset.File{Name: name, Mode: fs.ModeDir | dataset.KnownPerm(fs.FileMode(st.Mode))})
		case st.Mode&unix.S_IFMT == unix.S_IFREG:
			files = append(files, describe(name, &st))
		}
	}
	return files, nil
}

func (d *disk) FolderMode(prefix string) (fs.FileMode, error) {
	info, err := os.Stat(d.folder + "/" + prefix)
	if err != nil {
		return 0, notExist(err)
	}
	return dataset.KnownPerm(info.Mode()), nil
}

// serves reports whether a name leads to a file or a folder that may be served.
func (d *disk) serves(name string) bool {
	root, inside, err := d.locate(name)
	if err != nil {
		return false
	}
	info, err := os.Lstat(filepath.Join(root, inside))
	return err == nil && (info.IsDir() || info.Mode().IsRegular())
}

func notExist(err error) error {
	if errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG) {
		return fs.ErrNotExist
	}
	return err
}

// describe puts the change time in the version, since copying tools set the
// modification time back.
func describe(name string, st *unix.Stat_t) dataset.File {
	return dataset.File{Name: name, Size: st.Size, Mode: dataset.KnownPerm(fs.FileMode(st.Mode)), Version: etag(st.Ino, st.Size, st.Mtim.Nano(), st.Ctim.Nano())}
}

// pinned reads a file only as long as it keeps its version, so that a write in
// mid-answer cannot put new bytes under an old ETag.
type pinned struct {
	file *os.File
	was  dataset.File
}

func (p pinned) ReadAt(b []byte, off int64) (int, error) {
	n, err := p.file.ReadAt(b, off)
	var st unix.Stat_t
	if unix.Fstat(int(p.file.Fd()), &st) != nil || describe(p.was.Name, &st) != p.was {
		return 0, changed(p.was.Name)
	}
	return n, err
}
