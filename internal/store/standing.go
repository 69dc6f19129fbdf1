package store

import (
	"io/fs"
	"strings"
	"sync"

	"mete/internal/disk"
	"mete/internal/sorted"
	"mete/internal/state"
)

// A standing copy is a published one whose access is read or changed. Its receipt is kept in step, or
// mete's own chmod would pass for the operator's. Calls for different entries may overlap.
type standing struct {
	home
	owing     func() *receipt
	changed   *sorted.Map[accessChange]
	replacing sync.Mutex // held to put another inode in a file's place
}

// A standingEntry is a file or folder of such a copy.
type standingEntry struct {
	disk.Access
	owed fs.FileMode
	info disk.Info
}

// An accessChange is what the receipt must learn of a call to set.
type accessChange struct {
	withheld withheld
	from, to int64 // the change time
}

func (h home) standing() *standing {
	return &standing{home: h, owing: sync.OnceValue(h.withheldEntries), changed: sorted.NewMap(func(c *sorted.Coder, a, before *accessChange) {
		sorted.Number(c, &a.withheld.Bits, before.withheld.Bits)
		sorted.Number(c, &a.withheld.Left, before.withheld.Left)
		sorted.Number(c, &a.from, before.from)
		sorted.Number(c, &a.to, before.to)
	})}
}

func openStanding(out string, p Policy) (*standing, error) {
	h, err := newHome(disk.OS, out)
	h.policy = p
	return h.standing(), err
}

// find reports false for whatever is no file or folder, or cannot be looked at.
func (c *standing) find(fsys disk.FS, name string) (e standingEntry, found bool) {
	if e.info, found, _ = disk.StatIn(fsys, c.out, name); !found || e.info.Type&^fs.ModeDir != 0 {
		return e, false
	}
	a, err := disk.AccessOf(fsys, disk.Join(c.out, name), e.info)
	e.Access, e.owed = a, c.owing().owed(name, e.info, a)
	return e, err == nil
}

// set takes what find has returned, with the access and the owed bits that it is to have.
func (c *standing) set(fsys disk.FS, name string, e standingEntry) error {
	if err := fsys.SetAccess(disk.Join(c.out, name), e.Access); err != nil {
		return err
	}
	now, _, _ := disk.StatIn(fsys, c.out, name)
	c.changed.Set(strings.Clone(name), accessChange{withholding(e.owed, e.Access), e.info.Changed, now.Changed})
	return nil
}

// save ends the changes.
func (c *standing) save() {
	if c.changed.Empty() {
		return
	}
	r, err := c.readReceipt(state.Published)
	if r == nil || err != nil {
		return
	}
	for name, change := range c.changed.All() {
		if e, named := r.entries.Get(name); named {
			if e.Withheld = change.withheld; name == "" && (e.Type.IsDir() || e.Changed == change.from) { // a file's may also show an edit
				e.Changed = change.to
			}
			r.entries.Set(name, e)
		}
	}
	_ = c.writeReceipt(state.Published, r) // or else those stay closed
}
