package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"mete/internal/disk"
)

// This file hands on what the operator has closed, from one finished copy to another.

// Allowed is the access that the operator allows to a file or folder. The source's mode may narrow that.
type Allowed struct {
	disk.Access
	Folder  bool
	Changed int64 // its change time
	// Chmodded is the ID of a top folder whose last change was a chmod of the operator's. A new file there would hide that.
	Chmodded uint64
}

func (e standingEntry) allowed() Allowed {
	e.Perm |= e.owed
	return Allowed{Access: e.Access, Folder: e.info.Type.IsDir(), Changed: e.info.Changed}
}

// AllowedAtTop is for a copy's top folder, or its single file.
func AllowedAtTop(out string) (Allowed, bool) {
	c, err := openStanding(out, Policy{})
	if err != nil {
		return Allowed{}, false
	}
	e, found := c.find(c.fs, "")
	top := e.allowed()
	if e.owed == 0 && e.info.Changed != e.info.Modified && c.owing().names("") {
		top.Chmodded = e.info.ID
	}
	return top, found
}

// A Closing says what a copy is to be closed like.
type Closing struct {
	Models []string // the first that has a name decides
	Top    *Allowed // stands for the top of the first, if that is gone or shut
	// Pruned is a time up to which a file's change time may be only that of mete's removing another name.
	Pruned int64
	// Shut means that the top of the first model has had a chmod since it went out of use.
	Shut bool
	// Foreign means that the models are no copies of mete's. They can only narrow access, and so hand on no owner or group.
	Foreign bool
}

// Apply closes a finished copy wherever the operator has closed the models, which may be of other releases.
func (like Closing) Apply(out string) error {
	var copies []*standing
	for _, path := range append([]string{out}, like.Models...) {
		c, err := openStanding(path, Policy{})
		if err != nil {
			return err
		}
		copies = append(copies, c)
	}
	c := copies[0]
	defer c.save()
	return disk.WalkReachable(c.fs, c.out, func(fsys disk.FS, name string, _ disk.Info) error {
		e, found := c.find(fsys, name)
		if !found {
			return nil
		}
		closed := like.closed(fsys, name, e, copies[1:])
		if closed == e {
			return nil
		} else if err := c.setApart(fsys, name, closed); !errors.Is(err, fs.ErrPermission) && !disk.Missing(err) { // it may be another user's
			return err
		}
		return nil
	})
}

func (like Closing) closed(fsys disk.FS, name string, e standingEntry, models []*standing) standingEntry {
	for _, model := range models {
		if other, known := model.find(fsys, name); known && other.info == e.info {
			return e
		} else if known && !(like.Shut && name == "") {
			if like.Top == nil || like.Top.Chmodded != other.info.ID {
				other.owed |= model.owing().seemsWithheld(name, other, e)
			}
			return like.narrowed(e, other.allowed())
		} else if name == "" && like.Top != nil {
			return like.narrowed(e, *like.Top)
		}
	}
	return e
}

// seemsWithheld returns the bits that the source withheld from a model, though it has been touched since, if
// they are all that it lacks of e. That doubt is reason to keep a thing closed, but not to close one that is open.
func (r *receipt) seemsWithheld(name string, model, e standingEntry) fs.FileMode {
	bits := r.entry(name).Withheld.Bits &^ disk.AllWrite
	onlyAddedTo := model.info.Type.IsDir() && model.info.Changed == model.info.Modified
	if name == "" && !onlyAddedTo || model.Perm&bits != 0 || (e.Perm|e.owed)&0o055&^(model.Perm|bits) != 0 {
		return 0
	}
	return bits
}

// narrowed returns an entry with no more than is allowed of another. If that one was changed later, it also says who the owner, the group and the listed users are.
func (like Closing) narrowed(e standingEntry, other Allowed) standingEntry {
	most := other.Succeeding(other.Folder, e.info.Type.IsDir())
	if most.Perm&disk.OwnerExec == 0 { // it was no program
		most.Perm |= most.Perm & disk.AllRead >> 2
	}
	if !like.Foreign && (other.Changed > e.info.Changed || e.info.Type == 0 && e.info.Changed <= like.Pruned) {
		e.Access = e.Access.WithUsersOf(most)
	}
	if !e.SameUsers(most) {
		e.owed = 0
	}
	e.Access, e.owed = e.Intersect(most), e.owed&(most.Perm|0o700)
	return e
}

// setApart is set, but first gives a file with other names an inode of its own, if the disk has room. Those may be the user's.
func (c *standing) setApart(fsys disk.FS, name string, e standingEntry) error {
	path := disk.Join(c.out, name)
	if have, _ := fsys.Access(path); e.info.Type == 0 && e.info.Links > 1 && have != e.Access {
		if err := disk.UnlessFull(c.unshare(path, e.info, e.Access)); err != nil {
			return err
		}
	}
	return c.set(fsys, name, e)
}

func (c *standing) unshare(path string, info disk.Info, a disk.Access) error {
	c.replacing.Lock()
	defer c.replacing.Unlock()
	folder, err := c.fs.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer c.fs.Unprotect(filepath.Dir(path))()
	next := c.path("unshared" + disk.TempSuffix)
	err = disk.Replace(c.fs, path, next, func(to disk.File) error {
		return cmp.Or(disk.CopyInto(c.fs, to, path), c.fs.SetTime(next, info.Modified), c.fs.SetAccess(next, a))
	})
	return cmp.Or(err, c.fs.SetTime(filepath.Dir(path), folder.Modified))
}
