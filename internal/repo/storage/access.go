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

// ownModel is model for a file that this user makes. If that takes the pointer from the repository's owner, its access list must name the owner.
func (f *Folder) ownModel() (*disk.Access, error) {
	a, err := f.model()
	user := f.User
	if a == nil || user == 0 || user == a.Owner {
		return a, err
	} else if a.ACL != "" || a.Perm&0o004 == 0 && f.needsNaming(*a) {
		top, err := f.fsys.Stat(f.root)
		if err != nil {
			return nil, err
		} else if top.Owner == a.Owner {
			*a = a.NamingOwner()
		}
	}
	a.Owner = user
	return a, nil
}

// needsNaming reports whether an access is the repository's owner's, and only an access list can keep that user's rights to what this one makes.
// A user whom this machine cannot look up may be outside the group too.
func (f *Folder) needsNaming(a disk.Access) bool {
	if f.User == 0 || a.Owner == 0 || a.Owner == f.User || disk.IsMember(a.Owner, a.Group) {
		return false
	}
	top, err := f.fsys.Stat(f.root)
	return err == nil && top.Owner == a.Owner && disk.KeepsACLs(f.fsys, f.root)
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
		return sameUsers(got, want, disk.Read)
	}
	if try(want) {
		return nil
	} else if err == nil && got.Group != want.Group && try(want.InGroup(got.Group)) {
		return nil
	} else if err != nil {
		return err
	}
	return f.shutOut(want.Group)
}

// sameUsers reports whether two accesses allow a use to the same users, apart from their owners.
func sameUsers(a, b disk.Access, use disk.Use) bool {
	return !a.Exceeds(use, b, use) && !b.Exceeds(use, a, use)
}

// shutOut refuses a user whose files the readers in a group could not read.
func (f *Folder) shutOut(group int) error {
	return fmt.Errorf("this user cannot give new files the permissions and the group (%d) of %s, so its readers would be shut out; "+
		"run this as a member of that group, or give the repository another with chgrp -R", group, f.path(repo.PointerName))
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

// makeFolderLike makes a folder for the users of the pointer. A kill may leave a folder with a temporary name and no files, which does no harm.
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
	if above.ACL != "" || want.ACL != "" || f.needsNaming(above) { // other publishers may write by the folders' access alone
		want = want.WithWritersOf(above)
	} else if above.Group == want.Group {
		want.Perm |= above.Perm & 0o022 & (want.Perm >> 1)
	}
	temp := tempKey(name, rand.Text())
	if err := f.fsys.Private(temp); err != nil {
		return err
	}
	defer f.fsys.Remove(temp)
	if want.Perm&disk.Setgid != 0 {
		return f.makeSetgidFolder(name, temp, want)
	} else if err := f.conform(temp, want); err != nil {
		return err
	}
	return f.fsys.Move(temp, name)
}

// makeSetgidFolder makes a folder by way of a private scratch folder beside it. A user who is not in the repository's group
// can give files that group only through the setgid bit, and would lose the bit by any change of the folder's mode.
func (f *Folder) makeSetgidFolder(name, scratch string, want disk.Access) error {
	born, changed := path.Join(scratch, "born"), path.Join(scratch, "changed")
	defer f.fsys.Remove(born)
	defer f.fsys.Remove(changed)
	if err := disk.MkdirAs(f.fsys, changed, want); err != nil {
		return err
	} else if err := f.conform(changed, want); err != nil {
		return err
	} else if got, err := f.fsys.Access(changed); err != nil {
		return err
	} else if got.Perm&disk.Setgid != 0 {
		return f.fsys.Move(changed, name)
	}
	// The umask has narrowed the mode, as the disk has no access lists. That is better kept if it shuts no reader out.
	if err := disk.MkdirAs(f.fsys, born, want); err != nil {
		return err
	}
	got, err := f.fsys.Access(born)
	groupless := want
	groupless.Group = -1
	switch {
	case err != nil:
		return err
	case got.DefaultACL == want.DefaultACL && sameUsers(got, want, disk.Browse):
		return f.fsys.Move(born, name)
	case got.Perm&disk.Setgid != 0 && want.Exceeds(disk.Browse, groupless, disk.Browse):
		return f.shutOut(want.Group)
	}
	return f.fsys.Move(changed, name)
}
