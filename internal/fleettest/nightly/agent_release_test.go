package nightly

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/fleet"
	. "mete/internal/fleettest"
	"mete/internal/repo"
	"mete/internal/status"
)

// These tests are of agents that follow a repository, which is the vault's data.

const releaseChunks = 300

// A releaser publishes releases whose file "db" holds their text, beside a large file of their own.
type releaser struct {
	*Fleet
	flags []string
}

func runReleases(t *testing.T, peers int, flags []string, test func(releaser)) {
	Run(t, peers, func(f *Fleet) {
		r := releaser{f, append([]string{"--release", "current", "--every", "2s"}, flags...)}
		r.publish("A", "A")
		f.Peers.Agent(r.flags...)
		r.reach("A", f.Peers...)
		test(r)
	})
}

func (r releaser) repository() string { return filepath.Join(r.Dir, DataName) }

func (r releaser) publish(name, text string, flags ...string) {
	r.WriteFile("src/db", []byte(text))
	r.WriteFile("src/large", Chunks(releaseChunks, text))
	r.Mete(append([]string{"publish", filepath.Join(r.Dir, "src"), r.repository(), "--as", name, "--chunk-size", fmt.Sprint(ChunkSize)}, flags...)...)
}

func (r releaser) point(args ...string) {
	r.Mete(append([]string{"release", r.repository()}, args...)...)
}

func (r releaser) keeper(p *Peer) keeper { return keeper{r.Fleet, p, r.flags} }

func (r releaser) pointer() []byte {
	text, err := os.ReadFile(filepath.Join(r.repository(), repo.PointerName))
	r.Must(err)
	return text
}

// cachePointer has the vault serve whatever is stored in cached in place of the pointer.
func (r releaser) cachePointer() (cached *atomic.Pointer[[]byte]) {
	cached = new(atomic.Pointer[[]byte])
	r.Vault.Intercept(func(w http.ResponseWriter, req *http.Request, vault http.Handler) {
		if old := cached.Load(); old != nil && strings.HasSuffix(req.URL.Path, repo.PointerName) {
			w.Write(*old)
		} else {
			vault.ServeHTTP(w, req)
		}
	})
	return cached
}

func isOn(p *Peer, name string) bool {
	current, err1 := os.Stat(filepath.Join(p.Out, "current"))
	named, err2 := os.Stat(filepath.Join(p.Out, "releases", name))
	return err1 == nil && err2 == nil && os.SameFile(current, named)
}

func (r releaser) reach(name string, peers ...*Peer) {
	r.Helper()
	for _, p := range peers {
		if !Until(func() bool { return isOn(p, name) }) {
			p.Fatalf("is not on %s", name)
		}
	}
}

func (r releaser) stayOn(name string, peers ...*Peer) {
	r.Helper()
	time.Sleep(20 * time.Second)
	for _, p := range peers {
		if !isOn(p, name) {
			p.Fatalf("has left %s", name)
		}
	}
}

// awaitFleet runs 'mete status --wait', which must succeed.
func (r releaser) awaitFleet(flags ...string) {
	r.Helper()
	r.Mete(append([]string{"status", "--fleet", fleet.RosterPath(r.Dir), "--key", r.Peers[0].Key(), "--wait", "2m"}, flags...)...)
}

// expectNoData fails if the vault has served more than seals and pointers since the last bill.
func (r releaser) expectNoData() {
	r.Helper()
	for name, chunks := range r.Vault.TakeBill().ByFile {
		if info, err := os.Stat(filepath.Join(r.repository(), name)); err == nil && info.Size() >= releaseChunks*ChunkSize {
			r.Errorf("the vault has served %d chunks of %s", chunks, name)
		}
	}
}

func (r releaser) expectKept(p *Peer, want ...string) {
	r.Helper()
	var names []string
	if !Until(func() bool {
		entries, _ := os.ReadDir(filepath.Join(p.Out, "releases"))
		names = nil
		for _, e := range entries {
			if name, ready := strings.CutSuffix(e.Name(), ".json"); ready {
				names = append(names, name)
			}
		}
		folders, _ := r.keeper(p).kept()
		return slices.Equal(names, want) && len(entries) == 2*len(want) && len(folders) == len(want)
	}) {
		p.Fatalf("keeps %v, and should keep only %v", names, want)
	}
}

func (r releaser) expectHistory(p *Peer, want string) {
	r.Helper()
	got := ""
	for _, line := range r.keeper(p).history() {
		got += line.Release
	}
	if got != want {
		r.Errorf("the history of %s is %s, and should be %s", p.Name, got, want)
	}
}

func TestARollbackReturnsToTheKeptFolderAndReadsNoData(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(releaser){
		"with the same roster": func(releaser) {},
		"with a new roster": func(r releaser) {
			r.Edit("rekey", "p2")
			time.Sleep(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runReleases(t, 3, []string{"--local", "*.idx"}, func(r releaser) {
				index := filepath.Join(r.Peers[0].Out, "current", "db.idx")
				r.Must(os.WriteFile(index, []byte("of A"), 0o644))
				r.publish("B", "B")
				r.reach("B", r.Peers...)
				r.Must(os.WriteFile(index, []byte("of B"), 0o644))
				meanwhile(r)
				r.Vault.TakeBill()
				r.point("A")
				r.awaitFleet()
				if text, _ := os.ReadFile(index); string(text) != "of A" || r.keeper(r.Peers[0]).shown() != "A" {
					r.Errorf("the index is %q", text)
				}
				r.expectNoData()
				r.expectKept(r.Peers[0], "A", "B")
				r.expectHistory(r.Peers[0], "ABA")
			})
		})
	}
}

func TestARollbackRepairsAKeptReleaseBeforeItIsShown(t *testing.T) {
	runReleases(t, 1, nil, func(r releaser) {
		p := r.Peers[0]
		r.publish("B", "B")
		r.reach("B", p)
		r.Must(os.WriteFile(filepath.Join(p.Out, "releases", "A", "db"), []byte("X"), 0o644))
		r.point("A")
		if r.reach("A", p); r.keeper(p).shown() != "A" {
			p.Fatalf("shows a damaged release")
		}
	})
}

func TestEachNameCountsAsARelease(t *testing.T) {
	runReleases(t, 1, []string{"--keep", "2"}, func(r releaser) {
		r.Vault.TakeBill()
		for _, name := range []string{"B", "C"} {
			r.publish(name, "A")
			r.reach(name, r.Peers...)
		}
		r.expectNoData()
		r.expectKept(r.Peers[0], "B", "C")
		r.expectHistory(r.Peers[0], "ABC")
	})
}

func TestARolloutSwitchesOnlyItsNodesAndPrunesNeitherRelease(t *testing.T) {
	runReleases(t, 3, []string{"--keep", "1"}, func(r releaser) {
		late, canary, rest := r.Followers(1)[0], r.Peers[0], r.Peers[1:]
		r.publish("B", "B", "--no-switch")
		r.point("B", "--to", "p0")
		r.awaitFleet()
		r.stayOn("B", canary)
		r.Vault.TakeBill()
		for _, p := range r.Peers {
			r.expectKept(p, "A", "B")
			p.Stop()
			p.Agent(r.flags...)
		}
		late.Agent(r.flags...)
		r.expectKept(late, "A", "B")
		r.stayOn("A", rest[0], rest[1], late)

		r.point("A") // calls it off
		r.reach("A", canary)
		r.expectKept(canary, "A")
		r.publish("C", "A", "--no-switch")
		r.point("C", "--to", "p0")
		r.reach("C", canary)
		r.point("C")
		r.reach("C", canary, rest[0], rest[1], late)
		r.expectNoData()
		r.expectKept(rest[0], "C")
		r.expectHistory(canary, "ABAC")
		r.expectHistory(late, "AC")
	})
}

func TestAFleetThatStartsDuringARolloutGetsBothReleases(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		r := releaser{f, []string{"--release", "current", "--beta", "0"}}
		r.publish("A", "A")
		r.publish("B", "B", "--no-switch")
		r.point("B", "--to", "p1")
		f.Peers.Agent(r.flags...)
		r.awaitFleet()
		if !isOn(f.Peers[0], "A") || !isOn(f.Peers[1], "B") {
			f.Error("status --wait has succeeded too soon")
		}
		r.expectKept(f.Peers[2], "A", "B")
	})
}

func TestAnyMoveOfThePointerEndsAPin(t *testing.T) {
	t.Parallel()
	for name, move := range map[string][]string{"to the same release": {"B"}, "a roll-out to other nodes": {"C", "--to", "nobody"}} {
		t.Run(name, func(t *testing.T) {
			runReleases(t, 1, nil, func(r releaser) {
				p := r.Peers[0]
				k := r.keeper(p)
				r.publish("B", "B")
				r.reach("B", p)
				r.publish("C", "C", "--no-switch")
				k.again(func() {
					r.Must(os.Remove(k.link()))
					r.Must(os.Symlink("releases/A", k.link()))
				})
				r.stayOn("A", p)
				r.publish("B", "B", "--rehash", "--no-switch") // a repair is no move
				r.stayOn("A", p)
				if view, _ := r.Status(); view.States[status.Pinned] != 1 {
					r.Errorf("status shows %v", view.States)
				}
				r.point(move...)
				r.reach("B", p)
				r.awaitFleet()
				r.expectHistory(p, "ABAB")
			})
		})
	}
}

func TestAnOlderPointerIsFollowedOnlyOnceItIsAllowed(t *testing.T) {
	runReleases(t, 1, nil, func(r releaser) {
		p := r.Peers[0]
		cached, old := r.cachePointer(), r.pointer()
		r.publish("B", "B")
		r.reach("B", p)
		cached.Store(&old)
		p.Await("--allow old-pointer")
		p.Stop()
		p.Agent(r.flags...).Await(switchedEvent)
		r.stayOn("B", p)

		p.Stop()
		p.Agent(append(r.flags, "--allow", "old-pointer")...)
		r.reach("A", p)
		cached.Store(nil)
		r.reach("B", p)
		cached.Store(&old)
		r.stayOn("B", p)
	})
}

func TestANameThatIsKeptWithOtherContentChangesNothing(t *testing.T) {
	runReleases(t, 1, nil, func(r releaser) {
		p := r.Peers[0]
		r.Must(os.RemoveAll(r.repository()))
		r.publish("A", "other")
		if p.Await(`"event":"failed".*keeps a release named A`); r.keeper(p).shown() != "A" {
			p.Fatalf("has changed its release")
		}
		r.publish("B", "B")
		r.reach("B", p)
		r.awaitFleet()
	})
}

func TestPeersServeTheReleasesThatTheyKeep(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(releaser){
		"as they run": func(releaser) {},
		"after a restart": func(r releaser) {
			for _, p := range r.Peers {
				r.keeper(p).again(func() {})
			}
		},
		"under a new roster": func(r releaser) { r.Edit("rekey", "p2") },
	} {
		t.Run(name, func(t *testing.T) {
			runReleases(t, 3, []string{"--keep", "2"}, func(r releaser) {
				followers := r.Followers(2)
				r.publish("B", "B")
				r.reach("B", r.Peers...)
				meanwhile(r)
				time.Sleep(10 * time.Second)
				r.Vault.TakeBill()
				followers[0].Get("--release", "A").AwaitExit(0)
				followers[1].Agent("--release", "A")
				r.reach("A", followers[1])
				if text, _ := os.ReadFile(filepath.Join(followers[0].Out, "db")); string(text) != "A" {
					r.Errorf("it has got %q", text)
				}
				r.expectNoData()
				r.publish("C", "C")
				r.expectKept(r.Peers[0], "B", "C")
				r.stayOn("A", followers[1])
			})
		})
	}
}

func TestLocalFilesAreCarriedAsCopiesAndGoWithTheirVersion(t *testing.T) {
	runKeeper(t, []string{"--keep", "2", "--hard-links", "--local", "*.idx", "--local", "cache/**"}, func(k keeper) {
		data := filepath.Join(k.Dir, DataName)
		k.again(func() {
			k.Vault.Put("shipped.idx", []byte("shipped"))
			k.Vault.Put("dropped/f", nil)
		})
		for name, text := range map[string]string{"db.idx": "1", "cache/deep/f": "2", "comes.idx": "mine", "dropped/f.idx": "", "clash/f.idx": ""} {
			k.WriteFile(filepath.Join("out/p0/current", name), []byte(text))
		}
		k.Must(os.Symlink("db.idx", k.link()+"/link.idx"))
		k.Must(os.Chmod(k.link()+"/db.idx", 0o600))
		k.Must(os.Chmod(k.link()+"/cache", 0o500))
		before, err := os.Stat(k.link() + "/db.idx")
		k.Must(err)
		k.again(func() {
			k.Must(os.Remove(data + "/shipped.idx"))
			k.Must(os.RemoveAll(data + "/dropped"))
			k.Vault.Put("comes.idx", []byte("theirs"))
			k.Vault.Put("clash", []byte("a file"))
		})
		k.release("B")
		for name, want := range map[string]string{"link.idx": "1", "cache/deep/f": "2", "comes.idx": "theirs", "clash": "a file", "shipped.idx": "", "dropped": ""} {
			if text, err := os.ReadFile(filepath.Join(k.link(), name)); string(text) != want || want == "" && !os.IsNotExist(err) {
				k.Errorf("%s holds %q (%v)", name, text, err)
			}
		}
		after, err := os.Stat(k.link() + "/db.idx")
		if k.Must(err); os.SameFile(before, after) || after.Mode() != 0o600 || !after.ModTime().Equal(before.ModTime()) || k.modeOf("cache") != 0o500 {
			k.Errorf("the index has mode %v and time %v, and its folder %v", after.Mode(), after.ModTime(), k.modeOf("cache"))
		}
		aside := k.Events(event.SetAside)
		if len(aside) != 1 || !slices.Equal(aside[0].Names, []string{"clash", "comes.idx", "dropped/f.idx"}) {
			k.Fleet.Fatalf("it has set aside %v, and not just what it could not carry", aside)
		}
		k.Must(os.RemoveAll(aside[0].Path))
		folders, _ := k.kept()
		if len(folders) != 2 {
			k.Errorf("it keeps %v", folders)
		}
		for _, folder := range folders { // so that the test's folder can be removed
			k.Must(os.Chmod(folder+"/cache", 0o700))
		}
	})
}

func TestAFleetWithNoRosterServesAKeptRelease(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		r, nodes := releaser{Fleet: f}, f.Joiners(4)
		r.publish("A", "A")
		nodes[:3].Agent("--release", "current", "--members", "3")
		r.reach("A", nodes[:3]...)
		r.publish("B", "B")
		r.reach("B", nodes[:3]...)
		time.Sleep(time.Minute)
		r.Vault.TakeBill()
		nodes[3].Get("--release", "A", "--members", "3").AwaitExit(0)
		r.expectNoData()
	})
}

func TestANodeThatLagsDoesNotHideARequestForAKeptRelease(t *testing.T) {
	runReleases(t, 1, nil, func(r releaser) {
		followers := r.Followers(2)
		cached, old := r.cachePointer(), r.pointer()
		r.publish("B", "B")
		r.reach("B", r.Peers[0])
		cached.Store(&old)
		followers[0].Agent(r.flags...)
		r.Peers[0].Await(`"event":"mismatch"`)
		r.stayOn("B", r.Peers[0])
		followers[0].Stop()
		cached.Store(nil)
		followers[1].Get("--release", "A").AwaitExit(0)
	})
}

func TestLocalFilesThatChangeDuringARolloutAreCarriedAtTheSwitch(t *testing.T) {
	runReleases(t, 1, []string{"--keep", "1", "--local", "*.idx"}, func(r releaser) {
		p := r.Peers[0]
		write := func(name, text string) {
			r.keeper(p).awaitDiskTick()
			r.WriteFile("out/p0/releases/"+name, []byte(text))
		}
		write("A/changed.idx", "old")
		write("A/rebuilt.idx", "old")
		write("A/deleted.idx", "old")
		r.WriteFile("scratch/in.idx", []byte("old"))
		r.publish("B", "B", "--no-switch")
		r.point("B", "--to", "nobody")
		r.expectKept(p, "A", "B")
		write("B/rebuilt.idx", "for B")
		for _, name := range []string{"changed.idx", "made.idx", "rebuilt.idx"} {
			write("A/"+name, "new")
		}
		r.Must(os.Remove(filepath.Join(p.Out, "releases/A/deleted.idx")))
		r.Must(os.Rename(filepath.Join(r.Dir, "scratch"), filepath.Join(p.Out, "releases/A/moved")))
		older, err := filepath.EvalSymlinks(filepath.Join(p.Out, "releases/A"))
		r.Must(err)
		r.point("B")
		p.Await(`"event":"set_aside".*"names":\["rebuilt.idx"\]`) // whose last change B has not received
		r.Must(os.RemoveAll(older + ".set-aside-1"))
		r.expectKept(p, "B")
		for name, want := range map[string]string{"changed.idx": "new", "made.idx": "new", "rebuilt.idx": "for B", "deleted.idx": "", "moved/in.idx": "old"} {
			if text, _ := os.ReadFile(filepath.Join(p.Out, "current", name)); string(text) != want {
				r.Errorf("%s holds %q", name, text)
			}
		}
	})
}
