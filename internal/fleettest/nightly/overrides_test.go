package nightly

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/disk"
	. "mete/internal/fleettest"
	"mete/internal/state"
)

func (k keeper) overridesPath() string {
	return state.Overrides.In(state.Dir(filepath.Join(k.Out, "versions")))
}

func (k keeper) override(text string) { k.Must(os.WriteFile(k.overridesPath(), []byte(text), 0o600)) }

// rules returns the lines of the overrides file that are no comments.
func (k keeper) rules() (rules []string) {
	text, _ := os.ReadFile(k.overridesPath())
	for line := range strings.Lines(string(text)) {
		if line[0] != '#' {
			rules = append(rules, strings.TrimSpace(line))
		}
	}
	return rules
}

// No program can see a chmod that changes no bit, so the operator says it in the overrides file.
func TestAnOverrideKeepsClosedWhatTheSourceOpens(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		open := k.modeOf("db")
		k.releaseMode(0o600)
		k.override("\ufeff# under embargo\r\ndb mode=600\r\n")
		if k.releaseMode(0o644); k.modeOf("db") != 0o600 {
			k.Errorf("it has mode %v", k.modeOf("db"))
		}
		if k.override("# the embargo has ended\n"); !Until(func() bool { return k.modeOf("db") == open }) {
			k.Errorf("with the line removed it has mode %v", k.modeOf("db"))
		}
	})
}

func TestAChmodOutlastsTheOnlyVersionThatHadTheFile(t *testing.T) {
	runKeeper(t, []string{"--keep", "1"}, func(k keeper) {
		k.again(func() { k.put("f", "1", 0o644) })
		k.Must(os.Chmod(filepath.Join(k.link(), "f"), 0o600))
		k.again(func() { k.Must(os.Remove(filepath.Join(k.Dir, DataName, "f"))) })
		k.release("BC")
		if k.again(func() { k.put("f", "2", 0o644) }); k.modeOf("f") != 0o600 {
			k.Errorf("it has mode %v", k.modeOf("f"))
		}
	})
}

func TestARunningAgentRecordsAChmodAndClosesItsOtherVersions(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.release("B")
		folders, _ := k.kept()
		k.Must(os.Chmod(filepath.Join(k.link(), "db"), 0o400))
		time.Sleep(2 * time.Minute) // of the virtual clock, for the agent's next look at every file
		info, err := os.Stat(filepath.Join(folders[0], "db"))
		if k.Must(err); info.Mode() != 0o400 || fmt.Sprint(k.rules()) != "[db file-mode=400]" {
			k.Errorf("the older version has mode %v, and the rules are %q", info.Mode(), k.rules())
		}
		k.Must(os.Chmod(filepath.Join(k.link(), "db"), 0o644))
		time.Sleep(2 * time.Minute)
		if info, _ = os.Stat(filepath.Join(folders[0], "db")); info.Mode() != 0o400 {
			k.Errorf("a version that is not in use was opened to %v", info.Mode())
		}
	})
}

func TestALineClosesOlderVersionsThoughTheirSharedFileHasLeftTheOneInUse(t *testing.T) {
	runKeeper(t, []string{"--hard-links"}, func(k keeper) {
		k.again(func() { k.put("shared", "shared", 0o644) })
		k.release("BC")
		folders, _ := k.kept()
		k.Stop()
		k.Must(os.Remove(filepath.Join(k.link(), "shared")))
		k.Must(os.Remove(filepath.Join(k.Dir, DataName, "shared")))
		k.Vault.Refuse(http.StatusServiceUnavailable)
		k.override("shared file-mode=400\n")
		k.Agent(k.flags...)
		time.Sleep(2 * time.Minute) // of the virtual clock
		info, err := os.Stat(filepath.Join(folders[len(folders)-2], "shared"))
		if k.Must(err); info.Mode() != 0o400 {
			k.Errorf("the older version has mode %v", info.Mode())
		}
	})
}

// The versions that release a45b5564 made have no grants either.
func TestARuleClosesAKeptVersionThatHasNoGrants(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.release("B")
		folders, _ := k.kept()
		k.again(func() {
			k.Must(os.Remove(state.Granted.In(state.Dir(folders[0]))))
			k.Must(os.Chmod(filepath.Join(k.link(), "db"), 0o400))
			k.Must(os.Chmod(k.link(), 0o700))
		})
		for name, want := range map[string]fs.FileMode{"db": 0o400, "": 0o700} {
			if !Until(func() bool {
				info, err := os.Stat(filepath.Join(folders[0], name))
				return err == nil && info.Mode().Perm() == want
			}) {
				k.Errorf("%q stays open in the older version", name)
			}
		}
	})
}

func TestARuleLetsNobodyNewIntoAKeptVersionThatHasNoGrants(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file to any group")
	}
	runKeeper(t, nil, func(k keeper) {
		k.release("B")
		folders, _ := k.kept()
		old := filepath.Join(folders[0], "db")
		k.again(func() {
			k.Must(os.Remove(state.Granted.In(state.Dir(folders[0]))))
			for _, path := range []string{old, filepath.Join(k.link(), "db")} {
				k.Must(os.Chmod(path, 0o640))
			}
			k.Must(os.Chown(filepath.Join(k.link(), "db"), -1, 4321))
		})
		time.Sleep(2 * time.Minute) // of the virtual clock, for the agent's next look at every file
		info, err := disk.OS.Stat(old)
		if k.Must(err); info.Group == 4321 && info.Perm&0o040 != 0 {
			k.Errorf("the new group may read the older version: %+v", info)
		}
	})
}

func TestARollbackClosesAHooksFileWhereTheOperatorHad(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		index := filepath.Join(k.link(), "index")
		k.Must(os.WriteFile(index, nil, 0o644))
		k.release("B")
		k.Must(os.WriteFile(index, nil, 0o600))
		if k.again(func() { k.turnTo("A") }); k.modeOf("index") != 0o600 {
			k.Errorf("it has mode %v", k.modeOf("index"))
		}
	})
}

func TestARollbackMakesNoRuleOfTheWriteBitsThatSharingTook(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		r := releaser{f, []string{"--release", "current", "--hard-links", "--every", "2s"}}
		k := r.keeper(f.Peers[0])
		override := func(text string, want fs.FileMode) {
			if k.override(text); !Until(func() bool { return k.modeOf("shared") == want }) {
				k.Fatalf("it has mode %v, and not %v", k.modeOf("shared"), want)
			}
		}
		f.WriteFile("src/shared", []byte("shared"))
		f.Must(os.Chmod(filepath.Join(f.Dir, "src/shared"), 0o644))
		r.publish("A", "A")
		k.Agent(r.flags...)
		r.reach("A", k.Peer)
		override("** file-mode=640\n", 0o640)
		time.Sleep(2 * time.Second) // of the virtual clock
		r.publish("B", "B")
		r.reach("B", k.Peer)
		override("# open again\n", 0o444)
		time.Sleep(2 * time.Second)
		r.point("A")
		r.reach("A", k.Peer)
		r.publish("C", "C")
		if r.reach("C", k.Peer); k.rules() != nil {
			k.Errorf("the rules are %q", k.rules())
		}
	})
}

func TestShuttingARejectedVersionClosesNoOther(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		top, file := k.modeOf(""), k.modeOf("db")
		k.release("B")
		k.again(func() { k.turnTo("A") })
		folders, _ := k.kept()
		k.Must(os.Chmod(filepath.Join(folders[1], "db"), 0o600))
		k.Must(os.Chmod(folders[1], 0o700))
		k.again(func() {})
		if k.release("C"); k.modeOf("") != top || k.modeOf("db") != file {
			k.Errorf("the next release has the modes %v and %v", k.modeOf(""), k.modeOf("db"))
		}
	})
}

func TestARecursiveChmodIsOneRuleThatHoldsForNewFiles(t *testing.T) {
	t.Parallel()
	for _, links := range []string{"--hard-links=false", "--hard-links"} {
		t.Run(links, func(t *testing.T) {
			runKeeper(t, []string{links}, func(k keeper) {
				k.again(func() {
					for i := range 30 {
						k.put(fmt.Sprintf("d%d/f%d", i%3, i), "1", []fs.FileMode{0o644, 0o755, 0o600, 0o644}[i%4])
					}
				})
				k.release("B")
				k.again(func() {
					k.Must(filepath.Walk(k.link()+"/", func(path string, info fs.FileInfo, _ error) error { return os.Chmod(path, info.Mode()&^0o077) }))
					k.put("new/file", "1", 0o644)
				})
				if rules := k.rules(); len(rules) != 1 || !strings.HasPrefix(rules[0], "** ") {
					k.Errorf("the rules are %q", rules)
				}
				if k.modeOf("new") != 0o700 || k.modeOf("new/file") != 0o600 || k.modeOf("d1/f1")|0o200 != 0o700 {
					k.Errorf("the modes are %v, %v and %v", k.modeOf("new"), k.modeOf("new/file"), k.modeOf("d1/f1"))
				}
			})
		})
	}
}

func TestDamagedRecordsOfAccessOpenNothing(t *testing.T) {
	t.Parallel()
	grants := func(k keeper) string {
		folders, _ := k.kept()
		return state.Granted.In(state.Dir(folders[len(folders)-1]))
	}
	for name, damage := range map[string]func(k keeper){
		"the overrides are deleted": func(k keeper) { k.Must(os.Remove(k.overridesPath())) },
		"they are emptied":          func(k keeper) { k.override("") },
		"the grants are deleted":    func(k keeper) { k.Must(os.Remove(grants(k))) },
		"both are": func(k keeper) {
			k.Must(os.Remove(k.overridesPath()))
			k.Must(os.WriteFile(grants(k), make([]byte, 9000), 0o600))
		},
		"a chmod and a line disagree": func(k keeper) {
			k.Must(os.Chmod(filepath.Join(k.link(), "db"), 0o640))
			k.Agent(k.flags...).Await(switchedEvent)
			k.Stop()
			k.Must(os.Chmod(filepath.Join(k.link(), "db"), 0o644))
			k.override("db file-mode=600\n")
		},
		"an open backup of the file is restored": func(k keeper) {
			k.Must(os.Rename(k.WriteFile("backup", []byte("B")), filepath.Join(k.link(), "db")))
			k.Must(os.Chmod(filepath.Join(k.link(), "db"), 0o644))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				k.Must(os.Chmod(filepath.Join(k.link(), "db"), 0o600))
				k.release("B")
				k.again(func() {
					damage(k)
					k.Vault.Put("db", []byte("C"))
				})
				if k.modeOf("db") != 0o600 || fmt.Sprint(k.rules()) != "[db file-mode=600]" {
					k.Errorf("it has mode %v, and the rules are %q", k.modeOf("db"), k.rules())
				}
			})
		})
	}
}

func TestARuleOpensNoVersionWithoutGrantsBeyondItsSource(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.release("B")
		folders, _ := k.kept()
		k.again(func() {
			k.Must(os.Remove(state.Granted.In(state.Dir(folders[0]))))
			k.override("** mode=777\n")
			k.turnTo("A")
		})
		if k.modeOf("db")&0o133 != 0 {
			k.Errorf("it has mode %v", k.modeOf("db"))
		}
	})
}

func TestABadLineStopsTheSyncUntilItIsCorrected(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.override("db mode=600\n")
		k.release("B")
		k.override("# edited\ndb mode 600\n")
		k.Vault.Put("db", []byte("C"))
		if k.Await(`"event":"failed".*overrides.*line 2`); k.shown() != "B" || k.modeOf("db") != 0o600 {
			k.Errorf("it shows %q, with mode %v", k.shown(), k.modeOf("db"))
		}
		if k.override("db mode=400\n"); !Until(func() bool { return k.shown() == "C" }) || k.modeOf("db") != 0o400 {
			k.Errorf("once corrected it shows %q, with mode %v", k.shown(), k.modeOf("db"))
		}
	})
}

func TestAFolderOfAVaultThatIsClosedAfterSealingArrivesClosed(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p, data, seal := f.Peers[0], filepath.Join(f.Dir, DataName), filepath.Join(f.Dir, "seal")
		folders := map[string]fs.FileMode{"": 0o750, "open": 0o750, "private": 0o700, "open/inner": 0o710}
		for _, name := range []string{"open/a", "open/inner/deep/a", "private/a"} {
			f.Vault.Put(name, Chunks(2, name))
		}
		for name := range folders {
			f.Must(os.Chmod(filepath.Join(data, name), 0o755))
		}
		f.Mete("seal", "--from", data, "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize))
		for name, mode := range folders {
			f.Must(os.Chmod(filepath.Join(data, name), mode))
		}
		for run := range 2 { // the second reads nothing
			p.Get("--seal", seal).AwaitExit(0)
			for name, mode := range folders {
				info, err := os.Stat(filepath.Join(p.Out, name))
				if f.Must(err); info.Mode().Perm()&^mode != 0 {
					f.Errorf("after run %d, %q has mode %v", run, name, info.Mode())
				}
			}
		}
	})
}

func TestAFolderThatIsClosedAfterSealingArrivesClosedAtAPeerThatReadsNothing(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		data, seal := filepath.Join(f.Dir, DataName), filepath.Join(f.Dir, "seal")
		f.Vault.Put("private/a", Chunks(1, "a"))
		f.Must(os.Chmod(filepath.Join(data, "private"), 0o755))
		f.Mete("seal", "--from", data, "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize))
		f.Must(os.Chmod(filepath.Join(data, "private"), 0o700))
		for _, p := range f.Peers {
			p.Get("--seal", seal)
		}
		for _, p := range f.Peers {
			p.AwaitDone()
			info, err := os.Stat(filepath.Join(p.Out, "private"))
			if f.Must(err); info.Mode().Perm() != 0o700 {
				f.Errorf("%s has the folder with mode %v", p.Name, info.Mode())
			}
		}
	})
}
