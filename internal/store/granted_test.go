package store_test

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/disk/memfs"
	"mete/internal/state"
	"mete/internal/store"
)

// An unprotectingDisk makes a read-only folder writable for a move, as a real one does.
type unprotectingDisk struct{ *memfs.FS }

func (d unprotectingDisk) Unprotect(name string) (restore func()) {
	info, err := d.Stat(name)
	if err != nil || !info.Type.IsDir() || info.Perm&disk.OwnerWrite != 0 || d.SetAccess(name, disk.Access{Perm: info.Perm | disk.OwnerWrite}) != nil {
		return func() {}
	}
	return func() { // wherever the folder is by then
		_ = disk.Walk(d.FS, "/srv", func(below string, now disk.Info) error {
			if now.ID == info.ID {
				return d.SetAccess(filepath.Join("/srv", below), disk.Access{Perm: info.Perm})
			}
			return nil
		})
	}
}

func (at site) chmod(modes map[string]fs.FileMode) {
	for name, mode := range modes {
		must(at.t, at.fs.SetAccess(filepath.Join(at.out, name), disk.Access{Perm: mode}))
		must(at.t, at.fs.SyncDir(filepath.Join(at.out, name)))
	}
}

func (at site) hasModes(modes map[string]fs.FileMode) {
	at.t.Helper()
	for name, mode := range modes {
		equal(at.t, "the mode of /"+name, at.access(name).Perm, mode)
	}
}

func modedTree(version string, embargoed fs.FileMode) *job {
	return newJob(version, dataset.File{Name: "embargoed", Size: 9, Mode: embargoed, Version: version},
		dataset.File{Name: "sub/private", Size: 9, Mode: 0o644, Version: version})
}

func TestAKillWhileACopyIsPublishedOpensNothing(t *testing.T) {
	t.Parallel()
	closed := map[string]fs.FileMode{"": 0o500, "sub": 0o550, "sub/private": 0o400}
	for name, version := range map[string]string{"a new version": "2", "a repair": "1"} {
		t.Run(name, func(t *testing.T) {
			for ops, killed := 0, true; killed; ops++ {
				at, mem := inMemory(t)
				at.fs = unprotectingDisk{mem}
				at.finish(modedTree("1", 0o600))
				at.chmod(closed)
				j := modedTree(version, 0o600)
				must(t, mem.Remove(at.out+"/embargoed"))
				s, _ := at.open(j)
				if at.write(s, j, 0); version == "2" {
					at.write(s, j, 1)
				}
				at.sync(s)
				left := ops
				mem.SetHook(func(op, _ string) error {
					if left--; left < 0 {
						return errors.New("the process has been killed")
					}
					return nil
				})
				_ = s.Publish()
				s.Close()
				killed = left < 0
				mem.SetHook(nil)
				mem.Kill()
				at.finish(j)
				at.hasModes(closed)
				at.finish(modedTree("3", 0o644))
				at.hasModes(closed)
				if at.hasModes(map[string]fs.FileMode{"embargoed": 0o644}); t.Failed() {
					t.Fatalf("after a kill at operation %d", ops)
				}
			}
		})
	}
}

func TestWhatAnEarlierReleaseKeptClosedBecomesAnOverride(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	files := func(version string, mode fs.FileMode) *job {
		j := []dataset.File{{Name: "both", Mode: mode}, {Name: "chmod-after", Mode: mode}, {Name: "operator", Mode: 0o644}, {Name: "source", Mode: mode}, {Name: "tool", Mode: 0o755}}
		for i := range j {
			j[i].Size, j[i].Version = 5, version
		}
		return newJob(version, j...)
	}
	at.finish(files("1", 0o600))
	must(t, store.ForgetGrants(mem, at.out, map[string]fs.FileMode{"source": 0o044, "both": 0o040, "chmod-after": 0o044}))
	at.chmod(map[string]fs.FileMode{"": 0o750, "operator": 0o600, "chmod-after": 0o400})
	for _, version := range []string{"2", "3"} {
		at.finish(files(version, 0o644))
		at.hasModes(map[string]fs.FileMode{"": 0o750, "both": 0o640, "chmod-after": 0o400, "operator": 0o600, "source": 0o644, "tool": 0o755})
		must(t, disk.RemoveAll(mem, at.out)) // so that only the overrides can close the next
	}
}

func TestAListOnAnUnchangedFileIsRecordedBeforeTheFileChanges(t *testing.T) {
	t.Parallel()
	at, _ := inMemory(t)
	j, s := at.imported()
	at.writeRest(s, j)
	denying := disk.Access{Perm: 0o644, ACL: "list"}
	must(t, at.fs.SetAccess(at.out+"/a/same", denying))
	must(t, errors.Join(s.Publish(), s.Close()))
	equal(t, "while it is unchanged", at.access("a/same"), denying)
	at.finish(newJob("3", dataset.File{Name: "a/same", Size: 21}))
	equal(t, "once it has changed", at.access("a/same"), denying)
}

func TestARenamedFileBringsNoGrantAlongAndIsOpenedToNobody(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rules           string
		renamed, undone fs.FileMode // its mode after the rename, and in a later version without the rules
	}{
		"out of an opened folder": {"old/** file-mode=666", 0o644, 0o644},
		"out of a closed folder":  {"old/** file-mode=600", 0o600, 0o600},
		"within a closed copy":    {"** file-mode=600", 0o600, 0o644},
	} {
		for how, link := range map[string]bool{"linked": true, "copied": false} {
			t.Run(name+", "+how, func(t *testing.T) {
				at, mem := inMemory(t)
				rule := func(text string) {
					path := state.Overrides.In(state.Dir(at.out))
					must(t, disk.Replace(mem, path, path+disk.TempSuffix, func(f disk.File) error { _, err := f.WriteAt([]byte(text+"\n"), 0); return err }))
				}
				first := newJob("2", dataset.File{Name: "old/f", Size: 9})
				at.finish(newJob("1", dataset.File{Name: "old/f", Size: 9}))
				rule(c.rules)
				at.finish(first)
				next := newJob("3", dataset.File{Name: "new/f", Size: 9})
				next.contents = first.contents
				s, _ := at.open(next)
				_, err := s.Adopt(0, at.out+"/old/f", link)
				must(t, err)
				s.Record(next.piece(0))
				must(t, errors.Join(s.Publish(), s.Close()))
				at.hasModes(map[string]fs.FileMode{"new/f": c.renamed})
				rule("other mode=600")
				at.finish(newJob("4", dataset.File{Name: "new/f", Size: 9, Version: "4"}))
				at.hasModes(map[string]fs.FileMode{"new/f": c.undone})
			})
		}
	}
}

func TestANewFolderKeepsNothingOfAPublishThatWasCutShort(t *testing.T) {
	t.Parallel()
	for _, mode := range []fs.FileMode{0o700, 0o777} {
		at, mem := inMemory(t)
		rule := func(text string) {
			must(t, disk.WriteFile(mem, state.Overrides.In(state.Dir(at.out)), []byte(text+"\n")))
		}
		at.finish(newJob("1", dataset.File{Name: "old/f", Size: 9}))
		rule(fmt.Sprintf("new/** folder-mode=%o", mode))
		next := newJob("2", dataset.File{Name: "new/sub/f", Size: 9})
		s, _ := at.open(next)
		at.write(s, next, 0)
		at.sync(s)
		must(t, mem.SetAccess(state.StagePath(at.out)+"/new/sub", disk.Access{Perm: mode})) // as that Publish did
		must(t, errors.Join(s.Publish(), s.Close()))
		at.hasModes(map[string]fs.FileMode{"new/sub": mode})
		rule("other mode=600")
		at.finish(newJob("3", dataset.File{Name: "new/sub/f", Size: 9, Version: "3"}))
		at.hasModes(map[string]fs.FileMode{"new/sub": 0o755})
	}
}

func TestAnotherFileOfTheSizeOfAClosedOneIsOpen(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	at.finish(newJob("1", dataset.File{Name: "old", Size: 9}))
	closed := at.access("old")
	closed.Perm = 0o600
	must(t, mem.SetAccess(at.out+"/old", closed))
	at.finish(newJob("2", dataset.File{Name: "new", Size: 9}))
	at.hasModes(map[string]fs.FileMode{"new": 0o644})
}
