package publish

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/doubt"
	"mete/internal/repo/storage"
)

// guardAccess keeps a repository in a folder as private as the data, since whoever can read a repository can read all of it.
// A folder that has yet to be made is made private. One that somebody can read who cannot read all of the data is refused.
func (r *Repository) guardAccess(t *tree, o Options) error {
	folder, isFolder := r.Store.(*storage.Folder)
	if !isFolder {
		return nil
	}
	barriers, err := folder.Barriers()
	if err != nil {
		return err
	}
	users := readers{barriers: barriers}
	if len(barriers) > 0 && !disk.OwnsFolder(folder.Root()) {
		users.owner = barriers[0].Owner
	}
	for f := range t.closedEntries {
		if len(barriers) == 0 {
			folder.Private = true
			return nil
		} else if o.Allow.Has(doubt.Private) || !users.exceed(disk.Access{Owner: -1}, disk.Read) {
			return nil
		}
		name := filepath.Join(o.Dir, f.Name)
		target, err := filepath.EvalSymlinks(name)
		if err != nil {
			return err
		}
		access, err := disk.OS.Access(target)
		if err != nil {
			return err
		} else if users.exceed(access, useOf(f)) {
			return doubt.Private.Refuse(fmt.Errorf("%q has mode %03o, and users who cannot read it could read it in the repository; open it to them, or close %s with chmod",
				name, f.Mode.Perm(), folder.Root()))
		}
	}
	return nil
}

// readers are the users who can read a repository.
type readers struct {
	barriers []storage.Barrier
	owner    int // of the repository, or 0 if that is the publisher, who can read the data
}

// exceed reports whether there may be one of them to whom an access does not allow a use.
func (r readers) exceed(a disk.Access, use disk.Use) bool {
	if r.owner != 0 && r.owner != a.Owner && r.owner != os.Geteuid() {
		return true
	}
	return !slices.ContainsFunc(r.barriers, func(b storage.Barrier) bool { return !b.Exceeds(b.Use, a, use) })
}

// useOf returns what a user must be allowed, to learn all that a repository shows of an entry.
func useOf(f dataset.File) disk.Use {
	if f.Mode.IsDir() {
		return disk.Browse
	}
	return disk.Read
}

// closedEntries yields each file and folder whose mode shuts somebody out. The top folder has no name.
func (t *tree) closedEntries(yield func(dataset.File) bool) {
	for _, list := range [][]dataset.File{{{Mode: fs.ModeDir | t.subject.TopMode}}, t.subject.Listed} {
		for _, f := range list {
			all := fs.FileMode(useOf(f)) * 0o011
			if (f.Mode.IsRegular() || f.Mode.IsDir()) && f.Mode&all != all && !yield(f) {
				return
			}
		}
	}
}
