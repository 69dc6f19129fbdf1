package store_test

import (
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/store"
)

// On a privateDisk a folder named theirs is another user's, unless it is on the stage. Nothing in it can be reached, though its names may show.
type privateDisk struct {
	disk.FS
	listed bool
}

func (d privateDisk) ReadDir(name string) ([]string, error) {
	if filepath.Base(name) == "theirs" && !strings.Contains(name, "/data/") && !d.listed {
		return nil, fs.ErrPermission
	}
	return d.FS.ReadDir(name)
}

func (d privateDisk) Stat(name string) (disk.Info, error) {
	if strings.Contains(name, "/theirs/") && !strings.Contains(name, "/data/") {
		return disk.Info{}, fs.ErrPermission
	}
	return d.FS.Stat(name)
}

func TestForceSetsAsideAFolderThatCannotBeLookedInto(t *testing.T) {
	t.Parallel()
	for _, listed := range []bool{false, true} {
		at, mem := inMemory(t)
		at.finish(tree("1"))
		must(t, mem.Mkdir(filepath.Join(at.out, "theirs")))
		must(t, mem.Symlink("their work", filepath.Join(at.out, "theirs/x")))

		other := site{t, privateDisk{mem, listed}, at.out}
		_, _, err := other.tryOpen(tree("2"))
		refused(t, err, "--force")
		must(t, other.force(tree("2")))
		equal(t, "shown", at.shows(tree("2")), true)
		_, err = mem.Stat(at.out + store.AsideInfix + "1/theirs/x")
		must(t, err)
	}
}

func TestWhatReplacesAFileInAClosedFolderIsPrivate(t *testing.T) {
	t.Parallel()
	version := func(v string) *job { return newJob(v, dataset.File{Name: "theirs/x", Size: 10, Version: v}) }
	at, mem := inMemory(t)
	at.finish(version("1"))
	equal(t, "open at first", at.access("theirs/x").Perm&0o077 != 0, true)

	other := site{t, privateDisk{mem, false}, at.out}
	_, _, err := other.tryOpen(version("2"))
	refused(t, err, "--force")
	must(t, other.force(version("2")))
	equal(t, "shown", at.shows(version("2")), true)
	equal(t, "open to others", at.access("theirs/x").Perm&0o077, 0)
}

// Such a folder cannot be moved to another, so the refusal would otherwise come when all had been bought.
func TestForceIsRefusedAtOnceIfTheOutputItselfCannotBeLookedInto(t *testing.T) {
	t.Parallel()
	for _, listed := range []bool{false, true} {
		at, mem := inMemory(t)
		at.finish(tree("1")) // which makes the folder above
		out := filepath.Join(filepath.Dir(at.out), "theirs")
		must(t, mem.Mkdir(out))
		must(t, mem.Symlink("their work", filepath.Join(out, "x")))
		refused(t, site{t, privateDisk{mem, listed}, out}.force(tree("1")), "choose another output")
	}
}
