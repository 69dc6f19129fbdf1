package store

import (
	"cmp"
	"strings"

	"mete/internal/disk"
	"mete/internal/state"
)

// An agent's versions share files by hard links, so a chmod or chgrp in the version in use reaches the others too.
// That is right when it closes a file. This file undoes it for the others when it opens one.

// partOpened gives an inode of its own to each file of the copy in use that has been opened further than another copy with
// that inode allows. The grants show all such changes, so there is nothing to do while their table stays the same.
func (o *Overrides) partOpened(c *standing) (err error) {
	if table, _ := c.fs.Stat(c.path(state.Granted)); table == o.parted && !c.unsaved {
		return nil
	}
	for _, out := range c.others() {
		if idle, _ := o.open(out, Policy{}); idle != nil { // its records may be lost, or it may be being pruned
			err = cmp.Or(err, c.partFrom(idle))
		}
	}
	if err = cmp.Or(err, c.save()); err == nil {
		o.parted, _ = c.fs.Stat(c.path(state.Granted))
	}
	return err
}

func (c *standing) partFrom(idle *standing) error {
	moved := map[uint64]string{} // the other copy's names for the inodes that this one does not have under the same name
	for name, there := range idle.grants.All() {
		if g, _ := c.grants.Get(name); there.ReadOnly && g.ID != there.ID {
			moved[there.ID] = strings.Clone(name)
		}
	}
	changed, err := rewriteGrants(c.fs, c.grants, func(fsys disk.FS, name string, g grant) (grant, error) {
		namesake := cmp.Or(moved[g.ID], name)
		there, _ := idle.grants.Get(namesake)
		if g.Folder || g.Unknown || g.Refused != 0 || there.ID != g.ID || !there.ReadOnly {
			return g, nil
		}
		allowed := there.Left
		if allowed.Perm &^= disk.AllWrite; g.Left.Perm&^allowed.Perm == 0 && narrowed(g.Left, allowed) == g.Left {
			return g, nil
		}
		shared, _, _ := disk.StatIn(fsys, idle.out, namesake)
		info, have, found, err := accessAt(fsys, c.out, name)
		if !found || info.ID != g.ID || shared.ID != g.ID || have != g.Left { // the next look starts from what is there now
			return g, unlessDenied(err)
		}
		// If there is no room for a copy, the file stays shared, and so is closed here too.
		failure := c.unshare(name, info, have)
		if _, err := there.set(fsys, disk.Join(idle.out, namesake), closedTo(allowed, have)); err != nil {
			return g, unlessDenied(err)
		}
		c.dirtied(name)
		if info, g.Left, _, err = accessAt(fsys, c.out, name); g.Left != have {
			g.Refused = fingerprint(have)
		}
		g.ID = info.ID
		return g, cmp.Or(err, disk.UnlessFull(failure))
	})
	c.unsaved = c.unsaved || changed
	return err
}

// PartAll gives an inode of its own to each file of a copy that has another name, so that no write to the copy reaches any other.
func (o *Overrides) PartAll(out string) error {
	defer o.lock()()
	c, err := o.open(out, Policy{})
	if c == nil {
		return err
	}
	changed, err := rewriteGrants(c.fs, c.grants, func(fsys disk.FS, name string, g grant) (grant, error) {
		if info, _, _ := disk.StatIn(fsys, c.out, name); info.Type != 0 || info.Links <= 1 {
			return g, nil
		}
		info, have, found, err := accessAt(fsys, c.out, name)
		if !found {
			return g, err
		} else if err := c.unshare(name, info, have); err != nil {
			return g, err
		}
		c.dirtied(name)
		if now, _, _ := disk.StatIn(fsys, c.out, name); g.ID == info.ID {
			g.ID = now.ID
		}
		return g, nil
	})
	c.unsaved = c.unsaved || changed
	return cmp.Or(err, c.save())
}
