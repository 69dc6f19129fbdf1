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
	if len(barriers) > 0 && (o.Allow.Has(doubt.Private) || !users.exceed(disk.Access{Owner: -1}, disk.Read)) {
		return nil
	}
	closed, err := t.closedEntries()
	if err != nil || len(closed) == 0 {
		return err
	} else if len(barriers) == 0 {
		folder.Private = true
		return nil
	}
	for _, f := range closed {
		name := filepath.Join(o.Dir, f.Name)
		access, err := accessBehind(name)
		if err != nil {
			return err
		} else if users.exceed(access, useOf(f)) {
			has := fmt.Sprintf("mode %03o", f.Mode.Perm())
			if access.ACL != "" {
				has += " and an access list"
			}
			return doubt.Private.Refuse(fmt.Errorf("%q has %s, and users who cannot read it could read it in the repository; open it to them, or close %s with chmod",
				name, has, folder.Root()))
		}
	}
	return nil
}

// accessBehind returns the access of what a name leads to.
func accessBehind(name string) (disk.Access, error) {
	target, err := filepath.EvalSymlinks(name)
	if err != nil {
		return disk.Access{}, err
	}
	return disk.OS.Access(target)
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
func useOf(f *dataset.File) disk.Use {
	if f.Mode.IsDir() {
		return disk.Browse
	}
	return disk.Read
}

// findClosed returns each file and folder of the tree at dir whose mode or access list shuts somebody out. The top folder has no name.
func (t *tree) findClosed(dir string) ([]*dataset.File, error) {
	entries := []*dataset.File{{Mode: fs.ModeDir | t.subject.TopMode}}
	for i, f := range t.subject.Listed {
		if f.Mode.IsRegular() || f.Mode.IsDir() {
			entries = append(entries, &t.subject.Listed[i])
		}
	}
	err := disk.Each(disk.OS, len(entries), func(_ disk.FS, i int) error {
		open, err := isOpenToAll(dir, entries[i])
		if open {
			entries[i] = nil
		}
		return err
	})
	return slices.Clone(slices.DeleteFunc(entries, func(f *dataset.File) bool { return f == nil })), err
}

// isOpenToAll takes one system call for an entry that has no access list.
func isOpenToAll(dir string, f *dataset.File) (bool, error) {
	if all := fs.FileMode(useOf(f)) * 0o011; f.Mode&all != all {
		return false, nil
	}
	name := filepath.Join(dir, f.Name)
	if has, err := disk.HasACL(name); err != nil || !has {
		return true, err
	}
	access, err := accessBehind(name)
	return access.OpenToAll(useOf(f)), err
}
