package nightly

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/disk"
	. "mete/internal/fleettest"
	"mete/internal/testsize"
)

// overwrite changes the first bytes of a file in place, and leaves its mode as it was.
func overwrite(path, text string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	} else if err := os.Chmod(path, info.Mode()|0o200); err != nil {
		return err
	}
	defer os.Chmod(path, info.Mode())
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.WriteString(text)
	return err
}

// showsWhole reports whether current has the bytes of the release that was published with this text.
func (k keeper) showsWhole(text string) bool {
	large, _ := os.ReadFile(filepath.Join(k.link(), "large"))
	return k.shown() == text && bytes.Equal(large, Chunks(releaseChunks, text))
}

func (r releaser) restart(p *Peer, meanwhile func()) {
	p.Stop()
	meanwhile()
	p.Agent(r.flags...)
}

// saysReady reports whether the only agent has a verified copy in place, as its readiness probe would.
func (r releaser) saysReady() bool {
	view, _ := r.Status()
	return view.Succeeded != 0
}

func TestTheVersionInUseIsRepairedAndStaysHeldWhicheverJobRuns(t *testing.T) {
	t.Parallel()
	states := map[string]func(r *releaser, k keeper){
		"idle": func(*releaser, keeper) {},
		"in a roll-out": func(r *releaser, k keeper) {
			r.publish("B", "B", "--no-switch")
			r.point("B", "--to", "nobody")
			r.expectKept(k.Peer, "A", "B")
		},
		"after a rejection": func(r *releaser, k keeper) {
			r.flags = append(r.flags, "--prepare", `! grep -q B "$1/db"`)
			r.restart(k.Peer, func() { r.publish("B", "B") })
			k.Await(`"event":"rejected"`)
		},
		"pinned": func(r *releaser, k keeper) {
			r.publish("B", "B")
			r.reach("B", k.Peer)
			k.turnTo("A")
			k.Await(turnedEvent)
		},
		"out of hours": func(r *releaser, k keeper) {
			r.flags = append(r.flags, "--hours", closedHours())
			r.restart(k.Peer, func() { r.publish("B", "B") })
			k.Await("waits for --hours")
		},
	}
	const removed = "removed"
	damages := map[string]func(version string) error{
		"a file deleted": func(v string) error { return os.Remove(v + "/large") },
		"rot":            func(v string) error { return overwrite(v+"/large", "rot") },
		"emptied":        func(v string) error { os.Remove(v + "/db"); return os.Remove(v + "/large") },
		removed:          os.RemoveAll,
	}
	for state, enter := range states {
		for damage, spoil := range damages {
			for _, restarts := range []bool{false, true} {
				t.Run(fmt.Sprint(state, ",", damage, ",restarts=", restarts), func(t *testing.T) {
					testsize.Sample(t, 3)
					flags := []string{"--keep", "1"}
					if damage == "rot" && !restarts { // nothing else would show it
						flags = append(flags, "--scrub", "20s")
					}
					runReleases(t, 1, flags, func(r releaser) {
						k := r.keeper(r.Peers[0])
						defer k.hold()()
						version, err := filepath.EvalSymlinks(k.link())
						r.Must(err)
						if enter(&r, k); restarts {
							r.restart(k.Peer, func() { r.Must(spoil(version)) })
						} else {
							r.Must(spoil(version))
						}
						if !Until(func() bool { time.Sleep(time.Second); return k.showsWhole("A") }) {
							k.Process.Await("the repair")
						} else if !Until(func() bool { time.Sleep(time.Second); return r.saysReady() }) {
							k.Process.Await("that it is ready")
						} else if state == "idle" || state == "in a roll-out" {
							r.awaitFleet()
						} else if r.stayOn("A", k.Peer); state == "out of hours" {
							return
						}
						r.publish("C", "C")
						r.reach("C", k.Peer)
						if text, _ := os.ReadFile(version + "/db"); string(text) != "A" && damage != removed {
							r.Error("the held version has been pruned")
						}
					})
				})
			}
		}
	}
}

func TestANodeIsNotReadyWhileItsVersionCannotBeRepaired(t *testing.T) {
	runReleases(t, 1, nil, func(r releaser) {
		k := r.keeper(r.Peers[0])
		r.publish("B", "B")
		r.reach("B", k.Peer)
		r.restart(k.Peer, func() {
			k.turnTo("A")
			r.Must(overwrite(k.link()+"/large", "rot"))
			r.Vault.HoldAfter(0)
		})
		if time.Sleep(time.Minute); r.saysReady() {
			r.Error("it is ready")
		}
	})
}

func TestANodeThatLacksAFileIsNotCurrent(t *testing.T) {
	runReleases(t, 1, []string{"--every", "1m"}, func(r releaser) {
		k := r.keeper(r.Peers[0])
		r.Must(os.Remove(k.link() + "/large"))
		if r.awaitFleet(); !k.showsWhole("A") {
			r.Error("status --wait has succeeded before the repair")
		}
	})
}

func TestARepairThatCannotBeMadeHoldsUpNoOtherRelease(t *testing.T) {
	runReleases(t, 1, nil, func(r releaser) {
		k := r.keeper(r.Peers[0])
		r.flags = append(r.flags, "--prepare", `! grep -q B "$1/db"`)
		r.restart(k.Peer, func() { r.publish("B", "B") })
		k.Await(`"event":"rejected"`)
		r.Must(EachFile(r.repository(), func(name string, data []byte) {
			if bytes.Contains(data, Chunks(releaseChunks, "A")) {
				r.Must(os.Remove(r.repository() + name))
			}
		}))
		jobs := k.Count("msg=syncing")
		r.Must(os.Remove(k.link() + "/large"))
		if k.AwaitCount("msg=syncing", jobs+2); k.showsWhole("A") { // the repair, and then B again
			r.Fatal("the vault has served the release")
		}
		r.publish("C", "C")
		r.reach("C", k.Peer)
	})
}

func TestEveryFileOfALargeTreeIsLookedAt(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		for n := range 200 {
			f.Vault.Put(fmt.Sprintf("%03d", n), []byte("text"))
		}
		p.Agent("--settle", "0s").Await(switchedEvent)
		f.Must(os.Truncate(filepath.Join(p.Out, "current", "001"), 1)) // which is not in the sample
		p.AwaitCount(switchedEvent, 2)
		p.AwaitCurrent()
	})
}

func TestARestartInARolloutAppliesANewSelectionToTheVersionInUse(t *testing.T) {
	runReleases(t, 1, []string{"--include", "db"}, func(r releaser) {
		k := r.keeper(r.Peers[0])
		r.publish("B", "B", "--no-switch")
		r.point("B", "--to", "nobody")
		r.awaitFleet()
		r.flags = append(r.flags, "--include", "large")
		r.restart(k.Peer, func() {})
		if r.awaitFleet(); !k.showsWhole("A") {
			r.Error("it is current, and lacks a selected file")
		}
	})
}

func TestACanaryThatMissedARollbackAndRejectsTheRolloutShowsTheCurrentRelease(t *testing.T) {
	runReleases(t, 1, []string{"--prepare", `! grep -q C "$1/db"`}, func(r releaser) {
		p := r.Peers[0]
		r.publish("B", "B")
		r.reach("B", p)
		r.restart(p, func() {
			r.point("A")
			r.publish("C", "C", "--no-switch")
			r.point("C", "--to", "*")
		})
		p.Await(`"event":"rejected"`)
		r.stayOn("A", p)
	})
}

func TestNoNameLeadsToAVersionThatIsFetchedAgainUntilItHasPassed(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(string) error{"removed": os.RemoveAll, "emptied": func(v string) error { os.Remove(v + "/db"); return os.Remove(v + "/large") }} {
		t.Run(name, func(t *testing.T) {
			runReleases(t, 1, nil, func(r releaser) {
				k := r.keeper(r.Peers[0])
				version, err := filepath.EvalSymlinks(k.link())
				r.Must(err)
				r.flags = append(r.flags, "--prepare", "false")
				r.restart(k.Peer, func() { r.Must(lose(version)) })
				k.Await(`"event":"rejected"`)
				time.Sleep(time.Minute)
				if _, err := os.Stat(filepath.Join(k.Out, "releases", "A.json")); err == nil || k.shown() != "" || r.saysReady() {
					r.Errorf("it offers the rejected version:\n%s", k.Process.Output())
				}
			})
		})
	}
}

func TestACommandThatIsAddedWhileAReleaseWaitsIsRunOnACopyOfItsOwn(t *testing.T) {
	runReleases(t, 1, []string{"--hard-links"}, func(r releaser) {
		k := r.keeper(r.Peers[0])
		r.Mete("publish", filepath.Join(r.Dir, "src"), r.repository(), "--as", "B", "--chunk-size", fmt.Sprint(ChunkSize), "--no-switch")
		r.point("B", "--to", "nobody")
		r.expectKept(k.Peer, "A", "B")
		r.flags = append(r.flags, "--prepare", `chmod u+w "$1/db" && printf X > "$1/db"`)
		r.restart(k.Peer, func() { r.point("B") })
		k.Await(`"event":"rejected"`)
		if k.shown() != "A" || !isOn(k.Peer, "A") {
			r.Errorf("it shows %q", k.shown())
		}
	})
}

func TestReleasesOfOneContentShareNoInodeWithoutHardLinks(t *testing.T) {
	runReleases(t, 1, []string{"--hard-links=false"}, func(r releaser) {
		k := r.keeper(r.Peers[0])
		r.Mete("publish", filepath.Join(r.Dir, "src"), r.repository(), "--as", "B", "--chunk-size", fmt.Sprint(ChunkSize))
		r.reach("B", k.Peer)
		r.Must(overwrite(k.link()+"/db", "X"))
		if text, _ := os.ReadFile(filepath.Join(k.Out, "releases", "A", "db")); string(text) != "A" {
			r.Error("the write has reached the older release")
		}
	})
}

func TestAFileThatIsOpenedInTheVersionInUseStaysClosedInTheOthers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		name  string
		added os.FileMode
	}{"writable": {"same", 0o200}, "readable": {"same", 0o044}, "renamed": {"renamed", 0o200}} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				k, data := keeper{Fleet: f, Peer: f.Peers[0]}, Chunks(3000, "same")
				release := func(text, name string) {
					f.Vault.Put("db", []byte(text))
					sums := f.WriteFile("sums", fmt.Appendf(nil, "%x  %s\n%x  db\n", sha256.Sum256(data), name, sha256.Sum256([]byte(text))))
					k.Agent("--hard-links", "--settle", "0s", "--keep", "2", "--checksums", sums).Await(switchedEvent)
				}
				f.Vault.Put("same", data)
				release("A", "same")
				f.Must(os.Chmod(k.link()+"/same", 0o600))
				k.Stop()
				f.Must(os.Rename(filepath.Join(f.Dir, DataName, "same"), filepath.Join(f.Dir, DataName, c.name)))
				release("B", c.name)
				folders, _ := k.kept()
				before, err := os.Stat(folders[0] + "/same")
				f.Must(err)
				opened := k.modeOf(c.name) | c.added
				f.Must(os.Chmod(filepath.Join(k.link(), c.name), opened))
				time.Sleep(2 * time.Minute)
				if after, err := os.Stat(folders[0] + "/same"); err != nil || after.Mode() != before.Mode() || k.modeOf(c.name) != opened {
					f.Fatalf("the older file had mode %v and has %v, and that in use has %v", before.Mode(), after.Mode(), k.modeOf(c.name))
				}
				f.Must(overwrite(filepath.Join(k.link(), c.name), "edit"))
				if old, _ := os.ReadFile(folders[0] + "/same"); !slices.Equal(old, data) {
					f.Error("a write has reached the older version")
				}
			})
		})
	}
}

func TestAHoldOnASingleFileOutlastsARepairAndARestart(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		k := keeper{f, f.Peers[0], []string{"--every", "1s", "--settle", "0s", "--keep", "1", "--scrub", "5s"}}
		first := Chunks(30, "A")
		f.Vault.Put("", first)
		k.Agent(k.flags...).Await(switchedEvent)
		release := k.hold()
		held, err := filepath.EvalSymlinks(k.link())
		f.Must(err)
		f.Must(overwrite(held, "rot"))
		k.AwaitCount(switchedEvent, 2)
		k.again(func() { f.Vault.Put("", Chunks(30, "B")) })
		time.Sleep(2 * time.Minute)
		if data, err := os.ReadFile(held); !bytes.Equal(data, first) {
			f.Fatalf("the held version is gone, or is not repaired (%v)", err)
		}
		if release(); !Until(func() bool { _, err := os.Stat(held); return err != nil }) {
			f.Error("it is kept after the hold")
		}
	})
}

func TestAHeldVersionKeepsItsTimes(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		sums := f.WriteFile("sums", fmt.Appendf(nil, "%x  db\n", sha256.Sum256([]byte("A"))))
		k := keeper{f, f.Peers[0], []string{"--settle", "0s", "--ignore-etags", "--checksums", sums}}
		f.Vault.Put("db", []byte("A"))
		k.Agent(k.flags...).Await(switchedEvent)
		version, err := filepath.EvalSymlinks(k.link())
		f.Must(err)
		later := time.Unix(2e9, 0)
		retimed := func(path string) bool {
			info, err := os.Stat(path + "/db")
			return err == nil && info.ModTime().Equal(later)
		}
		release := k.hold()
		if k.again(func() { f.Must(os.Chtimes(filepath.Join(f.Dir, DataName, "db"), later, later)) }); retimed(version) {
			f.Error("the held file has a new time")
		}
		release()
		if k.again(func() {}); !retimed(k.link()) {
			f.Error("the file has its old time after the hold")
		}
	})
}

func TestAReleaseReplacesNoFileOfTheUsers(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"B", "B.json"} {
		t.Run(name, func(t *testing.T) {
			runReleases(t, 1, nil, func(r releaser) {
				const mine = `{"name":"B"}`
				p, path := r.Peers[0], r.WriteFile("out/p0/releases/"+name, []byte(mine))
				r.publish("B", "B")
				p.Await("won't replace")
				if text, _ := os.ReadFile(path); string(text) != mine {
					r.Errorf("it holds %q", text)
				}
				r.restart(p, func() { r.Must(os.Remove(path)) })
				r.reach("B", p)
			})
		})
	}
}

func TestPrepareGetsPathsThatFindFollows(t *testing.T) {
	runReleases(t, 1, []string{"--prepare", `for v in "$1" $METE_PREVIOUS; do find "$v" -name db | grep -q . || exit; done`}, func(r releaser) {
		r.publish("B", "B")
		r.reach("B", r.Peers...)
	})
}

func TestNoRemovalPassesForAPin(t *testing.T) {
	t.Parallel()
	for _, removed := range []string{"versions", "releases", "releases/B", "releases/B.json"} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(removed, ",restarts=", restarts), func(t *testing.T) {
				runReleases(t, 1, nil, func(r releaser) {
					k := r.keeper(r.Peers[0])
					r.publish("B", "B")
					r.awaitFleet()
					if remove := func() { r.Must(os.RemoveAll(filepath.Join(k.Out, removed))) }; restarts {
						r.restart(k.Peer, remove)
					} else {
						remove()
					}
					time.Sleep(time.Minute)
					r.awaitFleet()
					if _, err := os.Stat(filepath.Join(k.Out, "releases", "B.json")); err != nil || !k.showsWhole("B") || k.Count(`"event":"pinned"`) > 0 {
						r.Errorf("%v:\n%s", err, k.Process.Output())
					}
				})
			})
		}
	}
}

func TestAPinOutlastsTheLossOfItsVersionUnderPrepare(t *testing.T) {
	runReleases(t, 1, []string{"--prepare", `touch "$1/index"`}, func(r releaser) {
		k := r.keeper(r.Peers[0])
		r.publish("B", "B")
		r.awaitFleet()
		r.restart(k.Peer, func() {
			k.turnTo("A")
			folders, _ := k.kept()
			r.Must(os.RemoveAll(folders[0]))
		})
		r.reach("A", k.Peer)
		r.stayOn("A", k.Peer)
		if _, err := os.Stat(k.link() + "/index"); err != nil || !k.showsWhole("A") {
			r.Errorf("%v:\n%s", err, k.Process.Output())
		}
	})
}

func TestABackupThatStraddlesASwitchIsNoPin(t *testing.T) {
	runReleases(t, 1, nil, func(r releaser) {
		k := r.keeper(r.Peers[0])
		if info, _ := disk.OS.Stat(k.link()); info.Born == 0 {
			r.Skip("the disk does not say when a file was made")
		}
		tar := func(args ...string) {
			r.Must(exec.Command("tar", append([]string{"-C", k.Out}, args...)...).Run())
		}
		backup := filepath.Join(r.Dir, "backup.tar")
		tar("-cf", backup, "current")
		r.publish("B", "B")
		r.awaitFleet()
		r.restart(k.Peer, func() {
			tar("-rf", backup, "releases", "versions", ".versions.mete")
			r.Must(os.Rename(k.Out, k.Out+".lost"))
			r.Must(os.Mkdir(k.Out, 0o755))
			k.awaitDiskTick()
			tar("-xpf", backup)
		})
		r.reach("B", k.Peer)
	})
}

func TestARollbackRunsNoHookOverItsOwnFiles(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		flags []string
		held  bool
	}{"with no hold": {}, "with local files and a hold": {[]string{"--local", "*.idx"}, true}} {
		t.Run(name, func(t *testing.T) {
			runReleases(t, 1, append(c.flags, "--hook", `mkdir "$1/made"`), func(r releaser) {
				k := r.keeper(r.Peers[0])
				if k.Await("the hook succeeded"); c.held {
					defer k.hold()()
				}
				r.publish("B", "B")
				k.AwaitCount("the hook succeeded", 2)
				r.Vault.TakeBill()
				r.point("A")
				k.AwaitCount("the hook succeeded", 3)
				r.expectNoData()
				r.restart(k.Peer, func() {})
				if r.awaitFleet(); !k.showsWhole("A") || k.Count("the hook") > 0 {
					r.Errorf("after a restart:\n%s", k.Process.Output())
				}
			})
		})
	}
}

func TestAFolderThatIsRestoredDuringARolloutIsBroughtUpToDate(t *testing.T) {
	runReleases(t, 1, nil, func(r releaser) {
		k := r.keeper(r.Peers[0])
		r.awaitFleet()
		record, err := os.ReadFile(k.recordNote())
		r.Must(err)
		r.publish("B", "B")
		r.awaitFleet()
		r.publish("C", "C", "--no-switch")
		r.point("C", "--to", "nobody")
		r.awaitFleet()
		time.Sleep(10 * time.Second)
		k.turnTo("A")
		r.Must(os.WriteFile(k.recordNote(), record, 0o600))
		r.reach("B", k.Peer)
	})
}

func TestAnAgentsFolderMayBeReachedThroughALink(t *testing.T) {
	Run(t, 0, func(all *Fleet) {
		f := &waitFleet{Fleet: all, nodes: all.Joiners(1), flags: []string{"--faults", "crash", "--members", "1", "--settle", "0s"}}
		p := f.last()
		f.operator, p.Out = p.Proof(), filepath.Join(f.Dir, "link", "out")
		f.Must(os.Symlink(t.TempDir(), filepath.Dir(p.Out)))
		f.Vault.Put("a", Chunks(10, "monday"))
		p.Agent(f.flags...)
		p.AwaitCurrent()
		time.Sleep(time.Minute)
		if f.succeeds(f.wait("1m"), f.nodes); strings.Contains(p.Output(), "damaged") {
			p.Fatalf("takes its copy for damaged")
		}
	})
}
