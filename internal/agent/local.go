package agent

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
)

// This file looks after the node's own files, which --local names. They are carried into each new version, and go with their version.
// They are cloned or copied and never linked, since an index that is rebuilt in place would otherwise change a version in use.

// localCopy is where a local file is put together, in the state folder, so that nobody can open it before it has its permissions.
const localCopy state.Name = "local" + disk.TempSuffix

// localFiles lists a version's local files and links. Each name follows the version's path, as in a work.
func (a *agent) localFiles(v version) (root string, names []string, err error) {
	if a.Local == nil || gone(a.versions.path(v)) {
		return "", nil, nil
	}
	others, err := a.hook.survey(v)
	if err == nil {
		root, err = state.Locate(a.versions.path(v))
	}
	for i := 0; i < len(others.names) && err == nil; i++ {
		err = disk.Walk(disk.OS, root+others.names[i], func(below string, info disk.Info) error {
			name := strings.TrimSuffix(others.names[i]+"/"+below, "/")
			if info.Mount && info.Type.IsDir() {
				return fs.SkipDir
			} else if !info.Mount && (info.Type == 0 || info.Type == fs.ModeSymlink) && a.Local.Has(strings.TrimPrefix(name, "/")) {
				names = append(names, name)
			}
			return nil
		})
	}
	return root, names, err
}

// carryLocal copies the local files of one version into another. It leaves out those whose
// path the new release has, or uses for something else, and those in a folder that the new release has dropped.
func (a *agent) carryLocal(from, to version) error {
	if a.Local == nil {
		return nil
	} else if err := carriedNote.Write(a.versions.path(to), nil); err != nil {
		return err
	}
	return a.copyLocal(from, to, func(string, string) bool { return true })
}

// carriedNote is written as the local files are first carried into a version, and removed when Current first comes to it.
var carriedNote = state.Bytes("note-carried")

// catchUpLocal carries the local files that have been made or changed since carryLocal. A node may wait for days
// between the two, in a roll-out. A file that --prepare has written is for the new data, and so stays.
func (a *agent) catchUpLocal(from, to version) error {
	since, err := carriedNote.Written(a.versions.path(to))
	if disk.Missing(err) {
		return nil
	} else if err != nil {
		return err
	}
	copied := false
	err = a.copyLocal(from, to, func(source, target string) bool {
		was, _ := disk.OS.Stat(source)
		is, absent := disk.OS.Stat(target)
		wanted := was.Changed >= since && (absent != nil || is.Modified <= since)
		copied = copied || wanted
		return wanted
	})
	if err == nil && copied {
		err = a.saveLocal(to)
	}
	if err != nil {
		return err
	}
	return carriedNote.Remove(a.versions.path(to))
}

// saveLocal makes durable whatever a version holds beside its release.
func (a *agent) saveLocal(v version) error {
	made, err := a.hook.survey(v)
	if err != nil {
		return err
	}
	return a.hook.save(made)
}

// copyLocal is carryLocal for the files that are wanted, by their paths in the two versions.
func (a *agent) copyLocal(from, to version, wanted func(source, target string) bool) error {
	if from == to || !a.versions.leadsTo(from) {
		return nil
	}
	_, names, err := a.localFiles(from)
	if err != nil || names == nil {
		return err
	}
	was, err1 := a.versions.tree(from)
	now, err2 := a.versions.tree(to)
	if err := cmp.Or(err1, err2); err != nil {
		return err
	}
	had, has := dataset.NewIndex(was.files), dataset.NewIndex(now.files)
	taken := func(name string) bool {
		if has.Has("") || !strings.HasPrefix(name, "/") { // only a single file has names beside it
			return has.Has("") != had.Has("")
		}
		if name = name[1:]; has.Has(name) || has.HasBelow(name) {
			return true
		}
		for dir := disk.Parent(name); dir != ""; dir = disk.Parent(dir) {
			at, listed := has.Find(dir)
			if listed && !now.files[at].Mode.IsDir() || !listed && !has.HasBelow(dir) && (had.Has(dir) || had.HasBelow(dir)) {
				return true
			}
		}
		return false
	}
	fsys, temp := state.Fenced(now.root), localCopy.In(state.Dir(now.root))
	for _, name := range slices.DeleteFunc(names, taken) {
		if !wanted(was.root+name, now.root+name) {
			continue
		} else if err := copyEntry(fsys, was.root+name, now.root+name, temp); err != nil && !gone(was.root+name) { // a job may remove its files at any time
			return err
		}
	}
	return nil
}

// copyEntry gives to the bytes or the target, the permissions and the time of from. A folder is made empty, and so is any that is missing above to.
func copyEntry(fsys disk.FS, from, to, temp string) error {
	if _, exists, err := disk.Stat(fsys, filepath.Dir(to)); err != nil {
		return err
	} else if !exists {
		if err := copyEntry(fsys, filepath.Dir(from), filepath.Dir(to), temp); err != nil {
			return err
		}
	}
	info, err := fsys.Stat(from)
	if err != nil {
		return err
	}
	switch _ = fsys.Remove(temp); { // a kill may have left one
	case info.Type == fs.ModeSymlink:
		err = fsys.Symlink(info.Link, temp)
	case info.Type.IsDir():
		err = fsys.Mkdir(temp)
	default:
		err = cloneOrCopy(fsys, from, temp)
	}
	if err == nil && info.Type != fs.ModeSymlink {
		var access disk.Access
		if access, err = fsys.Access(from); err == nil {
			err = fsys.SetAccess(temp, access)
		}
	}
	if err = cmp.Or(err, fsys.SetTime(temp, info.Modified)); err != nil {
		_ = fsys.Remove(temp) // the disk may be full
		return err
	}
	defer fsys.Unprotect(temp)()
	defer fsys.Unprotect(filepath.Dir(to))()
	return fsys.Rename(temp, to)
}

func cloneOrCopy(fsys disk.FS, from, to string) error {
	source, err := fsys.OpenFile(from, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer source.Close()
	f, err := disk.Create(fsys, to)
	if err != nil {
		return err
	}
	if f.Clone(source) != nil {
		err = disk.CopyInto(fsys, f, from)
	}
	return errors.Join(err, f.Close())
}

// removeLocal deletes the local files of a version that is being pruned, and the folders that only they were in.
// Whatever it cannot delete is set aside with the version's other strays.
func (a *agent) removeLocal(v version) {
	root, names, _ := a.localFiles(v)
	if names == nil {
		return
	}
	_ = a.versions.setPrepared(v, false) // in case the pruning is cut short. A full disk must not keep it from making room
	release, err := a.versions.tree(v)
	if err != nil {
		return
	}
	fsys, index := state.Fenced(root), dataset.NewIndex(release.files)
	for _, name := range names {
		for ; name != "" && !index.Has(name[1:]) && !index.HasBelow(name[1:]); name = name[:max(strings.LastIndex(name, "/"), 0)] {
			restore := fsys.Unprotect(filepath.Dir(root + name))
			err := fsys.Remove(root + name)
			if restore(); err != nil { // as it does for a folder that is not empty
				break
			}
		}
	}
}
