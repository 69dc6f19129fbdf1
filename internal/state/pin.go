package state

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"mete/internal/disk"
)

// This file keeps an agent's folder of versions from being swapped for a link, or made anew on the wrong disk.

// pinned has the Pinned of each pinned folder, by its name and by its target.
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
	_, here, err := disk.Stat(disk.OS, p.Target)
	if err != nil {
		return err
	}
	_, err = disk.OS.Stat(filepath.Dir(p.Target))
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
