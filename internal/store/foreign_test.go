package store_test

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/disk/memfs"
	"mete/internal/state"
	"mete/internal/store"
)

func twoTables(version string) *job {
	return newJob(version, dataset.File{Name: "same", Size: 640}, dataset.File{Name: "sub/new", Size: 100, Version: version})
}

// run does what a peer does to go from one job to the next, as far as the disk lets it. With no next, the copy is pruned.
func (at site) run(mem *memfs.FS, last, next *job, p store.Policy) error {
	reclaim := func() error {
		return store.Reclaim(mem, at.out, store.Checking(func(name string) bool {
			data, _ := mem.ReadFile(filepath.Join(at.out, name))
			return bytes.Equal(data, last.output()[name]) || next != nil && bytes.Equal(data, next.output()[name])
		}))
	}
	if next == nil {
		return cmp.Or(reclaim(), store.Discard(mem, at.out, store.Policy{}))
	}
	s, r, err := store.Open(store.Options{FS: at.fs, Out: at.out, Job: next.id, Layout: next.layout, Meta: next.id[:4], Policy: p, Unchanged: func() bool { return true }})
	if err != nil {
		return err
	}
	defer s.Close()
	if next != last && len(r.Pieces) == 0 {
		s.Adopt(0, at.out+"/same", true) // whatever is wrong in it is written below
	}
	for i := range next.layout.Pieces() {
		if piece := next.piece(i); !slices.Contains(r.Pieces, piece) || !next.intact(s, piece) {
			s.Drop(i)
			if err := s.WritePiece(piece, next.data(i)); err != nil {
				return err
			}
		}
	}
	return cmp.Or(reclaim(), s.Publish())
}

// usersActs each return the bytes that must survive.
var usersActs = map[string]func(at site, mem *memfs.FS, p *store.Policy) []byte{
	"an edit": func(at site, _ *memfs.FS, _ *store.Policy) []byte {
		at.scribble(at.out+"/same", 0)
		return at.read()["same"]
	},
	"an edit that hides as well as it can": func(at site, mem *memfs.FS, _ *store.Policy) []byte {
		if must(at.t, mem.Rot(at.out+"/same", seeded(1))); !mem.HidesWrites(at.out) {
			a := at.access("same")
			a.Perm ^= 0o040
			must(at.t, mem.SetAccess(at.out+"/same", a))
		}
		return at.read()["same"]
	},
	"a file on the stage": func(at site, mem *memfs.FS, _ *store.Policy) []byte {
		must(at.t, mem.Mkdir(at.state("data")))
		at.put(at.state("data/notes"), "the user's")
		return []byte("the user's")
	},
	"a folder in the copy's place": func(at site, mem *memfs.FS, p *store.Policy) []byte {
		same := at.read()["same"]
		must(at.t, disk.RemoveAll(mem, at.out))
		must(at.t, mem.Mkdir(at.out))
		at.put(at.out+"/same", string(same))
		at.put(at.out+"/notes", "the user's")
		p.DeleteForeign, p.Force = true, true
		return []byte("the user's")
	},
}

func TestNoStepDestroysWhatAUserHasMade(t *testing.T) {
	t.Parallel()
	first, second := twoTables("1"), twoTables("2")
	disks := map[string]memfs.Quirks{"ext4": {}, "full": {}, "tmpfs": {HidesWrites: true}, "sshfs": {HidesWrites: true, UncountedLinks: true}}
	steps := map[string][]*job{"a repair": {first}, "a new version": {second}, "both": {first, second}, "a new job": {first.again(slices.Clone)}, "pruning": {nil}}
	for diskName, quirks := range disks {
		for actName, act := range usersActs {
			for stepName, jobs := range steps {
				t.Run(fmt.Sprint(diskName, "/", actName, "/", stepName), func(t *testing.T) {
					t.Parallel()
					for trials, stopped := 0, true; stopped; trials++ {
						at, mem := inMemory(trial{t, trials / 2, trials % 2}) // a Clone would have new change times, and so put every file in doubt
						at.fs = cloneless{mem}
						mem.SetQuirks(quirks)
						at.finish(first)
						var policy store.Policy
						theirs := string(act(at, mem, &policy))
						if diskName == "full" {
							failOn(mem, "write", "/0.tmp", syscall.ENOSPC)
						}
						mem.CrashAfter(trials / 2)
						stopped = false
						for _, j := range jobs {
							err := at.run(mem, first, j, policy)
							if mem.Stopped() {
								stopped = true
								if mem.Kill(); trials%2 == 1 {
									mem.Renumber()
								}
								at.checkRecorded(mem, first, j)
								err = at.run(mem, first, j, policy)
							}
							if err != nil && diskName != "full" {
								at.t.Fatal(err)
							} else if err == nil && j != nil && !policy.Force && !at.shows(j) {
								at.t.Fatal("what is published is not the dataset")
							}
						}
						if keeps(mem, theirs) == "" {
							at.t.Fatalf("the user's bytes are in none of %q", mem.Files())
						}
					}
				})
			}
		}
	}
}

// checkRecorded wants the last job's record for as long as its files are at the output. Without that, nobody could tell which were edited.
func (at site) checkRecorded(mem *memfs.FS, last, next *job) {
	if next == nil || bytes.Equal(last.contents[1], next.contents[1]) || !bytes.Equal(at.read()["sub/new"], last.contents[1]) {
		return
	}
	if !slices.ContainsFunc(mem.Files(), func(name string) bool {
		memo, _ := state.Folder{FS: mem, Dir: filepath.Dir(name)}.ReadMemo(state.Job)
		return memo != nil && memo.Job == last.id
	}) {
		at.t.Fatal("the copy has outlasted its record")
	}
}

type (
	cloneless     struct{ disk.FS }
	clonelessFile struct{ disk.File }
)

func (d cloneless) OpenFile(name string, flag int) (disk.File, error) {
	f, err := d.FS.OpenFile(name, flag)
	return clonelessFile{f}, err
}

func (clonelessFile) Clone(disk.File) error { return syscall.EOPNOTSUPP }

// A reusingDisk gives whatever is at one name the same inode number.
type reusingDisk struct {
	disk.FS
	name string
	id   uint64
}

func (d reusingDisk) Stat(name string) (disk.Info, error) {
	info, err := d.FS.Stat(name)
	if name == d.name {
		info.ID = d.id
	}
	return info, err
}

func TestAFolderIsKnownByItsNumberOnlyIfItIsOldEnough(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		at, next := onDisk(t), twoTables("2")
		at.finish(twoTables("1"))
		top := at.stat("")
		if top.Born == 0 {
			t.Skip("this disk keeps no times of birth")
		}
		must(t, os.RemoveAll(at.out+"/sub"))
		must(t, os.Remove(at.out+"/same"))
		for replaced && at.stat("").Born <= top.Changed { // the clock ticks coarsely
			must(t, os.RemoveAll(at.out))
			must(t, os.Mkdir(at.out, 0o755))
			at.put(at.out+"/same", string(next.contents[0]))
		}
		at.put(at.out+"/notes", "the user's")
		s, _, err := store.Open(store.Options{FS: reusingDisk{disk.OS, at.out, top.ID}, Out: at.out, Job: next.id, Layout: next.layout, Policy: store.Policy{DeleteForeign: true}})
		if replaced {
			refused(t, err, "mete did not put")
		} else {
			must(t, err)
			s.Close()
		}
	}
}
