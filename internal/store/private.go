package store

import (
	"errors"
	"fmt"
	"io/fs"
	"mete/internal/disk"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// This file is how other packages keep small files in mete's private folders. Whoever may write to the folder
// above one can swap it at any time, so nothing may reach into it by a plain path: see osFS.

// ReadState returns a small file of an output's state folder. The caller checks the bytes: if the
// file is no intact memo, as those of release 991d55c are not, it is returned as it is.
func ReadState(out, name string) ([]byte, error) {
	h, err := newHome(disk.OS, out)
	if err != nil {
		return nil, err
	}
	if m, _ := h.readMemo(name); m != nil {
		return m.body, nil
	}
	return disk.ReadFile(h.fs, h.path(name))
}

// WriteState replaces a small file of an output's state folder, atomically and durably.
func WriteState(out, name string, data []byte) error {
	h, err := newHome(disk.OS, out)
	if err != nil {
		return err
	}
	return disk.Explain(h.writeMemo(name, memo{body: data}))
}

// RemoveState removes a file of an output's state folder, and fails if there is none.
func RemoveState(out, name string) error {
	h, err := newHome(disk.OS, out)
	if err != nil {
		return err
	}
	return h.fs.Remove(h.path(name))
}

// LockState locks a file of an output's state folder, until it is closed by this process and by all that inherit it.
func LockState(out, name string) (*os.File, error) {
	h, err := newHome(disk.OS, out)
	if err != nil {
		return nil, err
	}
	lock, err := h.fs.Lock(h.path(name))
	if err != nil {
		return nil, err
	}
	return disk.LockFile(lock), nil
}

// WritePrivate replaces a file at any depth in a folder that only this user can enter, and makes
// the folders that are missing. It is atomic. Unless it is durable, a power cut may leave the file empty.
func WritePrivate(dir, name string, data []byte, durable bool) error {
	dir, err := Locate(dir)
	if err != nil {
		return err
	}
	fsys, name := disk.Guarding(disk.OS, dir), filepath.Join(dir, name)
	if err := fsys.Private(dir); err != nil {
		return err
	}
	if err := disk.MakeFolders(fsys, dir, filepath.Dir(name)); err != nil {
		return err
	}
	if durable {
		return disk.WriteFile(fsys, name, data)
	}
	f, err := disk.Create(fsys, name+disk.TempSuffix)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	return fsys.Rename(name+disk.TempSuffix, name)
}

// RemoveEarlier removes a job that was put by beside an output, with all its files.
func RemoveEarlier(out string, j EarlierJob) error {
	h, err := newHome(disk.OS, out)
	if err != nil {
		return err
	}
	return disk.RemoveAll(h.fs, StateDir(j.Out))
}

// pinned has the Pinned of each folder that is.
var pinned sync.Map

// A Pinned is a folder of outputs, and where it led at the time.
type Pinned struct {
	dir    string
	Name   string       // dir, as Locate gave it
	Target string       // the same, unless that is a link
	mount  atomic.Value // the mount point above Target, when that was last found in place
}

// Pin is for a folder of outputs that is mete's and not the operator's, so that others may be able to put a link in its
// place. Until Release or the next Pin, no link is followed there but one that this user or root has made by now.
func Pin(dir string) (*Pinned, error) {
	name, err := Locate(dir)
	if err != nil {
		return nil, err
	}
	target, err := follow(name)
	if err != nil {
		return nil, err
	}
	p := &Pinned{dir: dir, Name: name, Target: target}
	p.mount.Store(disk.MountPoint(target))
	pinned.Store(dir, p)
	pinned.Store(target, p)
	return p, nil
}

// checkNotAway refuses to begin an output in a pinned folder whose disk has gone: it would fill the disk beneath
// the mount point. A folder that was only deleted, while the one above it stays on its disk, may be made again.
func checkNotAway(out string) error {
	found, ok := pinned.Load(filepath.Dir(out))
	if !ok {
		return nil
	}
	p := found.(*Pinned)
	now := disk.MountPoint(p.Target)
	_, here, _ := disk.Stat(disk.OS, p.Target)
	_, err := disk.OS.Stat(filepath.Dir(p.Target))
	if unmounted := len(now) < len(p.mount.Load().(string)); !here && (unmounted || disk.Missing(err)) {
		return fmt.Errorf("%s has gone, as if its disk were unmounted: %w", p.Target, fs.ErrNotExist)
	}
	p.mount.Store(now)
	return nil
}

// follow returns where a name leads, if it is no link, or one that this user or root has made.
func follow(name string) (string, error) {
	link, _ := disk.OS.Stat(name)
	if link.Type != fs.ModeSymlink {
		return name, nil
	}
	a, err := disk.OS.Access(name)
	if again, _ := disk.OS.Stat(name); err != nil || again != link || a.Owner != 0 && a.Owner != os.Geteuid() {
		return "", fmt.Errorf("%s is a link that another user has made; remove it", name)
	}
	if !filepath.IsAbs(link.Link) {
		link.Link = filepath.Dir(name) + "/" + link.Link
	}
	return disk.OS.Resolve(link.Link)
}

// Moved reports whether the operator's links, which lead to the folder above, have been turned.
func (p *Pinned) Moved() bool {
	name, err := Locate(p.dir)
	return err == nil && name != p.Name
}

// Turned reports whether the folder's own name leads elsewhere than it did.
func (p *Pinned) Turned() bool {
	target, err := follow(p.Name)
	return err == nil && target != p.Target
}

// Release undoes the Pin, as far as no later one has replaced it.
func (p *Pinned) Release() {
	pinned.CompareAndDelete(p.dir, p)
	pinned.CompareAndDelete(p.Target, p)
}

// resolve follows the links that lead to the folder of an output.
func resolve(fsys disk.FS, dir string) (string, error) {
	if p, ok := pinned.Load(dir); ok {
		return p.(*Pinned).Target, nil
	}
	return fsys.Resolve(dir)
}

// OwnsState reports whether an output has a state folder that is this user's, and no link.
// Whoever may write beside the output can have put any other there, with any bytes in it.
func OwnsState(out string) bool {
	h, err := newHome(disk.OS, out)
	return err == nil && disk.OwnsFolder(h.dir)
}
