package fleettest

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/disk"
	"mete/internal/state"
)

// stamps describes each entry of a tree so that any change to it shows.
func stamps(top string) (all string) {
	filepath.WalkDir(top, func(path string, _ fs.DirEntry, _ error) error {
		info, err := disk.OS.Stat(path)
		all += fmt.Sprintln(path, info.ID, info.Size, info.Perm, info.Modified, info.Changed, err)
		return nil
	})
	return all
}

// Whatever an analysis has done to a finished output, its get serves a later job, and leaves the output as it is.
func TestALaterJobOnlyReadsAFinishedOutput(t *testing.T) {
	t.Parallel()
	rewrite := func(name string, data []byte) func(string) error {
		return func(out string) error { return os.WriteFile(filepath.Join(out, name), data, 0o644) }
	}
	for name, c := range map[string]struct {
		change func(out string) error
		status int
	}{
		"nothing":      {func(string) error { return nil }, 0},
		"touched":      {func(out string) error { return os.Chtimes(out+"/a", time.Time{}, time.Unix(1e9, 0)) }, 0},
		"closed":       {func(out string) error { return os.Chmod(out+"/a", 0o400) }, 0},
		"added to":     {rewrite("results", []byte("42")), 0},
		"overwritten":  {rewrite("a", Chunks(200, "other")), 1},
		"small edited": {rewrite("small/1", []byte("x")), 1},
		"appended to":  {rewrite("a", Chunks(201, "a")), 1},
		"cut short":    {rewrite("a", Chunks(100, "a")), 1},
		"file removed": {func(out string) error { return os.Remove(out + "/a") }, 1},
		"all removed":  {os.RemoveAll, 1},
	} {
		for _, later := range []string{"seal", "roster"} {
			t.Run(name+"/"+later, func(t *testing.T) {
				withFourPeers(t, func(f *Fleet, early Peers, late *Peer) {
					for n, text := range []string{"", "1", "22"} {
						f.Vault.Put(fmt.Sprint("small/", n), []byte(text))
					}
					early.Get()
					early.AwaitDone()
					f.Must(c.change(early[0].Out))
					before, last := stamps(early[0].Out), beginLaterJob(f, later, late)
					last.Get()
					last.AwaitDone()
					append(last, early[1:]...).AwaitExit(0)
					if early[0].AwaitExit(c.status); stamps(early[0].Out) != before {
						f.Errorf("the output was\n%sand is\n%s", before, stamps(early[0].Out))
					}
				})
			})
		}
	}
}

// With liars, the new roster's job believes nothing of the output, and gets every piece again.
func TestALaterJobTakesNoRoomForTheData(t *testing.T) {
	t.Parallel()
	for _, faults := range []string{"crash", "byzantine"} {
		for _, later := range []string{"seal", "roster"} {
			t.Run(faults+"/"+later, func(t *testing.T) {
				withFourPeers(t, func(f *Fleet, early Peers, late *Peer) {
					flags := append([]string{"--faults", faults}, stay...)
					early.Get(flags...)
					early.AwaitDone()
					beginLaterJob(f, later, late).Get(flags...)
					for _, p := range early {
						p.AwaitCount(DoneEvent, 2)
						filepath.WalkDir(state.Dir(p.Out), func(path string, _ fs.DirEntry, _ error) error {
							if filepath.Base(path) == "a" {
								f.Error("it has made", path)
							}
							return nil
						})
					}
				})
			})
		}
	}
}

// beginLaterJob publishes a "seal" or a "roster", and returns the members that have yet to start.
func beginLaterJob(f *Fleet, kind string, late *Peer) Peers {
	if kind == "roster" {
		return Peers{late, addMember(f)}
	}
	publishSeal(f, 4)
	return Peers{late}
}

func TestAGetThatFindsItsOutputDamagedInALaterJobFailsIfItIsStopped(t *testing.T) {
	withFourPeers(t, func(f *Fleet, early Peers, _ *Peer) {
		p := early[0]
		early.Get("--scrub", "20s")
		early.AwaitDone()
		addMember(f).Get()
		p.AwaitCount(DoneEvent, 2)
		f.Net.Pause(p.Name)
		f.Must(os.WriteFile(filepath.Join(p.Out, "a"), Chunks(200, "rot"), 0o644))
		p.Await("the scrub found rot")
		time.Sleep(time.Second)
		p.Stop()
		p.AwaitExit(1)
		p.Await("the disk lost part of the output")
	})
}

// A file in the way of the later job's folder stands for a disk with no room at all.
func TestGetsWithNoRoomForALaterJobStayForALateMember(t *testing.T) {
	withFourPeers(t, func(f *Fleet, early Peers, late *Peer) {
		early.Get()
		early.AwaitDone()
		f.Must(os.WriteFile(filepath.Dir(state.ServingPath(early[0].Out)), nil, 0o600))
		added := addMember(f)
		added.Get()
		if Until(early[0].Exited) {
			f.Fatal("it has left a member that has yet to start")
		}
		late.Get()
		append(early, added, late).AwaitExit(0)
	})
}

func TestAGetRepairsItsOutputWhileItServesALaterJob(t *testing.T) {
	withFourPeers(t, func(f *Fleet, early Peers, _ *Peer) {
		p := early[0]
		early.Get("--scrub", "20s")
		early.AwaitDone()
		addMember(f).Get()
		p.AwaitCount(DoneEvent, 2)
		f.Must(os.WriteFile(filepath.Join(p.Out, "a"), Chunks(200, "rot"), 0o644))
		p.AwaitCount(DoneEvent+`|"event":"failed"`, 3)
		if sum, _ := TreeSum(p.Out); sum != f.Vault.Sum() {
			f.Error("it only reports the damage")
		}
		p.Stop()
		p.AwaitExit(0)
	})
}
