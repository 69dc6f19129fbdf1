package nightly

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/disk"
	. "mete/internal/fleettest"
	"mete/internal/state"
)

func (k keeper) accessOf(name string) disk.Access {
	top, err := filepath.EvalSymlinks(k.link())
	k.Must(err)
	a, err := disk.OS.Access(filepath.Join(top, name))
	k.Must(err)
	return a
}

// again makes a change while the agent is stopped, and waits until that has judged the release.
func (k keeper) again(change func()) {
	k.Stop()
	change()
	k.Agent(k.flags...).Await(turnedEvent + "|" + switchedEvent)
}

func (k keeper) put(name, text string, mode fs.FileMode) {
	k.Vault.Put(name, []byte(text))
	k.Must(os.Chmod(filepath.Join(k.Dir, DataName, name), mode))
}

func TestARollbackKeepsTheOperatorsClosingsAndNotTheSources(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		good, bad fs.FileMode // the file's mode in each release, or 0 if that lacks it
		chmod     bool
	}{
		"the operator closed it":                     {0o644, 0o644, true},
		"and the good release's source had too":      {0o600, 0o644, true},
		"and only the bad release has it":            {0, 0o644, true},
		"only the bad release has it, and closes it": {0, 0o600, false},
		"only the good release closes it":            {0o600, 0o644, false},
	} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				open := k.modeOf("db") & 0o044
				publish := func(release string, mode fs.FileMode) {
					k.again(func() {
						if k.put("db", release, 0o644); mode != 0 {
							k.put("f", release, mode)
						}
					})
				}
				publish("B", c.good)
				if publish("C", c.bad); c.chmod {
					k.Must(os.Chmod(filepath.Join(k.link(), "f"), 0o600))
					open = 0
				}
				if k.again(func() { k.turnTo("B") }); c.good != 0 && k.modeOf("f")&0o044 != open&c.good {
					k.Errorf("during the rollback it has mode %v", k.modeOf("f"))
				}
				if publish("D", 0o644); k.modeOf("f")&0o044 != open {
					k.Errorf("in the next release it has mode %v", k.modeOf("f"))
				}
			})
		})
	}
}

func TestAnOldLinkThatIsMovedIntoPlaceIsARollback(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.Must(exec.Command("cp", "-a", k.link(), k.link()+".good").Run())
		k.awaitDiskTick()
		k.release("B")
		k.again(func() {
			k.Must(os.Rename(k.link()+".good", k.link()))
			for _, name := range []state.Name{"note-current", state.LockFile} { // as a container's entry point might
				k.Must(os.Chown(name.In(state.Dir(filepath.Join(k.Out, "versions"))), os.Geteuid(), -1))
			}
		})
		if k.shown() != "A" {
			k.Error("the rollback was undone")
		}
	})
}

// awaitDiskTick returns once whatever is changed gets a later change time than all before.
func (k keeper) awaitDiskTick() {
	now := func() time.Time {
		info, err := os.Stat(k.WriteFile("tick", []byte("now")))
		k.Must(err)
		return info.ModTime()
	}
	for first := now(); now().Equal(first); {
	}
}

func TestARollbackClosesNoMoreAndNoLessThanTheOperatorDid(t *testing.T) {
	t.Parallel()
	chmod := func(k keeper, path string, mode fs.FileMode) { k.Must(os.Chmod(path, mode)) }
	for name, play := range map[string]func(k keeper) (path string, open bool){
		"a hook has added to a top that the source closed": func(k keeper) (string, bool) {
			k.again(func() {
				chmod(k, filepath.Join(k.Dir, DataName), 0o700)
				k.put("db", "B", 0o644)
			})
			k.awaitDiskTick()
			k.Must(os.WriteFile(filepath.Join(k.link(), "index"), nil, 0o644))
			k.again(func() { k.turnTo("A") })
			return k.link(), true
		},
		"the bad version is shut after the turn": func(k keeper) (string, bool) {
			k.release("B")
			k.again(func() {
				k.turnTo("A")
				k.awaitDiskTick()
				folders, _ := k.kept()
				chmod(k, folders[1], 0o700)
			})
			return k.link(), true
		},
		"all of the bad version is shut after the turn": func(k keeper) (string, bool) {
			k.release("B")
			chmod(k, filepath.Join(k.link(), "db"), 0o600)
			k.again(func() {
				k.turnTo("A")
				k.awaitDiskTick()
				folders, _ := k.kept()
				chmod(k, folders[1], 0o700)
				chmod(k, filepath.Join(folders[1], "db"), 0o600)
			})
			return filepath.Join(k.link(), "db"), false
		},
		"a file is added to a top that both have closed": func(k keeper) (string, bool) {
			k.again(func() {
				chmod(k, filepath.Join(k.Dir, DataName), 0o700)
				k.put("db", "B", 0o644)
			})
			k.awaitDiskTick()
			k.again(func() { chmod(k, k.link(), 0o700) })
			k.again(func() {
				k.Must(os.WriteFile(filepath.Join(k.link(), "index"), nil, 0o644))
				k.turnTo("A")
			})
			return k.link(), false
		},
		"the user has a link to the older file": func(k keeper) (string, bool) {
			k.Must(os.Link(filepath.Join(k.link(), "db"), filepath.Join(k.Dir, "mine")))
			k.release("B")
			chmod(k, filepath.Join(k.link(), "db"), 0o600)
			if k.again(func() { k.turnTo("A") }); k.modeOf("db") != 0o600 || k.shown() != "A" {
				k.Errorf("the version's own file has %q, and mode %v", k.shown(), k.modeOf("db"))
			}
			return filepath.Join(k.Dir, "mine"), true
		},
		"it passes through a version that lacks the file": func(k keeper) (string, bool) {
			for _, release := range []string{"B", "C", "D"} {
				k.again(func() {
					k.put("db", release, 0o644)
					if k.put("f", release, 0o644); release == "C" {
						k.Must(os.Remove(filepath.Join(k.Dir, DataName, "f")))
					}
				})
			}
			chmod(k, filepath.Join(k.link(), "f"), 0o600)
			k.again(func() { k.turnTo("C") })
			k.again(func() { k.turnTo("B") })
			return filepath.Join(k.link(), "f"), false
		},
	} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				chmod(k, filepath.Join(k.Dir, DataName), 0o755)
				k.again(func() {})
				umask := k.modeOf("db") & k.modeOf("") & 0o044
				path, open := play(k)
				info, err := os.Stat(path)
				if k.Must(err); open && info.Mode()&0o044 != umask || !open && info.Mode()&0o044 != 0 {
					k.Errorf("it has mode %v", info.Mode())
				}
			})
		})
	}
}

func TestAWriteProtectionOutlastsARollback(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.Must(os.Chmod(filepath.Join(k.link(), "db"), 0o664))
		k.release("B")
		k.Must(os.Chmod(filepath.Join(k.link(), "db"), 0o444))
		if k.again(func() { k.turnTo("A") }); k.modeOf("db")&0o022 != 0 {
			k.Errorf("it has mode %v", k.modeOf("db"))
		}
	})
}

func TestAPruneIsNotTakenForAChangeOfGroup(t *testing.T) {
	if os.Chown(t.TempDir(), -1, 5002) != nil {
		t.Skip("only root may give a file any group")
	}
	runKeeper(t, []string{"--hard-links"}, func(k keeper) {
		k.again(func() { k.put("other", "1", 0o644) })
		k.release("B")
		k.Must(os.Chown(filepath.Join(k.link(), "db"), -1, 5002))
		k.awaitDiskTick()
		k.again(func() { k.put("other", "2", 0o644) })
		k.awaitDiskTick()
		if k.again(func() { k.turnTo("A") }); k.accessOf("db").Group != 5002 {
			k.Errorf("it has %+v", k.accessOf("db"))
		}
	})
}

func TestAnAgentClosesTheGatesOfItsOlderVersions(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.again(func() {
			folders, _ := k.kept()
			stage := state.Stage.In(filepath.Join(state.Dir(folders[0]), state.GatePrefix+"x"))
			k.Must(os.MkdirAll(stage, 0o700))
			k.Must(os.Rename(filepath.Join(folders[0], "db"), filepath.Join(stage, "db")))
			k.put("new", "1", 0o644)
			k.Vault.TakeBill()
		})
		if read := k.Vault.TakeBill().ByFile; read["db"] > 0 {
			k.Errorf("it read %v", read)
		}
	})
}
