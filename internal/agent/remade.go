package agent

// This file gives back the room of what failed runs of --prepare have left. A file does not say who made it, or whether it can be made again: it may be
// a bystander's, or the command may have moved it here, even in each of several runs. So a file goes only if another that stays has all its bytes.

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

// deleteRemade comes after a run that has passed, or has found the disk full. Whatever a failed run leaves after this is set aside before the next.
func (t *target) deleteRemade(v version, before map[string]outline, passed bool) {
	var asides []extras
	if !passed {
		asides = asidesOf(t.versions.path(v))
	} else if asides = asidesOfData(t.versions.path(v), v.data); asides == nil {
		return
	}
	e, err := t.hook.extrasOf(v)
	if err != nil {
		return
	}
	maps.DeleteFunc(e.entries, func(name string, info disk.Info) bool { was, old := before[name]; return old && was == outlineOf(info) })
	if !passed && t.policy.DeleteForeign {
		e.remove(func(string) bool { return true })
	} else if freed := e.deleteRemade(asides, passed); freed > 0 {
		t.Log.Info("deleted files that were set aside, since --prepare has made them again", "version", v, "files", freed)
	}
}

// leftoversAdvice tells the operator how to get back the room of a version's failed runs. It is the end of a message.
func (t *target) leftoversAdvice(v version) string {
	if t.policy.DeleteForeign {
		return ""
	}
	path := t.versions.path(v)
	return fmt.Sprintf("; the files that failed runs have added to %s, and those set aside in %s*, may be last copies, "+
		"so they keep their room until you delete them or give --delete-foreign", path, path+store.AsideInfix)
}

// asidesOf lists each folder of what has been set aside from a version.
func asidesOf(path string) []extras { return asidesOfData(path, "") }

// asidesOfData adds those of each other version with this data, such as a waiting one that was pruned and has been made anew.
func asidesOfData(path, data string) (all []extras) {
	folder, err := state.FolderOf(nil, path)
	if err != nil {
		return nil
	}
	parent := filepath.Dir(folder.Out)
	names, _ := folder.FS.ReadDir(parent)
	for _, name := range names {
		aside := filepath.Join(parent, name)
		at := strings.LastIndex(name, store.AsideInfix)
		if at >= 0 && (aside == state.Sibling(folder.Out, "", name[at:]) || data != "" && versionNamed(name[:at]).data == data) {
			if e, err := listBelow(state.At(folder.FS, aside), []string{""}); err == nil {
				all = append(all, e)
			}
		}
	}
	return all
}

// deleteRemade compares the entries that a run has made with their namesakes that were set aside, and returns how many of the latter it has deleted.
// If one begins with all the bytes of the other, that other goes. But a run that has passed loses nothing.
func (e extras) deleteRemade(asides []extras, passed bool) (freed int) {
	for _, aside := range asides {
		laterOf, earlierOf := map[string]string{}, map[string]string{} // for each entry that may go, the namesake that then stays
		for name, is := range e.entries {
			kept := "/" + e.asideName(name)
			if was, exists := aside.entries[kept]; !exists {
				continue
			} else if !passed && is.Size <= was.Size {
				earlierOf[name] = kept
			} else {
				laterOf[kept] = name
			}
		}
		freed += aside.removeCopies(laterOf, e)
		e.removeCopies(earlierOf, aside)
	}
	return freed
}

// removeCopies deletes each of some entries whose bytes are safe in its namesake among the others.
func (e extras) removeCopies(namesakes map[string]string, others extras) (count int) {
	return e.remove(func(name string) bool {
		other, paired := namesakes[name]
		is, has := e.entries[name], others.entries[other]
		if !paired || is.Type.IsDir() || is.Type != has.Type || is.Link != has.Link || is.Size > has.Size {
			return false
		}
		return (is.Type != 0 || beginAlike(e.Out+name, others.Out+other, is.Size)) && others.saved(other) && others.unchanged(other) && e.unchanged(name)
	})
}

// unchanged reports whether an entry is still as it was listed. A comparison can take minutes.
func (e extras) unchanged(name string) bool {
	now, err := e.FS.Stat(e.Out + name)
	return err == nil && now.ID == e.entries[name].ID && outlineOf(now) == outlineOf(e.entries[name])
}

// saved reports whether an entry is now safe from a power cut.
func (e extras) saved(name string) bool {
	folders := map[string]bool{}
	for dir := e.Out + name; len(dir) >= len(e.Out); folders[dir] = true {
		dir = filepath.Dir(dir)
	}
	if e.entries[name].Type == 0 {
		f, err := openPlain(e.Out + name)
		if err != nil {
			return false
		}
		defer f.Close()
		if f.Sync() != nil {
			return false
		}
	}
	return e.sync(folders) == nil
}

// remove deletes the chosen entries, and the folders that this empties. It returns how many of the chosen have gone.
func (e extras) remove(chosen func(name string) bool) (count int) {
	changed := map[string]bool{}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(e.entries))) { // a folder comes after its content
		if path, wanted := e.Out+name, chosen(name); wanted || changed[path] {
			restore := e.FS.Unprotect(filepath.Dir(path))
			if e.FS.Remove(path) == nil {
				if changed[filepath.Dir(path)] = true; wanted {
					count++
				}
			}
			restore()
		}
	}
	_ = e.sync(changed) // what a power cut brings back is set aside, or stays so
	return count
}

func openPlain(path string) (*os.File, error) {
	return os.OpenFile(path, syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
}

// beginAlike reports whether the first n bytes of two files are the same.
func beginAlike(one, other string, n int64) bool {
	var files [2]*os.File
	for i, path := range []string{one, other} {
		f, err := openPlain(path)
		if err != nil {
			return false
		}
		defer f.Close()
		files[i] = f
	}
	size := min(n, 64<<10)
	for x, y := make([]byte, size), make([]byte, size); n > 0; n -= size {
		size = min(n, size)
		_, err1 := io.ReadFull(files[0], x[:size])
		_, err2 := io.ReadFull(files[1], y[:size])
		if err1 != nil || err2 != nil || !bytes.Equal(x[:size], y[:size]) {
			return false
		}
	}
	return true
}
