package store_test

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/disk/memfs"
	"mete/internal/state"
	"mete/internal/store"
)

func onDisk(t *testing.T) site { return site{t, disk.OS, filepath.Join(t.TempDir(), "out")} }

// run needs a program that not every machine has, or may use on its disk.
func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	said, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		t.Skipf("%s: %v: %s", program, err, said)
	}
	return string(said)
}

func (at site) access(name string) disk.Access {
	at.t.Helper()
	a, err := at.fs.Access(filepath.Join(at.out, name))
	must(at.t, err)
	return a
}

func (at site) put(name, text string) {
	at.edit(name, func(f disk.File) error {
		_, err := f.WriteAt([]byte(text), 0)
		return errors.Join(err, f.Truncate(int64(len(text))))
	})
}

// force takes a job as far as the disk lets it, whatever is at the output.
func (at site) force(j *job) error {
	s, r, err := store.Open(store.Options{FS: at.fs, Out: at.out, Job: j.id, Layout: j.layout, Policy: store.Policy{Force: true}})
	if err != nil {
		return err
	}
	defer s.Close()
	for i := range j.layout.Pieces() {
		if p := j.piece(i); !slices.Contains(r.Pieces, p) || !j.intact(s, p) {
			if err := s.WritePiece(p, j.data(i)); err != nil {
				return err
			}
		}
	}
	return s.Publish()
}

// keeps returns the name of a file that holds the text.
func keeps(mem *memfs.FS, text string) (name string) {
	for _, name := range mem.Files() {
		if data, _ := mem.ReadFile(name); string(data) == text {
			return name
		}
	}
	return ""
}

func TestNoCrashLosesAUsersFile(t *testing.T) {
	t.Parallel()
	inTree := []string{"/a/b/big", "/a/notes", "/e/empty"}
	for name, c := range map[string]struct {
		older, job *job // with no job, the older is discarded
		theirs     []string
		refused    string // an operation that the disk lacks
	}{
		"file":               {oneFile("1"), oneFile("2"), []string{""}, ""},
		"file, no exchange":  {oneFile("1"), oneFile("2"), []string{""}, "exchange"},
		"file repaired":      {oneFile("1"), oneFile("1"), []string{""}, ""},
		"tree":               {tree("1"), withLinks("2"), inTree, ""},
		"tree, no exchange":  {tree("1"), tree("2"), inTree, "exchange"},
		"tree repaired":      {tree("1"), tree("1"), inTree, ""},
		"repaired, no links": {tree("1"), tree("1"), inTree, "link"},
		"discarded":          {tree("1"), nil, inTree, ""},
		"file discarded":     {oneFile("1"), nil, []string{""}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			at, start := inMemory(t)
			at.finish(c.older)
			for _, name := range c.theirs {
				at.put(at.out+name, "theirs "+name)
			}
			for ops, crashed := 0, true; crashed; ops++ {
				for seed := range 6 {
					mem, rng := start.Clone(), seeded(100*ops+seed)
					at := site{trial{t, ops, seed}, mem, at.out}
					work := func() error { return store.Discard(mem, at.out, store.Policy{}) }
					if c.job != nil {
						work = func() error { return at.force(c.job) }
					}
					failOn(mem, c.refused, "", errors.ErrUnsupported)
					for i, fuse := range []int{ops, rng.IntN(40), -1} {
						mem.CrashAfter(fuse)
						if err := work(); !mem.Stopped() {
							must(at.t, err)
							crashed = crashed && i > 0
						}
						if rng.IntN(3) == 0 {
							mem.Kill()
						} else {
							mem.Crash(rng)
						}
						if _, err := mem.Stat(at.out); c.job != nil && c.refused == "" && err != nil {
							at.t.Fatal("the output vanished")
						}
					}
					for _, name := range c.theirs {
						if kept := keeps(mem, "theirs "+name); kept == "" || strings.Contains(kept, ".mete") {
							at.t.Fatalf("the user's %q is now %q", name, kept)
						}
					}
					if kept := keeps(mem, string(c.older.data(0))+string(c.older.data(1))+string(c.older.data(2))); strings.Contains(kept, "aside") {
						at.t.Fatalf("%s is mete's own", kept)
					}
					if c.job == nil {
						continue
					}
					if notes := at.out + "/a/notes"; c.job.id == c.older.id && len(c.theirs) > 1 {
						must(at.t, mem.Remove(notes)) // which a repair leaves in place
					}
					equal(at.t, "fetched afterwards", at.finish(c.job), 0)
				}
			}
		})
	}
}

func TestRotIsNotSetAside(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	for _, j := range []*job{tree("1"), tree("1"), tree("1"), tree("2")} {
		at.finish(j)
		must(t, mem.Rot(at.out+"/a/b/big", seeded(1)))
	}
	names, err := mem.ReadDir(filepath.Dir(at.out))
	must(t, err)
	equal(t, "beside the output", names, []string{".out.mete", "out"})
}

func TestALostReceiptSetsTheCopyAside(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		at.finish(tree("1"))
		must(t, at.fs.Remove(at.state("published")))
		at.finish(tree("2"))
		at.truncate(at.state("published"), 10)
		at.finish(tree("3"))
		for _, night := range []string{"1", "2"} {
			equal(t, "set aside", site{t, at.fs, at.out + ".set-aside-" + night}.shows(tree(night)), true)
		}
	})
}

func TestRepairWithNoRoomForACopy(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	j := newJob("1", dataset.File{Name: "big", Size: 5000}, dataset.File{Name: "small", Size: 10})
	at.finish(j)
	mem.SetLimit(mem.Used() + 1000)
	must(t, mem.Rot(at.out+"/big", seeded(1)))
	equal(t, "fetched", at.finish(j), 1)
}

func TestARepairWithNoRoomForACopyKeepsTheFilesAccess(t *testing.T) {
	t.Parallel()
	files := []dataset.File{{Name: "big", Size: 5000}, {Name: "small", Size: 10}}
	for _, next := range []string{"1", "2"} { // the job that goes on after a crash
		at, mem := inMemory(t)
		j, closed := newJob("1", files...), disk.Access{Perm: 0o540, Group: 44, ACL: "list"}
		at.finish(j)
		must(t, mem.SetAccess(at.out+"/big", closed))
		must(t, store.Reclaim(mem, at.out, store.Checking(func(string) bool { return true }))) // or else the chmod could hide an edit
		mem.SetLimit(mem.Used() + 1000)
		must(t, mem.Rot(at.out+"/big", seeded(1)))
		s, _ := at.open(j)
		at.write(s, j, 0)
		at.sync(s)
		if _, err := mem.Stat(at.out + "/big"); err == nil {
			t.Fatal("there was room for a copy")
		}
		if _, err := mem.Stat(state.Dir(at.out) + "/taken"); err == nil {
			t.Error("the note has the name by which a get is told to give way")
		}
		mem.Crash(seeded(1))
		mem.SetLimit(0)
		at.finish(newJob(next, files...))
		equal(t, "its access under job "+next, at.access("big"), closed)
	}
}

func TestAnUnreadableSectorIsFetchedAgain(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	j := oneFile("1")
	at.finish(j)
	s, _ := at.open(j)
	failOn(mem, "read", "/out", syscall.EIO)
	at.write(s, j, 1)
	var lost *store.LostError
	if err := s.Publish(); !errors.As(err, &lost) {
		t.Fatalf("got %v", err)
	}
	mem.SetHook(nil)
	at.write(s, j, lost.Pieces...)
	must(t, s.Publish())
	equal(t, "shown", at.shows(j), true)
}

func withLinks(version string) *job {
	return newJob(version,
		dataset.File{Name: "bin/tool", Size: 100, Mode: 0o755 | fs.ModeSetuid, Version: version},
		dataset.File{Name: "latest", Mode: fs.ModeSymlink, Link: dataset.LinkTo("bin")},
		dataset.File{Name: "secret", Size: 10, Mode: 0o400},
		dataset.File{Name: "var/spool", Mode: fs.ModeDir | 0o700})
}

func TestFoldersLinksAndModesAreMadeAndMended(t *testing.T) {
	t.Parallel()
	onBothDisks(t, func(t *testing.T, at site) {
		check := func(j *job) {
			t.Helper()
			at.finish(j)
			for f := range j.layout.Files.Values() {
				info, err := at.fs.Stat(filepath.Join(at.out, f.Name))
				must(t, err)
				equal(t, f.Name, store.Mismatch(info, f), "")
			}
			equal(t, "tool", at.access("bin/tool").Perm&0o7700, 0o700)
			equal(t, "secret", at.access("secret").Perm, 0o400)
			equal(t, "spool", at.access("var/spool").Perm, 0o700)
		}
		check(withLinks("1"))
		must(t, at.fs.Remove(at.out+"/var/spool"))
		must(t, at.fs.Remove(at.out+"/latest"))
		must(t, at.fs.Symlink("elsewhere", at.out+"/latest"))
		tool := at.access("bin/tool")
		tool.Perm = 0o4644
		must(t, at.fs.SetAccess(at.out+"/bin/tool", tool))
		check(withLinks("1"))
		check(withLinks("2"))
		theirs, err := at.fs.Stat(at.out + ".set-aside-1/latest")
		must(t, err)
		equal(t, "the user's link", theirs.Link, "elsewhere")
	})
	at, _ := inMemory(t)
	_, _, err := at.tryOpen(newJob("1", dataset.File{Name: "a", Mode: fs.ModeSymlink, Link: dataset.LinkTo("/etc")}, dataset.File{Name: "a/passwd", Size: 1}))
	refused(t, err, "the listing")
}

func TestNoLinkLeadsOutOfTheCopy(t *testing.T) {
	t.Parallel()
	at, j := onDisk(t), tree("1")
	elsewhere := site{t, disk.OS, filepath.Join(t.TempDir(), "a")}
	at.finish(j)
	// The files beyond the link are mete's very own, with their stamps.
	must(t, os.Rename(at.out+"/a", elsewhere.out))
	before := elsewhere.read()
	for _, j := range []*job{j, tree("2")} {
		must(t, os.RemoveAll(at.out+"/a"))
		must(t, os.Symlink(elsewhere.out, at.out+"/a"))
		at.finish(j)
		equal(t, "elsewhere", elsewhere.read(), before)
	}

	// Nor does one that takes the state folder's place while the store is open.
	s, _ := at.open(tree("3"))
	must(t, os.Rename(at.state(""), at.state("")+".moved"))
	must(t, os.Symlink(elsewhere.out, at.state("")))
	if s.WritePiece(tree("3").piece(0), tree("3").data(0)) == nil {
		t.Error("the piece was written")
	}
	equal(t, "elsewhere", elsewhere.read(), before)
}

func TestTheOperatorsOwnLinksAreFollowed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, os.Symlink(t.TempDir(), dir+"/data"))
	must(t, site{t, disk.OS, dir + "/data/new/out"}.force(oneFile("1")))
	_, err := os.Stat(dir + "/data/new/out")
	must(t, err)
}

func TestAPlaceholderHandsOnItsMode(t *testing.T) {
	t.Parallel()
	at := onDisk(t)
	must(t, os.WriteFile(at.out, nil, 0o600))
	for _, j := range []*job{oneFile("1"), oneFile("2"), tree("3"), oneFile("4")} {
		at.finish(j)
		equal(t, "others' access", at.access("").Perm&0o077, 0)
	}
}

func TestOtherUsers(t *testing.T) {
	t.Parallel()
	const nobody = 65534
	at := onDisk(t)
	must(t, os.Mkdir(at.out, 0o750))
	if os.Geteuid() == nobody || os.Chown(at.out, nobody, nobody) != nil {
		t.Skip("only root can give files away")
	}
	must(t, syscall.Chmod(at.out, 0o2750))

	must(t, syscall.Chmod(filepath.Dir(at.out), 0o1777))
	_, _, err := at.tryOpen(tree("1"))
	refused(t, err, "another user put it")
	must(t, syscall.Chmod(filepath.Dir(at.out), 0o755))

	at.finish(tree("1"))
	must(t, syscall.Chmod(filepath.Dir(at.out), 0o1777))
	at.finish(tree("2"))
	equal(t, "the output", at.access(""), disk.Access{Perm: 0o2750, Owner: nobody, Group: nobody})
	equal(t, "a new file's group", at.access("odd \xff\n2").Group, nobody)

	must(t, os.Chown(at.state(""), nobody, nobody))
	if _, err := state.Lock(nil, at.out); !errors.Is(err, disk.ErrForeign) {
		t.Fatalf("got %v", err)
	}
}

func TestAccessListsAreHandedOn(t *testing.T) {
	t.Parallel()
	at := onDisk(t)
	run(t, "setfacl", "-d", "-m", "u:1111:rwx", filepath.Dir(at.out))
	at.finish(tree("1"))
	run(t, "setfacl", "-R", "-b", at.out)
	run(t, "setfacl", "-m", "u:2222:-", at.out+"/a/b/big")
	run(t, "setfacl", "-d", "-m", "u:3333:rx,o::-", at.out)
	// The kernel shows what a new file in that folder should get.
	must(t, os.WriteFile(at.out+"/native", nil, 0o666))
	native := at.access("native")
	must(t, os.Remove(at.out+"/native"))

	kept := []string{"", "a", "a/b/big", "same/old"}
	before := map[string]disk.Access{}
	for _, name := range kept {
		before[name] = at.access(name)
	}
	at.finish(tree("2"))
	for _, name := range kept {
		equal(t, name, at.access(name), before[name])
	}
	equal(t, "a new file", at.access("odd \xff\n2"), native)
}

// Old kernels, sandboxes and NFS lack the calls that the store prefers.
func TestWithoutModernSystemCalls(t *testing.T) {
	t.Parallel()
	lacking := []string{"-f", "-o", os.DevNull, "-e", "trace=openat2,statx,renameat2",
		"-e", "inject=openat2,statx:error=ENOSYS", "-e", "inject=renameat2:error=EINVAL"}
	run(t, "strace", append(lacking, "true")...)
	tests := exec.Command("strace", append(lacking, os.Args[0], "-test.run=NoLinkLeads|Placeholder|LostReceipt|MadeAndMended")...)
	if said, err := tests.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}
