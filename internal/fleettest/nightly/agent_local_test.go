package nightly

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mete/internal/agent"
	. "mete/internal/fleettest"
	"mete/internal/knownbug"
	"mete/internal/state"
)

// holders returns the files below the node's folders that have this text.
func (k keeper) holders(text string) (names []string) {
	k.Must(EachFile(filepath.Dir(k.Out), func(name string, data []byte) {
		if string(data) == text {
			names = append(names, name)
		}
	}))
	return names
}

func TestALocalFileOutlivesItsVersion(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(keeper)
		carried bool
	}{
		"its folder stays":   {func(keeper) {}, true},
		"the link is away":   {func(k keeper) { k.Must(os.Remove(k.link())) }, true},
		"its folder goes":    {func(k keeper) { k.Must(os.RemoveAll(filepath.Join(k.Dir, DataName, "sub"))) }, false},
		"its path is wanted": {func(k keeper) { k.Vault.Put("sub/f.idx", []byte("theirs")) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, []string{"--keep", "1", "--local", "*.idx"}, func(k keeper) {
				k.again(func() { k.Vault.Put("sub/f", nil) })
				k.WriteFile("out/p0/current/sub/f.idx", []byte("mine"))
				k.again(func() {
					c.change(k)
					k.Vault.Put("db", []byte("B"))
				})
				k.release("CD")
				k.awaitKept("D")
				k.Mete("verify", k.link())
				k.Stop()
				text, _ := os.ReadFile(k.link() + "/sub/f.idx")
				if holders := slices.Compact(k.holders("mine")); len(holders) != 1 || (string(text) == "mine") != c.carried {
					k.Errorf("the version in use has %q, and the file's bytes are in %v", text, holders)
				}
			})
		})
	}
}

func TestACanaryThatHasGoneBackCarriesItsLocalFilesAgain(t *testing.T) {
	runReleases(t, 1, []string{"--local", "*.idx"}, func(r releaser) {
		p := r.Peers[0]
		r.publish("B", "B")
		r.reach("B", p)
		r.WriteFile("out/p0/current/own.idx", []byte("of B"))
		r.point("A")
		r.reach("A", p)
		for _, name := range []string{"own.idx", "made.idx"} {
			r.WriteFile("out/p0/current/"+name, []byte("of A"))
		}
		r.point("B")
		r.reach("B", p)
		for name, want := range map[string]string{"own.idx": "of B", "made.idx": "of A"} {
			if text, _ := os.ReadFile(filepath.Join(p.Out, "current", name)); string(text) != want {
				r.Errorf("%s holds %q", name, text)
			}
		}
	})
}

// The hook would run again under the job, so the release gets a new folder.
func TestARollbackToAHeldReleaseShowsThatReleasesLocalFiles(t *testing.T) {
	runReleases(t, 1, []string{"--local", "*.idx", "--hook", `touch "$1/hooked"`}, func(r releaser) {
		p := r.Peers[0]
		hooked := func() bool { _, err := os.Stat(filepath.Join(p.Out, "current/hooked")); return err == nil }
		Until(hooked)
		r.WriteFile("out/p0/current/db.idx", []byte("of A"))
		defer r.keeper(p).hold()()
		r.publish("B", "B")
		r.reach("B", p)
		Until(hooked)
		r.WriteFile("out/p0/current/db.idx", []byte("of B"))
		r.point("A")
		Until(func() bool { return r.keeper(p).shown() == "A" })
		if text, _ := os.ReadFile(filepath.Join(p.Out, "current/db.idx")); string(text) != "of A" {
			r.Errorf("the index is %q", text)
		}
	})
}

// indexChanged indexes what has changed. It stumbles on what an earlier run has left.
const indexChanged = `mkdir "$1/ran" && while read -r f; do cp "$1/$f" "$1/$f.idx"; done < "$METE_CHANGED"`

func TestEachIndexFitsItsFileWhateverCameIntoUseDuringARollOut(t *testing.T) {
	hotfix := func(r releaser) {
		r.WriteFile("src/other", []byte("of the hotfix"))
		r.publish("H", "H")
		r.reach("H", r.Peers[0])
	}
	for name, meanwhile := range map[string]func(*testing.T, releaser){
		"a hotfix": func(_ *testing.T, r releaser) {
			r.WriteFile("out/p0/releases/C/db.idx", []byte("by hand"))
			hotfix(r)
		},
		"a hotfix, while a job holds the release": func(t *testing.T, r releaser) {
			held, err := agent.TakeHold(t.Context(), r.Peers[0].Out, "C")
			r.Must(err)
			t.Cleanup(held.Release)
			hotfix(r)
		},
		"a pin": func(_ *testing.T, r releaser) {
			link := r.keeper(r.Peers[0]).link()
			r.Must(os.Symlink("releases/A", link+".next"))
			r.Must(os.Rename(link+".next", link))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runReleases(t, 1, []string{"--keep", "5", "--delete-foreign=false", "--local", "*.idx", "--prepare", indexChanged}, func(r releaser) {
				p := r.Peers[0]
				r.WriteFile("src/other", []byte("of B"))
				r.publish("B", "B")
				r.reach("B", p)
				r.publish("C", "C", "--no-switch")
				r.point("C", "--to", "nobody")
				Until(func() bool { _, err := os.Stat(filepath.Join(p.Out, "releases/C.json")); return err == nil })
				meanwhile(t, r)
				r.point("C")
				Until(func() bool { return r.keeper(p).shown() == "C" })
				r.keeper(p).expectIndexes("db", "other")
				if name == "a hotfix" && len(r.keeper(p).holders("by hand")) == 0 {
					r.Errorf("the file that was written in the waiting release is lost")
				}
			})
		})
	}
}

func (k keeper) expectIndexes(names ...string) {
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(k.link(), name))
		k.Must(err)
		if index, _ := os.ReadFile(filepath.Join(k.link(), name+".idx")); string(index) != string(data) {
			k.Errorf("%s holds %q, and its index %q", name, data, index)
		}
	}
}

func TestEverythingCountsAsChangedOnceTheVersionInUseIsLost(t *testing.T) {
	for name, glob := range map[string]string{"deleted": "", "emptied": "/*"} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, []string{"--local", "*.idx", "--prepare", indexChanged}, func(k keeper) {
				k.again(func() { k.Vault.Put("other", []byte("stays")) })
				k.again(func() {
					version, err := filepath.EvalSymlinks(k.link())
					k.Must(err)
					paths, _ := filepath.Glob(version + glob)
					for _, path := range paths {
						k.Must(os.RemoveAll(path))
					}
					k.Vault.Put("db", []byte("B"))
				})
				k.expectIndexes("db", "other")
			})
		})
	}
}

func TestTheLastCopyOfALocalFileOutlivesARollOut(t *testing.T) {
	hotfix := func(r releaser) {
		r.publish("H", "H")
		r.reach("H", r.Peers[0])
	}
	lose := func(r releaser) {
		version, err := filepath.EvalSymlinks(r.keeper(r.Peers[0]).link())
		r.Must(err)
		r.Must(os.RemoveAll(version))
	}
	for name, c := range map[string]struct {
		prepare, want string
		meanwhile     func(releaser)
	}{
		"it is edited during the run": {`! grep -qx C "$1/db" || [ -e "$1/../edited" ] || { printf edited > "$1/notes"; touch "$1/../edited"; }`, "edited", hotfix},
		"it is edited in a version that the command has not passed": {"true", "edited", func(r releaser) {
			r.WriteFile("out/p0/releases/C/notes", []byte("edited"))
			version, err := filepath.EvalSymlinks(filepath.Join(r.Peers[0].Out, "releases/C"))
			r.Must(err)
			r.Must(os.Remove(filepath.Join(state.Dir(version), "note-passed"))) // as if --prepare had been added since
		}},
		"its original is lost, and that version comes back": {"true", "first", func(r releaser) {
			lose(r)
			Until(func() bool { _, err := os.Stat(filepath.Join(r.Peers[0].Out, "current/db")); return err == nil })
		}},
		"its original is lost, and a hotfix follows": {"true", "first", func(r releaser) {
			lose(r)
			hotfix(r)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runReleases(t, 1, []string{"--keep", "5", "--delete-foreign=false", "--local", "notes", "--prepare", c.prepare}, func(r releaser) {
				p := r.Peers[0]
				r.WriteFile("out/p0/current/notes", []byte("first"))
				r.publish("C", "C", "--no-switch")
				r.point("C", "--to", "nobody")
				Until(func() bool { _, err := os.Stat(filepath.Join(p.Out, "releases/C.json")); return err == nil })
				c.meanwhile(r)
				r.point("C")
				Until(func() bool { return r.keeper(p).shown() == "C" })
				if len(r.keeper(p).holders(c.want)) == 0 {
					r.Errorf("no file holds %q", c.want)
				}
			})
		})
	}
}

func TestAHotfixDuringARollOutLeavesNoIndexSetAside(t *testing.T) {
	for _, keep := range []string{"1", "5"} { // with 1, the hotfix prunes the waiting version
		t.Run(keep, func(t *testing.T) {
			runReleases(t, 1, []string{"--keep", keep, "--delete-foreign=false", "--local", "*.idx", "--prepare", `! grep -qx C "$1/db" || printf built > "$1/db.idx"`}, func(r releaser) {
				p := r.Peers[0]
				r.WriteFile("out/p0/current/db.idx", []byte("of A"))
				r.publish("C", "C", "--no-switch")
				r.point("C", "--to", "nobody")
				Until(func() bool { _, err := os.Stat(filepath.Join(p.Out, "releases/C.json")); return err == nil })
				r.publish("H", "H")
				r.reach("H", p)
				r.point("C")
				Until(func() bool { return r.keeper(p).shown() == "C" })
				if aside, _ := filepath.Glob(filepath.Join(p.Out, "versions/*.set-aside-*/*")); aside != nil {
					r.Errorf("%v are set aside", aside)
				}
			})
		})
	}
}

func TestNoSwitchOrNewCommandChangesAReleaseThatAJobHolds(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(releaser)
		want      string // in the carried index of the version in use
	}{
		"the index is rebuilt": {func(r releaser) { r.WriteFile("out/p0/current/db.idx", []byte("new")) }, "old"},
		"the index is deleted": {func(r releaser) { r.Must(os.Remove(filepath.Join(r.Peers[0].Out, "current/db.idx"))) }, "old"},
		"a command is added": {func(r releaser) {
			r.Peers[0].Stop()
			r.Peers[0].Agent("--release", "current", "--local", "*.idx", "--prepare", `printf built | tee "$1/db.idx" > "$1/own.idx"`)
		}, "built"},
	} {
		t.Run(name, func(t *testing.T) {
			runReleases(t, 1, []string{"--local", "*.idx"}, func(r releaser) {
				p := r.Peers[0]
				r.WriteFile("out/p0/current/db.idx", []byte("old"))
				r.publish("B", "B", "--no-switch")
				r.point("B", "--to", "nobody")
				Until(func() bool { _, err := os.Stat(filepath.Join(p.Out, "releases/B.json")); return err == nil })
				held, err := agent.TakeHold(t.Context(), p.Out, "B")
				r.Must(err)
				defer held.Release()
				r.WriteFile("out/p0/releases/B/own.idx", []byte("built"))
				c.meanwhile(r)
				r.point("B")
				Until(func() bool { return r.keeper(p).shown() == "B" })
				kept, _ := os.ReadFile(filepath.Join(held.Path, "db.idx"))
				if shown, _ := os.ReadFile(filepath.Join(p.Out, "current/db.idx")); string(kept) != "old" || string(shown) != c.want {
					r.Errorf("the job's index holds %q, and that of the version in use %q", kept, shown)
				}
				if own, _ := os.ReadFile(filepath.Join(p.Out, "current/own.idx")); string(own) != "built" {
					r.Errorf("the index that was built for the release holds %q", own)
				}
			})
		})
	}
}

func TestNoJobStartsOnAHeldReleaseThatANewCommandRejects(t *testing.T) {
	runReleases(t, 1, nil, func(r releaser) {
		p := r.Peers[0]
		r.publish("B", "B", "--no-switch")
		r.point("B", "--to", "nobody")
		ready := func() bool { _, err := os.Stat(filepath.Join(p.Out, "releases/B.json")); return err == nil }
		Until(ready)
		held, err := agent.TakeHold(t.Context(), p.Out, "B")
		r.Must(err)
		defer held.Release()
		p.Stop()
		p.Agent("--release", "current", "--prepare", "false").Await(`"event":"rejected"`)
		if again, err := agent.TakeHold(t.Context(), p.Out, "B"); err == nil || ready() {
			again.Release()
			r.Errorf("the rejected release is still offered: %v", err)
		}
	})
}

func TestACanaryReturnsToAHeldReleaseAsTheJobHasIt(t *testing.T) {
	runReleases(t, 1, []string{"--local", "*.idx"}, func(r releaser) {
		p := r.Peers[0]
		r.WriteFile("out/p0/current/db.idx", []byte("old"))
		r.publish("B", "B")
		r.reach("B", p)
		defer r.keeper(p).hold()()
		r.point("A")
		r.reach("A", p)
		for _, name := range []string{"db.idx", "made.idx"} {
			r.WriteFile("out/p0/current/"+name, []byte("new"))
		}
		r.point("B")
		r.reach("B", p)
		for name, want := range map[string]string{"db.idx": "old", "made.idx": "new"} {
			if text, _ := os.ReadFile(filepath.Join(p.Out, "current", name)); string(text) != want {
				r.Errorf("%s holds %q", name, text)
			}
		}
	})
}

func TestAClosingOfTheNodesOwnFolderReachesAWaitingRelease(t *testing.T) {
	runReleases(t, 1, []string{"--local", "*.idx"}, func(r releaser) {
		p := r.Peers[0]
		open := func(folder string) error {
			_, missing := os.Stat(filepath.Join(p.Out, "releases/B", folder, "x.idx"))
			info, err := os.Stat(filepath.Join(p.Out, "releases/B", folder))
			if r.Must(errors.Join(missing, err)); info.Mode().Perm() != 0o700 {
				return fmt.Errorf("the copy of %s/x.idx is in a folder with mode %v", folder, info.Mode())
			}
			return nil
		}
		chmod := func(folder string, mode os.FileMode) { r.Must(os.Chmod(filepath.Join(p.Out, "current", folder), mode)) }
		for _, folder := range []string{"shared", "own"} {
			r.WriteFile("out/p0/current/"+folder+"/x.idx", []byte("mine"))
			chmod(folder, 0o755)
		}
		r.WriteFile("src/shared/f", []byte("theirs"))
		r.publish("B", "B", "--no-switch")
		r.point("B", "--to", "nobody")
		r.awaitFleet()
		chmod("shared", 0o700)
		chmod("own", 0o700)
		time.Sleep(2 * time.Minute) // in which the agent looks at every file
		knownbug.Expect(r, "waiting-copy-stays-open", open("shared"))
		knownbug.Expect(r, "waiting-copy-stays-open", open("own"))
		r.point("B")
		r.reach("B", p)
		r.Must(errors.Join(open("shared"), open("own")))
	})
}
