package state

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"mete/internal/disk"
	"mete/internal/disk/memfs"
	"mete/internal/faketime"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func nothingToSettle(Folder) error { return nil }

// saved is what a state folder has before a lapse. The last file also has a name among the archived jobs, and the one before it at the output.
var saved = map[string]string{"journal": "pieces", "facts": "evidence", "data/a": "first", "data/sub/b": "second", "data/linked": "kept",
	"data/shared": "third", "earlier/.n1.mete/data/shared": "third"}

func lapsedInMemory(t *testing.T) (*memfs.FS, Folder) {
	mem := memfs.New()
	s := At(mem, "/out")
	must(t, errors.Join(s.Create(), mem.Mkdir(s.Out), s.MakeFolders(s.Dir+"/data/sub"), s.MakeFolders(s.Dir+"/earlier/.n1.mete/data")))
	for name, text := range saved {
		if !strings.HasPrefix(name, "earlier") {
			must(t, disk.WriteFile(mem, filepath.Join(s.Dir, name), []byte(text)))
		}
	}
	must(t, errors.Join(mem.Link(s.Dir+"/data/shared", s.Dir+"/earlier/.n1.mete/data/shared"), mem.Link(s.Dir+"/data/linked", s.Out+"/linked"), s.touch(Lapsed)))
	must(t, disk.Walk(mem, "/", func(name string, _ disk.Info) error { return mem.SyncDir("/" + name) }))
	return mem, s
}

// newest returns the text and the inode of each file in the newest generation, by the name that it had at first.
func newest(t *testing.T, s Folder) (texts map[string]string, inodes map[string]uint64) {
	numbers, _ := s.FS.ReadDir(s.Path(generations))
	texts, inodes = map[string]string{}, map[string]uint64{}
	for _, top := range renewedNames {
		root := filepath.Join(s.Dir, top.ofGeneration(highest(numbers)))
		must(t, disk.Walk(s.FS, root, func(name string, info disk.Info) error {
			if info.Type != 0 {
				return nil
			}
			data, err := disk.ReadFile(s.FS, disk.Join(root, name))
			texts[disk.Join(string(top), name)], inodes[disk.Join(string(top), name)] = string(data), info.ID
			return err
		}))
	}
	return texts, inodes
}

func TestTheNextHolderHasItsOwnCopyOfEachFileThatIsWritten(t *testing.T) {
	_, s := lapsedInMemory(t)
	_, before := newest(t, s)
	must(t, s.AfterLapse(nothingToSettle))
	texts, after := newest(t, s)
	if !maps.Equal(texts, saved) {
		t.Fatalf("it has %v", texts)
	}
	for name := range saved {
		if kept := name == "data/linked"; (before[name] == after[name]) != kept {
			t.Errorf("%s had the inode %d, and has %d", name, before[name], after[name])
		}
		if _, exists, _ := disk.Stat(s.FS, filepath.Join(s.Dir, name)); exists {
			t.Errorf("%s still has its old name", name)
		}
	}
	if after["data/shared"] != after["earlier/.n1.mete/data/shared"] {
		t.Error("a file that two jobs shared takes twice the room")
	}
}

func TestAKillOrAPowerCutWhileALapsedMachineIsShutOutLosesNothing(t *testing.T) {
	t.Parallel()
	for ops, stopped := 0, true; stopped; ops++ {
		for seed := range uint64(6) {
			mem, s := lapsedInMemory(t)
			_, before := newest(t, s)
			mem.CrashAfter(ops)
			_ = s.AfterLapse(nothingToSettle)
			if stopped = mem.Stopped(); seed < 2 {
				mem.Kill()
			} else {
				mem.Crash(rand.New(rand.NewPCG(uint64(ops), seed)))
			}
			must(t, s.AfterLapse(nothingToSettle))
			mem.Crash(rand.New(rand.NewPCG(seed, uint64(ops))))
			texts, after := newest(t, s)
			if !maps.Equal(texts, saved) {
				t.Fatalf("stopped after %d operations with seed %d, it has %v", ops, seed, texts)
			}
			for name := range saved {
				if name != "data/linked" && before[name] == after[name] {
					t.Fatalf("stopped after %d operations with seed %d, it has kept the inode of %s", ops, seed, name)
				}
			}
		}
	}
}

func TestAHolderThatCannotCopyAFileStopsAndSaysHowToGoOn(t *testing.T) {
	for op, failure := range map[string]error{"reserve": syscall.ENOSPC, "mkdir": syscall.ENOSPC, "read": syscall.EIO, "open": syscall.EACCES} {
		for _, mended := range []bool{false, true} {
			t.Run(fmt.Sprint(op, mended), func(t *testing.T) {
				mem, s := lapsedInMemory(t)
				_, before := newest(t, s)
				mem.SetHook(func(o, name string) error {
					if o == op && (op == "reserve" || strings.Contains(name, "data/sub")) && (op == "mkdir" || !strings.HasSuffix(name, "sub")) {
						return failure
					}
					return nil
				})
				if err := s.AfterLapse(nothingToSettle); !errors.Is(err, failure) || !strings.Contains(err.Error(), "remove "+s.Path(Lapsed)) {
					t.Fatalf("it returned %v", err)
				}
				if mem.SetHook(nil); !mended {
					must(t, s.Remove(Lapsed))
				}
				must(t, s.AfterLapse(nothingToSettle))
				if texts, after := newest(t, s); !maps.Equal(texts, saved) || mended && before["data/sub/b"] == after["data/sub/b"] {
					t.Errorf("it has %v, in the inodes %v", texts, after)
				}
			})
		}
	}
}

func TestALapseOfAnAgentsClaimRenewsEveryVersion(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		locked, takeOver := pausedHolder(t)
		must(t, os.Mkdir(locked.Out, 0o755))
		pin, err := Pin(locked.Out)
		must(t, err)
		defer pin.Release()
		var versions []Folder
		var journals []string
		for _, name := range []string{"1", "2"} {
			v := At(disk.OS, filepath.Join(locked.Out, name))
			must(t, errors.Join(v.Create(), v.touch(Journal)))
			versions, journals = append(versions, v), append(journals, v.Path(Journal))
		}
		takeOver()
		second := &heldLock{Folder: locked}
		heldLocks.Store(locked.Out, second)
		defer heldLocks.Delete(locked.Out)
		must(t, versions[0].AfterLapse(nothingToSettle))
		for n, v := range versions {
			if _, err := os.Stat(v.Path(Journal)); err != nil || v.Path(Journal) == journals[n] {
				t.Errorf("version %d has its journal at %s: %v", n, v.Path(Journal), err)
			}
		}
	})
}
