package store

// This file sees to what is in a version but is not mete's, such as a hook's index or a local file. At a switch that gains no reader.

import (
	"os"
	"path/filepath"

	"mete/internal/disk"
	"mete/internal/sorted"
)

// closeAdded narrows each such entry to the overrides, and to its namesake in another copy. Those of a single file lie beside it.
func (c *standing) closeAdded(other string) error {
	if top, _, _ := disk.Stat(c.fs, c.out); top.Type.IsDir() {
		return disk.WalkReachable(c.fs, c.out, func(fsys disk.FS, name string, _ disk.Info) error {
			if _, own := c.grants.Get(name); own {
				return nil
			}
			return c.closeOneAdded(fsys, name, name, other, name)
		})
	}
	suffixes, err := Beside(c.out)
	around := &standing{home: c.home, rules: c.rules, dirty: sorted.NewSet()}
	around.out = filepath.Dir(c.out)
	for i := 0; i < len(suffixes) && err == nil; i++ {
		err = disk.WalkReachable(c.fs, c.out+suffixes[i], func(fsys disk.FS, below string, _ disk.Info) error {
			name := filepath.Join(suffixes[i], below)
			return around.closeOneAdded(fsys, filepath.Base(c.out)+name, name, filepath.Dir(other), filepath.Base(other)+name)
		})
		if disk.Missing(err) {
			err = nil
		}
	}
	return err
}

// closeOneAdded narrows an entry, which the overrides know by the name ruledAs.
func (c *standing) closeOneAdded(fsys disk.FS, name, ruledAs, other, namesake string) error {
	info, have, found, _ := accessAt(fsys, c.out, name)
	if !found {
		return nil
	}
	g := grant{Folder: info.Type.IsDir(), Base: have, ID: info.ID, Left: have}
	read := disk.Read
	if g.Folder {
		read = disk.Browse
	}
	last, a, followed, _ := accessAt(fsys, other, namesake)
	entry := g.entry(ruledAs)
	if beside := name != ruledAs; beside && followed && have.OpenToAll(read) && !a.OpenToAll(read) && os.Geteuid() == 0 {
		entry.Base.Owner, entry.Base.Group = a.Owner, a.Group // no rule records a chown of what lies beside a single file
	}
	closed := c.rules.Apply(entry) // whose group counts, or the new one would be shut out of an index that was open to all
	closed.Perm &= have.Perm
	closed = narrowed(closed, have)
	ownerReads, ownedLast := have.OpenToAll(read), false
	if followed {
		closed = narrowed(closed, a.Succeeding(last.Type.IsDir(), g.Folder))
		ownedLast = a.Owner == closed.Owner
		ownerReads = ownerReads && (ownedLast || a.OpenToAll(read))
	}
	if !ownerReads || closed.OpenToAll(read) && !ownedLast { // the owner in the overrides gets it only to go on reading or owning it
		closed.Owner = have.Owner
	}
	if closed == have {
		return nil
	}
	_, err := c.change(fsys, name, g, closed, false)
	return unlessDenied(err)
}
