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

// disk is a file or a folder, looked at afresh for each request. It lists a link
// that stays inside the folder as a link, and follows others, as a web server would.
type disk struct {
	folder string
	single string
}

// OnDisk returns the file or folder at path.
func OnDisk(path string) (Data, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return &disk{folder: path}, nil
	}
	return &disk{folder: filepath.Dir(path), single: filepath.Base(path)}, nil
}

func (d *disk) Single() string { return d.single }

func (d *disk) Open(name string) (*Object, error) {
	if !fs.ValidPath(name) || strings.ContainsRune(name, 0) || d.single != "" && name != d.single && name != sealName(d) {
		return nil, fs.ErrNotExist
	}
	file, err := os.OpenFile(filepath.Join(d.folder, name), os.O_RDONLY|syscall.O_NONBLOCK, 0) // a FIFO would block
	if err != nil {
		return nil, notExist(err)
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

func (d *disk) Folder(top, prefix string) (files []dataset.File, folders []string, err error) {
	if d.single != "" || prefix != "" && !fs.ValidPath(strings.TrimSuffix(prefix, "/")) {
		return nil, nil, fs.ErrNotExist
	}
	entries, err := os.ReadDir(filepath.Join(d.folder, prefix))
	if err != nil {
		return nil, nil, notExist(err)
	}
	for _, e := range entries {
		name := prefix + e.Name()
		path := filepath.Join(d.folder, name)
		if target, err := os.Readlink(path); err == nil && dataset.SafeLink(name, target) && d.unlinked(top, prefix) {
			files = append(files, dataset.File{Name: name, Mode: fs.ModeSymlink, Link: target})
			continue
		}
		var st unix.Stat_t
		switch err := unix.Stat(path, &st); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, nil, &fs.PathError{Op: "stat", Path: path, Err: err}
		case !fs.ValidPath(name):
			return nil, nil, &fs.PathError{Op: "list", Path: path, Err: errors.New("the name is not UTF-8; rename it")}
		case st.Mode&unix.S_IFMT == unix.S_IFDIR:
			folders = append(folders, name+"/")
		case st.Mode&unix.S_IFMT == unix.S_IFREG:
			files = append(files, describe(name, &st))
		}
	}
	return files, folders, nil
}

// unlinked reports whether a folder is reached from top through no link. Beyond one, a
// link's target means something else here than it would in a copy.
func (d *disk) unlinked(top, prefix string) bool {
	realTop, _ := filepath.EvalSymlinks(filepath.Join(d.folder, top))
	real, err := filepath.EvalSymlinks(filepath.Join(d.folder, prefix))
	return err == nil && real == filepath.Join(realTop, prefix[len(top):])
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
	return dataset.File{Name: name, Size: st.Size, Mode: fs.FileMode(st.Mode).Perm(), Version: etag(st.Ino, st.Size, st.Mtim.Nano(), st.Ctim.Nano())}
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
