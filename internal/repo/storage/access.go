package storage

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"mete/internal/disk"
	"mete/internal/repo"
)

// Each new file and folder of a Folder gets the pointer's access before it gets its name, whatever the umask and the user's group.
// Nothing that has its name is ever given another access.

// A Barrier is what a reader of a repository must pass.
type Barrier struct {
	disk.Access
	Use disk.Use
}

// Barriers returns what stands between a user and a new object: the top folder, and the pointer's access. It leaves out what does not exist yet.
func (f *Folder) Barriers() ([]Barrier, error) {
	top, err := f.fsys.Access(f.root)
	if disk.Missing(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	barriers := []Barrier{{top, disk.Enter}}
	model, err := f.model()
	if model != nil {
		barriers = append(barriers, Barrier{*model, disk.Read})
	}
	return barriers, err
}

// Root returns the path of the top folder.
func (f *Folder) Root() string { return f.root }

// model returns the access that a new file is to have, or nil if there is no pointer yet.
func (f *Folder) model() (*disk.Access, error) {
	a, err := f.fsys.Access(f.path(repo.PointerName))
	if disk.Missing(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	a.Perm &= disk.AllRead | disk.AllWrite
	return &a, nil
}

// conform gives an access to a temporary file or folder. It fails unless just the same users can then read that.
// A file system that has no modes gives all files the same readers, and so passes.
func (f *Folder) conform(name string, want disk.Access) error {
	got, err := f.fsys.Access(name)
	if err != nil || got == want {
		return err
	}
	try := func(a disk.Access) bool {
		failure := f.fsys.SetAccess(name, a)
		if got, err = f.fsys.Access(name); err != nil {
			return false
		}
		err = failure
		return !got.Exceeds(disk.Read, want, disk.Read) && !want.Exceeds(disk.Read, got, disk.Read)
	}
	if try(want) {
		return nil
	} else if err == nil && got.Group != want.Group { // the group does not matter if it can read no more than others
		other := want
		if other.Group = got.Group; want.ACL == "" {
			other.Perm = want.Perm&^0o070 | want.Perm&0o007<<3
		}
		if try(other) {
			return nil
		}
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("this user cannot give new files the permissions and the group (%d) of %s, so its readers would be shut out; "+
		"run this as a member of that group, or give the repository another with chgrp -R", want.Group, f.path(repo.PointerName))
}

// makeFolder makes a folder and those above it.
func (f *Folder) makeFolder(name string, model *disk.Access) error {
	mkdir := f.fsys.Mkdir
	if name == f.root && f.Private {
		mkdir = f.fsys.Private
	} else if model != nil && len(name) > len(f.root) {
		mkdir = func(name string) error { return f.makeFolderLike(name, *model) }
	}
	err := mkdir(name)
	if disk.Missing(err) && name != "/" {
		if err = f.makeFolder(path.Dir(name), model); err == nil {
			err = mkdir(name)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// makeFolderLike makes a folder for the users of the pointer. A kill may leave an empty folder with a temporary name, which does no harm.
func (f *Folder) makeFolderLike(name string, model disk.Access) error {
	f.making.Lock()
	defer f.making.Unlock()
	if _, exists, err := disk.Stat(f.fsys, name); exists || err != nil {
		return err
	}
	above, err := f.fsys.Access(path.Dir(name))
	if err != nil {
		return err
	}
	want := model.ForFolder()
	want.Perm, want.DefaultACL = want.Perm|above.Perm&disk.Setgid, above.DefaultACL
	if above.Group == want.Group && above.ACL == "" && want.ACL == "" { // other publishers may write by the folders' modes alone
		want.Perm |= above.Perm & 0o022 & (want.Perm >> 1)
	}
	temp := tempKey(name, rand.Text())
	if err := f.fsys.Private(temp); err != nil {
		return err
	}
	if err = f.conform(temp, want); err == nil {
		err = f.fsys.Move(temp, name)
	}
	if err != nil {
		_ = f.fsys.Remove(temp)
	}
	return err
}
