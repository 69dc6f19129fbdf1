package nightly

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	. "mete/internal/fleettest"
	"mete/internal/knownbug"
)

// These tests are of ordinary faults after which a live node could be left to wait for ever.

var thinLink = []string{"--download-limit", "10kB"}

func TestAGetStaysForABorrowerThatIsAwayForAMoment(t *testing.T) {
	t.Parallel()
	flags := append(thinLink, "--release", "current", "--include", "/large")
	for name, interrupt := range map[string]func(*Peer){
		"paused": func(p *Peer) {
			p.Fleet().Net.Pause(p.Name)
			time.Sleep(15 * time.Second)
			p.Fleet().Net.Heal()
		},
		"restarted": func(p *Peer) {
			p.Stop()
			time.Sleep(15 * time.Second)
			p.Get(flags...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 2, func(f *Fleet) {
				r, follower := releaser{Fleet: f}, f.Followers(1)[0]
				r.publish("A", "A")
				follower.Get(flags...)
				f.Peers.Get("--release", "current")
				f.Peers.Await(DoneEvent)
				time.Sleep(5 * time.Second)
				interrupt(follower)
				follower.AwaitExit(0)
				r.expectPart(follower.Out, "large")
				f.Peers.AwaitExit(0)
			})
		})
	}
}

func TestGetsExitSoonAfterTheirBorrowers(t *testing.T) {
	Run(t, 6, func(f *Fleet) {
		r, followers := releaser{Fleet: f}, f.Followers(2)
		r.publish("A", "A")
		followers.Get(append(thinLink, "--release", "current", "--include", "/large")...)
		f.Peers.Get("--release", "current")
		followers.AwaitExit(0)
		left := time.Now()
		if f.Peers.AwaitExit(0); time.Since(left) > 15*time.Second {
			f.Errorf("a member has stayed for %v after its borrowers", time.Since(left))
		}
	})
}

func TestABorrowerLooksBeyondTheNodeThatItJoinedBy(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		r, nodes := releaser{f, []string{"--release", "current", "--members", "3", "--beta", "0.4", "--every", "2s"}}, f.Joiners(3)
		r.publish("A", "A")
		nodes.Agent(r.flags...)
		r.reach("A", nodes...)
		entry := nodes[0]
		follower := f.Follower("f0", "--secret", filepath.Join(f.Dir, "secret"), "--join", entry.Name+":7946")
		f.Net.Refuse(follower.Name) // so it learns of no node by being called
		follower.Agent(append(r.flags, "--include", "/large")...)
		r.reach("A", follower)
		time.Sleep(20 * time.Second)
		entry.Stop()
		r.publish("B", "B")
		r.reach("B", nodes[1:]...)
		r.reach("B", follower)
	})
}

func TestALenderRepairsARottenPieceThatABorrowerAsksFor(t *testing.T) {
	t.Parallel()
	for part, rotten := range map[string]string{"large": "large", "small": "small/7"} {
		t.Run(part, func(t *testing.T) {
			runReleases(t, 1, nil, func(r releaser) {
				r.publishWithSmallFiles("B", 20)
				r.reach("B", r.Peers...)
				file, err := os.OpenFile(filepath.Join(r.Peers[0].Out, "current", rotten), os.O_WRONLY, 0)
				r.Must(err)
				before, err := file.Stat()
				r.Must(err)
				_, err = file.WriteAt([]byte("rotten bytes"), before.Size()/2)
				r.Must(errors.Join(err, file.Close(), os.Chtimes(file.Name(), time.Time{}, before.ModTime())))
				follower := r.Followers(1)[0]
				follower.Get("--release", "current", "--include", "/"+part, "--include", "/"+part+"/**").AwaitExit(0)
				r.expectPart(follower.Out, part)
			})
		})
	}
}

func TestEveryGetStopsIfItsReleaseHasLostAnObject(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string) error{
		"removed": os.Remove, "cut short": func(path string) error { return os.Truncate(path, 3) },
		"emptied": func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) { loseObject(t, damage) })
	}
}

func loseObject(t *testing.T, damage func(path string) error) {
	Run(t, 6, func(f *Fleet) {
		const text = "the lost file"
		r := releaser{Fleet: f}
		r.publish("A", "A")
		f.WriteFile("src/small", []byte(text))
		r.publish("B", "A")
		f.Must(filepath.WalkDir(r.repository(), func(path string, _ fs.DirEntry, err error) error {
			if stored, _ := os.ReadFile(path); strings.Contains(string(stored), text) {
				return damage(path)
			}
			return err
		}))
		f.Peers.Get("--release", "B")
		f.Peers.AwaitFailure("the repository lacks")
	})
}

// awaitLastHolder starts three gets with no roster, and returns once all but the first have finished. That one holds a seat.
func awaitLastHolder(f *Fleet) (last *Peer, rest Peers, flags []string) {
	f.Vault.Put("a", Chunks(100, "a"))
	nodes, flags := f.Joiners(3), []string{"--members", "3", "--beta", "0.4"}
	last, rest = nodes[0], nodes[1:]
	last.Get(append(flags, "--download-limit", "2kB")...)
	rest.Get(flags...)
	rest.AwaitDone()
	last.Await(`"role":"member"`)
	time.Sleep(10 * time.Second)
	return last, rest, flags
}

// expectStaying lets some time pass, in which none of these gets may exit.
func expectStaying(peers Peers, d time.Duration) {
	time.Sleep(d)
	for _, p := range peers {
		if p.Fleet().Helper(); p.Exited() {
			p.Fatalf("has left")
		}
	}
}

// rerun stops each get in turn, and runs it again.
func rerun(peers Peers, flags ...string) {
	for _, p := range peers {
		p.Stop()
		p.Get(flags...)
	}
	peers.AwaitDone()
}

func TestWithNoRosterGetsStayForTheLastHolderThroughRestarts(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(f *Fleet, last *Peer, rest Peers, flags []string){
		"it is slow to start again": func(f *Fleet, last *Peer, rest Peers, flags []string) {
			f.Vault.Refuse(http.StatusServiceUnavailable)
			last.Stop()
			last.Get(flags...)
			expectStaying(rest, 45*time.Second)
			f.Vault.Intercept(nil)
			last.AwaitDone()
			rest.AwaitExit(0)
		},
		"it is paused while they restart": func(f *Fleet, last *Peer, rest Peers, flags []string) {
			f.Net.Pause(last.Name)
			rerun(rest, flags...)
			expectStaying(rest, 45*time.Second)
			f.Net.Heal()
			last.AwaitDone()
			rest.AwaitExit(0)
		},
		"it is paused across a release": func(f *Fleet, last *Peer, rest Peers, flags []string) {
			f.Net.Pause(last.Name)
			f.Vault.Put("a", Chunks(20, "tuesday"))
			rerun(rest, flags...)
			expectStaying(rest, 45*time.Second)
			f.Net.Heal()
			rerun(Peers{last}, flags...)
			rest.AwaitExit(0)
		},
		"it vanishes before a release": func(f *Fleet, last *Peer, rest Peers, flags []string) {
			f.Net.Pause(last.Name)
			f.Vault.Put("a", Chunks(20, "tuesday"))
			rerun(rest, flags...)
			expectStaying(rest, 9*time.Minute)
			var broken error
			if Until(rest[0].Exited) {
				broken = errors.New("after ten minutes the others leave without it")
			}
			knownbug.Expect(f, "release-forgets-holder", broken)
			rest.AwaitExit(0)
			rerun(rest, flags...)
			rest.AwaitExit(0)
		},
		"it vanishes, and one run has --linger": func(f *Fleet, last *Peer, rest Peers, flags []string) {
			f.Net.Pause(last.Name)
			rerun(rest, append(flags, "--linger", "0")...)
			rest.AwaitExit(0)
			rerun(rest, flags...)
			rest.AwaitExit(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 0, func(f *Fleet) {
				last, rest, flags := awaitLastHolder(f)
				play(f, last, rest, flags)
			})
		})
	}
}
