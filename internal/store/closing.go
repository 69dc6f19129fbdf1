package store

import (
	"cmp"
	"errors"
	"io/fs"

	"mete/internal/disk"
)

// This file hands on what the operator has closed, from one finished copy to another.

// Allowed is the access that the operator allows to a file or folder. The source's mode may narrow that.
type Allowed struct {
	disk.Access
	Folder  bool
	Changed int64 // its change time
}

func (e standingEntry) allowed() Allowed {
	e.Perm |= e.owed
	return Allowed{e.Access, e.info.Type.IsDir(), e.info.Changed}
}

// AllowedAtTop is for a copy's top folder, or its single file.
func AllowedAtTop(out string) (Allowed, bool) {
	c, err := openStanding(out, Policy{})
	if err != nil {
		return Allowed{}, false
	}
	e, found := c.find(c.fs, "")
	return e.allowed(), found
}

// within narrows an entry to what is allowed of another. If that one was changed later, it also says who the owner, the group and the listed users are.
func (e standingEntry) within(other Allowed) standingEntry {
	most := other.Succeeding(other.Folder, e.info.Type.IsDir())
	if most.Perm&disk.OwnerExec == 0 { // it was no program
		most.Perm |= most.Perm & disk.AllRead >> 2
	}
	if other.Changed > e.info.Changed {
		e.Access = e.Access.WithUsersOf(most)
	}
	if !e.SameUsers(most) {
		e.owed = 0
	}
	e.Access, e.owed = e.Intersect(most), e.owed&(most.Perm|0o700)
	return e
}

// CloseLike closes a finished copy wherever the operator has closed another, which may be of another release. If that one is gone, top stands for it, unless that is nil.
func CloseLike(out, model string, top *Allowed) error {
	c, err1 := openStanding(out, Policy{})
	other, err2 := openStanding(model, Policy{})
	if err := cmp.Or(err1, err2); err != nil {
		return err
	}
	defer c.save()
	return disk.WalkReachable(c.fs, c.out, func(fsys disk.FS, name string, _ disk.Info) error {
		var most Allowed
		like, known := other.find(fsys, name)
		if known {
			most = like.allowed()
		} else if name == "" && top != nil {
			most = *top
		} else {
			return nil
		}
		e, found := c.find(fsys, name)
		if !found || e.info == like.info || e.within(most) == e {
			return nil
		} else if err := c.set(fsys, name, e.within(most)); !errors.Is(err, fs.ErrPermission) && !disk.Missing(err) { // it may be another user's
			return err
		}
		return nil
	})
}
