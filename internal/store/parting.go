package store

import (
	"cmp"
	"errors"
	"strings"
	"sync/atomic"
	"unique"

	"mete/internal/disk"
	"mete/internal/sorted"
	"mete/internal/state"
)

// An agent's versions share files by hard links, so a chmod or chgrp in the version in use reaches the others too.
// That is right when it closes a file. This file undoes it for the others when it opens one.
// That takes a copy. If the disk has no room to spare, the file stays shared, and all versions get the new access but for
// leave to write. A shared file has the same bytes under each name, so nobody can read more than the operator has allowed.

var errStaysReadOnly = errors.New("files that versions share are read-only again, because the disk has too little room to copy them; " +
	"make room for two copies of those files, and add the write permission again")

// A parting is one pass over the other copies.
type parting struct {
	*standing
	// ceilings has, for each inode that has been opened, the most that all the other copies allow it.
	ceilings map[uint64]unique.Handle[disk.Access]
	// cramped lasts for the whole pass, since an inode that one copy has on record as open must not be closed for the next.
	cramped  atomic.Bool
	withheld atomic.Bool // some file has lost its write bits
}

// partOpened gives an inode of its own to each file of the copy in use that has been opened further than another copy with
// that inode allows. The grants show all such changes, so there is nothing to do while their table stays the same.
func (o *Overrides) partOpened(c *standing) (err error) {
	if table, _ := c.fs.Stat(c.path(state.Granted)); table == o.parted && !c.unsaved {
		return nil
	}
	p := &parting{standing: c, ceilings: map[uint64]unique.Handle[disk.Access]{}}
	eachIdle := func(do func(idle *standing) error) {
		for _, out := range c.others() {
			if idle, _ := o.open(out, Policy{}); idle != nil { // its records may be lost, or it may be being pruned
				err = cmp.Or(err, do(idle))
			}
		}
	}
	if eachIdle(p.findCeilings); len(p.ceilings) > 0 {
		eachIdle(p.noteCeilings)
		eachIdle(p.partFrom)
	}
	if err = cmp.Or(err, c.save()); err == nil {
		o.parted, _ = c.fs.Stat(c.path(state.Granted))
	}
	if err == nil && p.withheld.Load() {
		return errStaysReadOnly
	}
	return err
}

// opened returns the files that are open further than another copy with their inodes allows, each with its name there.
func (c *standing) opened(idle *standing) *sorted.Map[string] {
	moved := map[uint64]string{} // the other copy's names for the inodes that this one does not have under the same name
	inUse := c.grants.Finder()
	for name, there := range idle.grants.All() {
		if g, _ := inUse(name); there.ReadOnly && g.ID != there.ID {
			moved[there.ID] = strings.Clone(name)
		}
	}
	opened, find := sorted.NewMap(func(c *sorted.Coder, name, before *string) { c.Text(name, *before) }), idle.grants.Finder()
	for name, g := range c.grants.All() {
		namesake := cmp.Or(moved[g.ID], name)
		there, _ := find(namesake)
		if g.Folder || g.Unknown || g.Refused != 0 && g.Refused == there.Refused || there.ID != g.ID || !there.ReadOnly {
			continue
		} else if allowed := readOnly(there.Left); g.Left.Perm&^allowed.Perm != 0 || narrowed(g.Left, allowed) != g.Left {
			opened.Set(strings.Clone(name), strings.Clone(namesake))
		}
	}
	return opened
}

func (p *parting) findCeilings(idle *standing) error {
	for _, namesake := range p.opened(idle).All() {
		there, _ := idle.grants.Get(namesake)
		if info, _, _ := disk.StatIn(idle.fs, idle.out, namesake); info.ID != there.ID { // the number may be another file's by now
			continue
		}
		ceiling := readOnly(there.Left)
		if other, known := p.ceilings[there.ID]; known {
			ceiling = closedTo(other.Value(), ceiling)
		}
		p.ceilings[there.ID] = unique.Make(ceiling)
	}
	return nil
}

// noteCeilings records in a copy the access that its opened inodes are about to get back. The copy may have them on record as open, since it was
// in use a moment ago. Admit would then take their closing for the operator's, and so the record comes first.
func (p *parting) noteCeilings(idle *standing) error {
	changed, err := rewriteGrants(idle.fs, idle.grants, func(_ disk.FS, _ string, g grant) (grant, error) {
		if ceiling, opened := p.ceilings[g.ID]; opened && !g.Folder && !g.Unknown && g.Left != ceiling.Value() {
			g.Left, g.ReadOnly, g.Refused = ceiling.Value(), true, 0
		}
		return g, nil
	})
	if !changed {
		return err
	}
	idle.unsaved = true
	return cmp.Or(err, idle.save())
}

func readOnly(a disk.Access) disk.Access {
	a.Perm &^= disk.AllWrite
	return a
}

// hasRoomFor reports whether copies of some files would leave half of the free room to the next sync.
func (c *standing) hasRoomFor(chosen *sorted.Map[string]) bool {
	var need disk.Space
	for name := range chosen.All() {
		info, _, _ := disk.StatIn(c.fs, c.out, name)
		need = need.Plus(disk.Space{Bytes: info.Size + disk.Block, Inodes: 1})
	}
	return need.Plus(need).Fits(disk.FreeSpaceIn(c.fs, c.dir))
}

func (p *parting) partFrom(idle *standing) error {
	opened := p.opened(idle)
	if opened.Empty() {
		return nil
	} else if !p.hasRoomFor(opened) {
		p.cramped.Store(true)
	}
	stillShared := newGrants() // by the other copy's names
	changed, err := rewriteGrants(p.fs, p.grants, func(fsys disk.FS, name string, g grant) (grant, error) {
		namesake, opened := opened.Get(name)
		if !opened {
			return g, nil
		}
		there, _ := idle.grants.Get(namesake)
		shared, _, _ := disk.StatIn(fsys, idle.out, namesake)
		info, have, found, err := accessAt(fsys, p.out, name)
		if !found || info.ID != g.ID || shared.ID != g.ID || have != g.Left { // the next look starts from what is there now
			return g, unlessDenied(err)
		}
		var failure error
		left, parted := readOnly(have), false
		if !p.cramped.Load() {
			if failure = p.unshare(name, info, have); disk.Full(failure) { // a quota does not show beforehand
				p.cramped.Store(true)
			}
			now, _, _ := disk.StatIn(fsys, p.out, name)
			if parted = now.ID != info.ID; parted {
				left = closedTo(readOnly(there.Left), have)
			}
		}
		if left != have {
			if _, err := there.set(fsys, disk.Join(idle.out, namesake), left); err != nil {
				return g, unlessDenied(err)
			}
		}
		p.dirtied(name)
		if info, g.Left, _, err = accessAt(fsys, p.out, name); g.Left != have {
			g.Refused = fingerprint(have)
			p.withheld.Store(true)
		}
		if g.ID = info.ID; !parted && err == nil { // or else a later closing would pass over the other copy
			there.Left, there.Refused = g.Left, 0
			stillShared.Set(strings.Clone(namesake), there)
		}
		return g, cmp.Or(err, disk.UnlessFull(failure))
	})
	p.unsaved = p.unsaved || changed
	for name, there := range stillShared.All() {
		idle.grants.Set(strings.Clone(name), there)
		idle.dirtied(name)
		idle.unsaved = true
	}
	if stillShared.Empty() {
		return err
	}
	return cmp.Or(err, idle.save())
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
