package nightly

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/disk"
	. "mete/internal/fleettest"
	"mete/internal/state"
)

const turnedEvent = `"event":"pinned".*does not lead to the latest version`

// recordNote is where an agent records its link.
func (k keeper) recordNote() string {
	return state.Name("note-current").In(state.Dir(filepath.Join(k.Out, "versions")))
}

// deleteRelease removes the newest folder of a release and its state, and waits until the agent has fetched it again.
func (k keeper) deleteRelease(release string) {
	const commit = turnedEvent + "|" + switchedEvent
	folders, releases := k.kept()
	folder, commits := folders[strings.LastIndex(releases, release)], k.Count(commit)
	k.Must(os.RemoveAll(state.Dir(folder)))
	k.Must(os.RemoveAll(folder))
	k.AwaitCount(commit, commits+1)
}

func (k keeper) modeOf(name string) fs.FileMode {
	info, err := os.Stat(filepath.Join(k.link(), name))
	k.Must(err)
	return info.Mode().Perm()
}

func TestARollbackOutlastsTheDeletionOfTheBadVersion(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.release("B")
		k.turnTo("A")
		k.Await(turnedEvent)
		k.Stop()
		folders, _ := k.kept()
		k.Must(os.RemoveAll(folders[1]))
		k.Must(os.RemoveAll(state.Dir(folders[1])))
		k.Mete("fleet", "rekey", "p0", "--dir", k.Dir)
		if k.Agent(k.flags...).Await(turnedEvent + "|" + switchedEvent); k.shown() != "A" {
			k.Fatal("the rollback was undone")
		}
		if k.release("C"); k.shown() != "C" {
			k.Errorf("it shows %q after the next release", k.shown())
		}
	})
}

func TestWhatWasClosedBeforeARollbackStaysClosedInTheNextRelease(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		closed, next string
		deleted      bool
	}{
		"the top":                    {next: "C"},
		"a file":                     {closed: "db", next: "C"},
		"the vault goes back too":    {next: "A"},
		"the bad version is deleted": {next: "C", deleted: true},
	} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				k.release("B")
				k.Must(os.Chmod(filepath.Join(k.link(), c.closed), k.modeOf(c.closed)&0o700))
				time.Sleep(2 * time.Second) // of the virtual clock, for the agent's next look
				k.turnTo("A")
				if k.Await(turnedEvent); c.deleted {
					k.deleteRelease("B")
				}
				if k.release(c.next); k.modeOf(c.closed)&0o077 != 0 {
					k.Errorf("it has mode %v", k.modeOf(c.closed))
				}
			})
		})
	}
}

func TestWhatOnlyTheBadReleaseClosedOpensAfterARollback(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		publish := func(text string, mode fs.FileMode) {
			switches := k.Count(switchedEvent)
			k.Vault.Put("db", []byte(text))
			k.Must(os.Chmod(filepath.Join(k.Dir, DataName, "db"), mode))
			k.AwaitCount(switchedEvent, switches+1)
		}
		open := k.modeOf("db")
		if publish("B", 0o600); k.modeOf("db") != 0o600 {
			k.Fatalf("the bad release has mode %v", k.modeOf("db"))
		}
		k.turnTo("A")
		if publish("C", open); k.modeOf("db") != open {
			k.Errorf("it has mode %v, and not %v", k.modeOf("db"), open)
		}
	})
}

func TestWithNoHistoryTheLinksAgeTellsARollbackFromAStopBeforeTheSwitch(t *testing.T) {
	t.Parallel()
	for want, sinceLink := range map[string]time.Duration{"A": -time.Hour, "B": time.Hour} {
		t.Run(want, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				k.release("B")
				k.Stop()
				k.turnTo("A")
				folders, _ := k.kept()
				link, err := os.Lstat(k.link())
				k.Must(err)
				k.Must(os.Chtimes(state.Digest.In(state.Dir(folders[1])), time.Time{}, link.ModTime().Add(sinceLink)))
				k.Must(os.Remove(k.recordNote()))
				if k.Agent(k.flags...).Await(turnedEvent + "|" + switchedEvent); k.shown() != want {
					k.Errorf("it shows %q", k.shown())
				}
			})
		})
	}
}

func TestAGroupThatWasShutOutBeforeARollbackStaysOut(t *testing.T) {
	if os.Chown(t.TempDir(), -1, 5002) != nil {
		t.Skip("only root may give a folder any group")
	}
	t.Parallel()
	for name, deleted := range map[string]bool{"the bad version stays": false, "it is deleted": true} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				k.Must(os.Chmod(k.link(), 0o750))
				k.release("B")
				k.awaitDiskTick()
				k.Must(os.Chown(k.link(), 5001, 5002))
				time.Sleep(2 * time.Second) // of the virtual clock, for the agent's next look
				if k.again(func() { k.turnTo("A") }); deleted {
					k.deleteRelease("B")
				}
				during, want := k.accessOf(""), disk.Access{Perm: 0o750, Owner: 5001, Group: 5002}
				if k.release("C"); during != want || k.accessOf("") != want {
					k.Errorf("it had %+v, and now has %+v", during, k.accessOf(""))
				}
			})
		})
	}
}

func TestWhatWasClosedDuringARollbackStaysClosedWhenThatEnds(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(keeper){
		"the link is removed":     func(k keeper) { k.Must(os.Remove(k.link())) },
		"the link is turned back": func(k keeper) { k.turnTo("B") },
		"it is removed while the agent is stopped": func(k keeper) {
			k.Stop()
			k.Must(os.Remove(k.link()))
			k.Agent(k.flags...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				k.release("B")
				k.turnTo("A")
				k.Await(turnedEvent)
				k.Must(os.Chmod(k.link(), 0o700))
				k.Must(os.Chmod(filepath.Join(k.link(), "db"), 0o600))
				if end(k); !Until(func() bool { return k.shown() == "B" && (k.modeOf("")|k.modeOf("db"))&0o077 == 0 }) {
					k.Errorf("it shows %q, with modes %v and %v", k.shown(), k.modeOf(""), k.modeOf("db"))
				}
			})
		})
	}
}

func TestAReleaseThatMendsNoBytesOfADeletedVersionEndsTheRollback(t *testing.T) {
	t.Parallel()
	for name, mend := range map[string]func(data string) error{
		"a link":          func(data string) error { return os.Symlink("db", data+"/latest") },
		"an empty folder": func(data string) error { return os.Mkdir(data+"/spool", 0o755) },
		"a folder's mode": func(data string) error { return os.Chmod(data+"/sub", 0o711) },
	} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				k.again(func() {
					k.put("sub/f", "", 0o644)
					k.put("db", "B", 0o644)
				})
				k.again(func() {
					k.turnTo("A")
					folders, _ := k.kept()
					k.Must(os.RemoveAll(folders[1]))
					k.Must(os.RemoveAll(state.Dir(folders[1])))
					k.Must(mend(filepath.Join(k.Dir, DataName)))
				})
				if k.shown() != "B" {
					k.Errorf("it shows %q", k.shown())
				}
			})
		})
	}
}

func TestAFileClosedBeforeARollbackStaysClosedThoughItsVersionIsDeleted(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.release("B")
		k.Must(os.Chmod(filepath.Join(k.link(), "db"), k.modeOf("db")&0o700))
		time.Sleep(2 * time.Second) // of the virtual clock, for the agent's next look
		k.turnTo("A")
		k.Await(turnedEvent)
		k.deleteRelease("B")
		if k.release("C"); k.modeOf("db")&0o077 != 0 {
			k.Errorf("it has mode %v", k.modeOf("db"))
		}
	})
}

func TestARestoredBackupPinsTheLinkOnlyIfItLacksTheRecord(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		exclude string
		running bool
		want    string
	}{
		"over a stopped agent": {"nothing", false, "B"},
		"over a running agent": {"nothing", true, "B"},
		"with no record":       {"note-current", false, "A"},
	} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				backup := filepath.Join(k.Dir, "backup.tar")
				k.again(func() {
					k.Must(exec.Command("tar", "-cf", backup, "--exclude", c.exclude, "--exclude", "lock", "-C", k.Out, ".").Run())
				})
				k.release("B")
				restore := func(names ...string) {
					k.Must(exec.Command("tar", append([]string{"-xf", backup, "-C", k.Out}, names...)...).Run())
				}
				if c.running { // the link comes back well before the record
					restore("./current")
					k.Await(turnedEvent)
					restore()
					k.AwaitCount(switchedEvent, 3)
				} else {
					k.again(func() { restore() })
				}
				if pinned := k.Count(turnedEvent) > 0; k.shown() != c.want || c.want == "A" && !pinned {
					k.Errorf("it shows %q, and says that it is pinned: %t", k.shown(), pinned)
				}
				if k.release("C"); k.shown() != "C" {
					k.Errorf("it shows %q after the next release", k.shown())
				}
			})
		})
	}
}

func TestARollbackThatWasNotedByReleaseA45b5564Stands(t *testing.T) {
	type release struct{ Digest string }
	type history struct {
		Shown   []string
		Chosen  string
		Release release
	}
	runKeeper(t, []string{"--keep", "3"}, func(k keeper) {
		k.release("BC")
		folders, _ := k.kept()
		a, b, c := filepath.Base(folders[0]), filepath.Base(folders[1]), filepath.Base(folders[2])
		digest, err := state.Bytes(state.Digest).Read(folders[2])
		k.Must(err)
		k.again(func() {
			k.turnTo("A")
			k.Must(os.Remove(k.recordNote()))
			for _, folder := range folders {
				k.Must(os.Remove(state.Name("note-use").In(state.Dir(folder))))
			}
			k.Must(state.Gob[history](state.Shown).Write(filepath.Join(k.Out, "versions"), history{[]string{a, c, b}, c, release{string(digest)}}))
		})
		if k.shown() != "A" {
			k.Fatal("the rollback was undone")
		}
		k.release("D")
		if _, releases := k.kept(); releases != "ACD" {
			k.Errorf("it keeps %s", releases)
		}
	})
}
