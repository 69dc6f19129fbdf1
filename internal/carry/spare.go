package carry

import (
	"path/filepath"
	"strings"

	"mete/internal/disk"
	"mete/internal/state"
)

// A Pruning removes the local files of a version that is about to go.
type Pruning struct {
	FS      disk.FS
	Version string // as state.Locate names it
	Names   []string
	// InUse is the version in use, or "".
	InUse string
	// Turn numbers Version's last turn in use, and is 0 if it has had none.
	// The copies in a version that has been in use may be the last, since their originals may have gone with their version.
	Turn int
	// Released reports whether a folder is part of the release in Version.
	Released func(name string) bool
}

// Run deletes the files whose bytes another version has received, and the folders that only they were in.
// The others stay, to be set aside with whatever else in the version is not mete's.
func (p Pruning) Run() {
	folder := state.At(p.FS, p.Version)
	passed, _ := passedNote.ReadIn(folder) // with no record the file stays
	copies, _ := readRecord(folder)
	for _, name := range p.Names {
		path := p.Version + name
		given, wasGiven := passed.Files[name]
		got, wasGot := copies.Files[name]
		if wasGiven && passed.Turn == p.Turn && given.holds(p.FS, path) || wasGot && p.Turn == 0 && got.holds(p.FS, path) || p.isInUse(name) {
			remove(folder.FS, p.Version, name, p.Released)
		}
	}
}

// isInUse reports whether the version in use has the same bytes under this name.
func (p Pruning) isInUse(name string) bool {
	return p.InUse != "" && p.InUse != p.Version && p.liesIn(p.InUse, name) && sameBytes(p.FS, p.Version+name, p.InUse+name)
}

// liesIn reports whether no link leads a name out of a version, as into the one that is going.
func (p Pruning) liesIn(version, name string) bool {
	dir := filepath.Dir(version + name)
	resolved, err := p.FS.Resolve(dir)
	return err == nil && resolved == dir
}

// remove removes a file, and then each folder above it that this has emptied and that is not the release's. It returns the folder that it changed last.
func remove(fsys disk.FS, version, name string, released func(name string) bool) (changed string) {
	for changed = filepath.Dir(version + name); name != "" && !released(name); name = name[:max(strings.LastIndex(name, "/"), 0)] {
		dir := filepath.Dir(version + name)
		restore := fsys.Unprotect(dir)
		err := fsys.Remove(version + name)
		if restore(); err != nil { // as it does for a folder that is not empty
			break
		}
		changed = dir
	}
	return changed
}
