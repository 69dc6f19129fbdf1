package disk

import (
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// This file opens the folder in which a system call is made, without following a link.

// maxKept is how many folders one Keeping FS holds open. A call with two names needs two, and the private folder.
const maxKept = 4

// keptFolders holds the descriptors of the folders that were used last, the latest at the end.
type keptFolders []keptFolder

type keptFolder struct {
	name    string
	fd      int
	guarded bool // it was reached through the private folder, whose owner was checked
}

// Keeping returns an FS that keeps open the last few folders it has used, so that the next call in one
// of them is a single system call. It is for one goroutine and one short batch of work: if
// another program moves a kept folder, calls go on reaching that folder until release closes them all.
func Keeping(fsys FS) (keeping FS, release func()) {
	o, real := fsys.(osFS)
	if !real {
		return fsys, func() {}
	}
	o.kept = new(keptFolders)
	return o, o.kept.forget
}

// forget closes every kept folder. It follows any call that may have moved or removed one.
func (k *keptFolders) forget() {
	if k == nil {
		return
	}
	for _, f := range *k {
		unix.Close(f.fd)
	}
	*k = (*k)[:0]
}

// unguarded returns the FS for a call that changes nothing, and so may look into another user's folder.
func (o osFS) unguarded() osFS { return osFS{kept: o.kept} }

// enter opens a folder, by way of the private one if it is in that. The caller must leave it.
func (o osFS) enter(folder string) (fd int, err error) {
	rest, inside := strings.CutPrefix(folder, o.private)
	guarded := o.private != "" && inside && (rest == "" || rest[0] == '/')
	if k := o.kept; k != nil {
		for i, f := range slices.Backward(*k) {
			if f.name == folder && (f.guarded || !guarded) {
				*k = append(slices.Delete(*k, i, i+1), f)
				return f.fd, nil
			}
		}
	}
	if guarded {
		fd, err = o.openInPrivate(strings.TrimLeft(rest, "/"))
	} else {
		fd, err = openFolder(unix.AT_FDCWD, folder)
	}
	if o.kept != nil && err == nil {
		o.kept.add(keptFolder{folder, fd, guarded})
	}
	return fd, err
}

// find returns the kept folder below top that a name starts with. That start is empty, or ends in a slash.
func (k *keptFolders) find(top, start string) (fd int, kept bool) {
	for i := 0; k != nil && i < len(*k); i++ {
		f := &(*k)[i]
		if len(f.name) == len(top)+len(start) && strings.HasPrefix(f.name, top) &&
			(start == "" || f.name[len(top)] == '/' && strings.HasPrefix(start, f.name[len(top)+1:])) {
			return f.fd, true
		}
	}
	return -1, false
}

func (k *keptFolders) add(f keptFolder) {
	if len(*k) == maxKept {
		unix.Close((*k)[0].fd)
		*k = slices.Delete(*k, 0, 1)
	}
	*k = append(slices.Grow(*k, maxKept-len(*k)), f)
}

func (o osFS) leave(folder int) {
	if o.kept == nil {
		unix.Close(folder)
	}
}

// openInPrivate opens a folder below the private one, or with no name that itself.
func (o osFS) openInPrivate(name string) (fd int, err error) {
	if name != "" {
		top, err := o.enter(o.private)
		if err != nil {
			return -1, err
		}
		defer o.leave(top)
		return openFolder(top, name)
	}
	if fd, err = openFolder(unix.AT_FDCWD, o.private); err != nil {
		return -1, err
	} else if err = checkOwner(fd, o.private); err != nil {
		unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

// split is filepath.Dir and Base, but does not spend time on cleaning the folder's name.
func split(name string) (folder, base string) {
	if at := strings.LastIndexByte(name, '/'); 0 < at && at < len(name)-1 {
		return name[:at], name[at+1:]
	}
	return filepath.Dir(name), filepath.Base(name)
}
