package agent

// This file gives back the room of what failed runs of --prepare have left. A file does not say who made it, or whether it can be made again:
// it may be a bystander's, or the command may have moved it here. So it is set aside first, and goes only once a later run has made it again.

import (
	"bytes"
	"crypto/sha256"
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

// leastRemade is how much of a file a run that was cut must have made again to show that it makes that file. Less may be a header that other files have too.
const leastRemade = 1 << 20

// mostReruns bounds the runs that follow at once on such a deletion, since the output may not fit the disk at all.
const mostReruns = 32

// reruns is what the failed runs of --prepare on one version have shown.
type reruns struct {
	in    version
	count int
	made  map[string]fileSum // by name, the files that the command has made twice
}

// deleteRemade comes after a run that has passed, or has found the disk full. Whatever a failed run leaves after this is set aside before the next.
func (t *target) deleteRemade(v version, before map[string]outline, passed bool) {
	if passed {
		t.reruns = reruns{}
	} else if t.reruns.in != v {
		t.reruns = reruns{in: v, made: map[string]fileSum{}}
	}
	var asides []extras
	if !passed { // it may delete both files, so it keeps to what its own runs have left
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
	} else if freed := e.deleteRemade(asides, before, passed, t.reruns.made); freed > 0 {
		t.Log.Info("deleted files that were set aside, since --prepare has made them again", "version", v, "files", freed)
		if t.reruns.count++; t.reruns.count <= mostReruns {
			t.Room.gaveUp(t.agent, "")
		}
	}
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
// Of two that begin alike, the shorter goes. If the run has failed and has only repeated the earlier one, both go, since the next run needs their room and makes them too.
// It adds such a file to made, and so knows it when a third run makes it.
func (e extras) deleteRemade(asides []extras, before map[string]outline, passed bool, made map[string]fileSum) (freed int) {
	repeated := map[string]bool{}
	for name, sum := range made {
		if _, exists := e.entries[name]; exists {
			now, ok := e.sumOf(name)
			repeated[name] = ok && now == sum
		}
	}
	for _, aside := range asides {
		remade := map[string]bool{}
		for name, is := range e.entries {
			kept := "/" + e.asideName(name)
			was, exists := aside.entries[kept]
			if !exists || was.Type != is.Type || was.Link != is.Link || is.Type.IsDir() || is.Type == 0 && !beginAlike(aside.Out+kept, e.Out+name, min(was.Size, is.Size)) {
				continue
			}
			if !passed && is.Size <= was.Size {
				_, carried := before[name] // so the end of the earlier one may have a user's edit
				repeated[name], remade[kept] = true, is.Size == was.Size || !carried && is.Size >= leastRemade
				if is.Size == was.Size {
					if sum, ok := e.sumOf(name); ok {
						made[name] = sum
					}
				}
			} else if is.Size >= was.Size {
				remade[kept] = e.saved(name)
			}
		}
		freed += aside.remove(func(name string) bool { return remade[name] })
	}
	e.remove(func(name string) bool { return repeated[name] })
	return freed
}

type fileSum [sha256.Size]byte

// sumOf hashes an entry, if it is a plain file that can be read.
func (e extras) sumOf(name string) (sum fileSum, ok bool) {
	if e.entries[name].Type != 0 {
		return sum, false
	}
	f, err := openPlain(e.Out + name)
	if err != nil {
		return sum, false
	}
	defer f.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, f)
	return fileSum(hash.Sum(nil)), err == nil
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
		if path := e.Out + name; chosen(name) || changed[path] {
			restore := e.FS.Unprotect(filepath.Dir(path))
			if e.FS.Remove(path) == nil {
				if changed[filepath.Dir(path)] = true; chosen(name) {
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
