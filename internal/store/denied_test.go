package store_test

import (
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/store"
)

// On a privateDisk a folder named theirs is another user's, unless it is on the stage. Nothing in it can be reached, though its names may show.
type privateDisk struct {
	store.FS
	listed bool
}

func (d privateDisk) ReadDir(name string) ([]string, error) {
	if filepath.Base(name) == "theirs" && !strings.Contains(name, "/data/") && !d.listed {
		return nil, fs.ErrPermission
	}
	return d.FS.ReadDir(name)
}

func (d privateDisk) Stat(name string) (store.Info, error) {
	if strings.Contains(name, "/theirs/") && !strings.Contains(name, "/data/") {
		return store.Info{}, fs.ErrPermission
	}
	return d.FS.Stat(name)
}

func TestForceSetsAsideAFolderThatCannotBeLookedInto(t *testing.T) {
	for _, listed := range []bool{false, true} {
		at, disk := inMemory(t)
		at.finish(tree("1"))
		must(t, disk.Mkdir(filepath.Join(at.out, "theirs")))
		must(t, disk.Symlink("their work", filepath.Join(at.out, "theirs/x")))

		other := site{t, privateDisk{disk, listed}, at.out}
		_, _, err := other.tryOpen(tree("2"))
		refused(t, err, "--force")
		must(t, other.force(tree("2")))
		equal(t, "shown", at.shows(tree("2")), true)
		_, err = disk.Stat(at.out + store.AsideInfix + "1/theirs/x")
		must(t, err)
	}
}

func TestWhatReplacesAFileInAClosedFolderIsPrivate(t *testing.T) {
	version := func(v string) *job { return newJob(v, dataset.File{Name: "theirs/x", Size: 10, Version: v}) }
	at, disk := inMemory(t)
	at.finish(version("1"))
	equal(t, "open at first", at.access("theirs/x").Perm&0o077 != 0, true)

	other := site{t, privateDisk{disk, false}, at.out}
	_, _, err := other.tryOpen(version("2"))
	refused(t, err, "--force")
	must(t, other.force(version("2")))
	equal(t, "shown", at.shows(version("2")), true)
	equal(t, "open to others", at.access("theirs/x").Perm&0o077, 0)
}

// Such a folder cannot be moved to another, so the refusal would otherwise come when all had been bought.
func TestForceIsRefusedAtOnceIfTheOutputItselfCannotBeLookedInto(t *testing.T) {
	for _, listed := range []bool{false, true} {
		at, disk := inMemory(t)
		at.finish(tree("1")) // which makes the folder above
		out := filepath.Join(filepath.Dir(at.out), "theirs")
		must(t, disk.Mkdir(out))
		must(t, disk.Symlink("their work", filepath.Join(out, "x")))
		refused(t, site{t, privateDisk{disk, listed}, out}.force(tree("1")), "choose another output")
	}
}
