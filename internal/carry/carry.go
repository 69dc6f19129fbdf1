// Package carry takes a node's own files, which --local names, from one version of a dataset into the next.
//
// Nothing here is judged by a file's times alone. Each version has a record of the copies that were put in it, and of the files that it
// has passed on. A file is deleted with its version only if its bytes are known to have reached another.
//
//	carry.go   copies the files, before --prepare and again at the switch
//	record.go  says what was carried, and whether a file still has those bytes
//	spare.go   finds the files that may be deleted with their version
//	list.go    finds a version's local files, and names them for 'mete verify'
package carry

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"mete/internal/disk"
	"mete/internal/state"
)

// staging is the folder, in a state folder, where copies are put together, so that nobody can open one before it has its permissions.
const staging state.Name = "local" + disk.TempSuffix

// A Trip takes local files from one version into another. They are cloned or copied and never linked, since an index that is rebuilt in place
// would otherwise change a version in use. Each name follows a version's path: "/index", or ".fai" beside a single file.
type Trip struct {
	FS       disk.FS
	From, To string // the versions, as state.Locate names them
	Names    []string
	// Shown says that To has been in use, or that From has been emptied. The copies in To may then be the last, so none is deleted.
	Shown bool
	// Offered is when To was first offered for use, by the disk's clock, or 0. Release e4c7020e had made its copies by then.
	Offered int64
	// Released reports whether a folder is part of the release in To.
	Released func(name string) bool
	// Skipped is told of each file that this user may not read. It may be called from several goroutines.
	Skipped func(path string, err error)
}

// AtRisk returns the files in To that Begin would replace, and whose bytes may be nowhere else. A file does not say who has written it.
func (t Trip) AtRisk() []string {
	r, _ := readRecord(state.At(t.FS, t.To)) // with no record, only the bytes count
	return slices.DeleteFunc(slices.Clone(t.Names), func(name string) bool {
		if info, err := t.FS.Stat(t.To + name); err != nil || info.Type.IsDir() {
			return true
		}
		was, known := r.Files[name]
		return known && !t.Shown && was.holds(t.FS, t.To+name) || sameBytes(t.FS, t.To+name, t.From+name)
	})
}

// Begin gives To a copy of each file, in place of whatever is there. The caller first sets aside what AtRisk returns.
func (t Trip) Begin() error {
	_, err := t.run(true)
	return err
}

// CatchUp brings the copies up to date with what the node has made, changed and deleted since. It leaves alone whatever was written or
// deleted in To, as by --prepare, since that is for the new data. Once To is in use, the caller saves the receipt.
func (t Trip) CatchUp() (Receipt, error) {
	r, err := t.run(false)
	passed := maps.Clone(r.Files)
	maps.DeleteFunc(passed, func(_ string, f file) bool { return f.From != filepath.Base(t.From) })
	return Receipt{state.At(t.FS, t.From), passed}, err
}

// Outdated returns the sorted names of the copies in To that CatchUp would replace or delete.
func (t Trip) Outdated() []string {
	folder := state.At(t.FS, t.To)
	r, _ := readRecord(folder) // CatchUp reports the error
	t.adoptEarlierCopies(folder, r)
	sorted := slices.Sorted(slices.Values(t.Names))
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.Files)), func(name string) bool {
		if _, carried := slices.BinarySearch(sorted, name); carried {
			return !t.needsCopy(r, name, false)
		}
		return !t.deleted(name) || !r.Files[name].isCopy(t.FS, t.To+name)
	})
}

// run may be cut short at any call to the disk, and be run again. The record names a copy before that is renamed into place.
func (t Trip) run(replace bool) (r record, err error) {
	folder := state.At(t.FS, t.To)
	t.FS = folder.FS
	if r, err = readRecord(folder); err != nil {
		return r, err
	}
	defer disk.RemoveAll(t.FS, folder.Path(staging))
	t.adoptEarlierCopies(folder, r)
	known := len(r.Files)
	if err := t.dropDeleted(r); err != nil { // first, since a file may have become a folder
		return r, err
	}
	outdated := slices.DeleteFunc(slices.Clone(t.Names), func(name string) bool { return !t.needsCopy(r, name, replace) })
	if len(outdated) == 0 && len(r.Files) == known && r.From == filepath.Base(t.From) {
		return r, nil
	}
	r.From = filepath.Base(t.From)
	copies, err := t.stage(folder.Path(staging), outdated)
	if r.Coming = copies; err == nil {
		err = recordNote.WriteIn(folder, r)
	}
	if err != nil {
		return r, err
	}
	changed := map[string]bool{} // folders
	for i, name := range outdated {
		if f, staged := copies[name]; staged {
			if err := t.place(filepath.Join(folder.Path(staging), strconv.Itoa(i)), name, changed); err != nil {
				return r, err
			}
			info, _ := t.FS.Stat(t.To + name)
			f.Copy.ID, f.Copy.Changed = info.ID, info.Changed // which the rename has moved
			r.Files[name] = f
		}
	}
	if err := t.sync(changed); err != nil {
		return r, err
	}
	r.Coming = nil
	return r, recordNote.WriteIn(folder, r)
}

func (t Trip) needsCopy(r record, name string, replace bool) bool {
	was, known := r.Files[name]
	source, _ := t.FS.Stat(t.From + name)
	current := known && was.From == filepath.Base(t.From) && was.Source.fits(t.FS, t.From+name, source)
	switch target, err := t.FS.Stat(t.To + name); {
	case err != nil && !errors.Is(err, fs.ErrNotExist), err == nil && target.Type.IsDir(): // --prepare uses the path for something else
		return false
	case replace:
		return !current || !was.Copy.fits(t.FS, t.To+name, target)
	case !known:
		return err != nil
	}
	return !current && was.isCopy(t.FS, t.To+name)
}

// deleted reports whether the node has deleted a file from From, so that its copy is to go too.
func (t Trip) deleted(name string) bool {
	info, err := t.FS.Stat(t.From + name)
	return !t.Shown && (disk.Missing(err) || info.Type.IsDir()) && exists(t.FS, t.From)
}

// dropDeleted removes the untouched copies of the files that From lacks, and takes them off the record.
func (t Trip) dropDeleted(r record) error {
	changed := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(r.Files)) {
		if !t.deleted(name) {
			continue
		} else if r.Files[name].isCopy(t.FS, t.To+name) {
			if changed[remove(t.FS, t.To, name, t.Released)] = true; exists(t.FS, t.To+name) {
				continue
			}
		}
		delete(r.Files, name)
	}
	return t.sync(changed)
}

func (t Trip) sync(folders map[string]bool) error {
	for _, dir := range slices.Sorted(maps.Keys(folders)) {
		if err := t.FS.SyncDir(dir); err != nil && !disk.Missing(err) {
			return err
		}
	}
	return nil
}

// stage makes a durable copy of each file in dir, under its index. It leaves out those that have gone, or may not be read.
func (t Trip) stage(dir string, names []string) (map[string]file, error) {
	if err := disk.RemoveAll(t.FS, dir); err != nil { // a kill may have left it
		return nil, err
	} else if err := t.FS.Private(dir); err != nil {
		return nil, err
	}
	began, err := t.FS.Stat(dir)
	if err != nil {
		return nil, err
	}
	earlier, _ := readRecord(state.At(t.FS, t.From)) // it only saves hashing
	made := make([]*file, len(names))
	err = disk.Each(t.FS, len(names), func(fsys disk.FS, i int) error {
		from, temp := t.From+names[i], filepath.Join(dir, strconv.Itoa(i))
		source, err := duplicate(fsys, from, temp)
		if errors.Is(err, fs.ErrPermission) && !readable(fsys, from) {
			t.Skipped(from, err)
			return nil
		} else if err != nil && !exists(fsys, from) || source.Type.IsDir() { // a job may remove its files at any time
			return nil
		} else if err != nil {
			return err
		}
		info, err := fsys.Stat(temp)
		f := file{From: filepath.Base(t.From), Copy: stampOf(info)}
		if source.Changed < began.Changed { // or else a write in the same tick of the disk's clock could keep the stamp
			f.Source = stampOf(source)
		}
		after, _ := fsys.Stat(from)
		if was := earlier.Files[names[i]]; was.Copy.fits(fsys, from, after) && was.Copy == f.Source {
			f.Sum = was.Sum
		} else if err == nil {
			f.Sum, err = sumOf(fsys, temp)
		}
		made[i] = &f
		return err
	})
	copies := map[string]file{}
	for i, f := range made {
		if f != nil {
			copies[names[i]] = *f
		}
	}
	return copies, err
}

// place renames a staged entry to its name in To, and first makes each folder that is missing above that. It notes the folders that it changes.
func (t Trip) place(temp, name string, changed map[string]bool) error {
	dir := filepath.Dir(t.To + name)
	if !exists(t.FS, dir) {
		above := name[:len(dir)-len(t.To)]
		if _, err := duplicate(t.FS, t.From+above, temp+"-"); err != nil {
			return err
		} else if err := t.place(temp+"-", above, changed); err != nil {
			return err
		}
	}
	changed[dir] = true
	defer t.FS.Unprotect(temp)()
	defer t.FS.Unprotect(dir)()
	return t.FS.Rename(temp, t.To+name)
}

// duplicate durably gives to the bytes or the target, the permissions and the time of from, and returns how from stood before. A folder is made empty.
func duplicate(fsys disk.FS, from, to string) (disk.Info, error) {
	info, err := fsys.Stat(from)
	switch {
	case err != nil:
		return info, err
	case info.Type == fs.ModeSymlink:
		return info, cmp.Or(fsys.Symlink(info.Link, to), fsys.SetTime(to, info.Modified))
	case info.Type.IsDir():
		err = fsys.Mkdir(to)
	default:
		err = cloneOrCopy(fsys, from, to)
	}
	if err != nil {
		return info, err
	}
	access, err := fsys.Access(from)
	if err != nil {
		return info, err
	}
	return info, cmp.Or(fsys.SetAccess(to, access), fsys.SetTime(to, info.Modified), fsys.SyncDir(to))
}

func cloneOrCopy(fsys disk.FS, from, to string) error {
	source, err := fsys.OpenFile(from, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := source.Sync(); err != nil { // a write through a mapping moves the file's times only if its page is clean
		return err
	}
	f, err := disk.Create(fsys, to)
	if err != nil {
		return err
	}
	if f.Clone(source) != nil {
		err = disk.CopyInto(fsys, f, from)
	}
	return errors.Join(cmp.Or(err, f.Sync()), f.Close())
}

func exists(fsys disk.FS, path string) bool {
	_, err := fsys.Stat(path)
	return !disk.Missing(err)
}

func readable(fsys disk.FS, path string) bool {
	f, err := fsys.OpenFile(path, os.O_RDONLY)
	return err == nil && f.Close() == nil
}
