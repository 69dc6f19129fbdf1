package nightly

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "mete/internal/fleettest"
	"mete/internal/testsize"
)

// A follower behind NAT calls out as usual, but the address that the others see refuses.
func TestWaitPassesNoFollowerWhosePortHasAlwaysRefused(t *testing.T) {
	Run(t, 2, func(all *Fleet) {
		f := &waitFleet{Fleet: all, nodes: append(all.Followers(2), all.Peers...)}
		f.operator = []string{"--fleet", filepath.Join(f.Dir, "fleet.json"), "--key", f.Peers[0].Key()}
		hidden, leaver := f.nodes[0], f.nodes[1]
		f.Vault.Put("a", Chunks(10, "monday"))
		f.Net.Refuse(hidden.Name)
		f.nodes.Agent("--settle", "8s")
		f.nodes.AwaitCurrent()
		leaver.Stop()
		f.wait("30s").AwaitExit(3)
		f.succeeds(f.wait("30s", "--tolerate", "1"), f.Peers)

		f.Net.Heal()
		f.succeeds(f.wait("30s"), f.nodes)
		time.Sleep(2 * time.Minute) // in which it introduces itself again
		hidden.Stop()
		f.succeeds(f.wait("30s"), f.Peers)
	})
}

func TestWaitPassesNoFollowerWhoseDatasetCannotStart(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		config, follower := twoDatasets(f), f.Followers(1)[0]
		f.Start("p0", []string{"agent", "--faults", "crash", "--config", config}).AwaitCount("switched", 2)
		text, err := os.ReadFile(config)
		f.Must(err)
		asFollower := strings.NewReplacer(fmt.Sprintf("key = %q", f.Peers[0].Key()), fmt.Sprintf("secret = %q", follower.Proof()[1]), "/out/", "/followed/")
		f.WriteFile("followed/y/current", nil)
		f.Start(follower.Name, []string{"agent", "--faults", "crash", "--config", f.WriteFile("follower.toml", []byte(asFollower.Replace(string(text))))}).Await("switched")
		f.Start("operator", []string{"status", "--config", config, "--dataset", "x", "--wait", "20s"}).AwaitExit(0)
		wait := f.Start("operator", []string{"status", "--config", config, "--dataset", "y", "--wait", "20s"})
		wait.AwaitExit(3)
		wait.Await("1 failed")
	})
}

func TestWaitHasEachMirrorChecked(t *testing.T) {
	t.Parallel()
	for _, faults := range []string{"crash", "byzantine"} {
		t.Run(faults, func(t *testing.T) {
			Run(t, 3, func(all *Fleet) {
				f := &waitFleet{Fleet: all, operator: []string{"--fleet", filepath.Join(all.Dir, "fleet.json"), "--key", all.Peers[0].Key()}}
				var published, mirrored atomic.Bool
				const mirror = VaultHost + ":80"
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
					day := "monday"
					if mirrored.Load() || published.Load() && r.Host != mirror {
						day = "friday"
					}
					if w.Header().Set("ETag", `"made-on-a-`+day+`"`); r.URL.Path != "/a" {
						http.NotFound(w, r)
						return
					}
					http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(Chunks(30, day)))
				})
				for n, p := range f.Peers {
					p.Start("agent", "http://"+[]string{mirror, mirror, VaultHost}[n]+"/a", "--dataset", "a", "--faults", faults, "--settle", "1s", "--every", "10000h")
				}
				f.Peers.Await("switched")
				published.Store(true)
				f.wait("30s").AwaitExit(3) // no agent has the release
				if faults == "crash" {
					f.wait("30s", "--tolerate", "1").AwaitExit(3)
				}
				mirrored.Store(true)
				f.wait("5m").AwaitExit(0)
			})
		})
	}
}

func TestWaitAsksAgentsThatAreInTroubleToCheckTheVault(t *testing.T) {
	Run(t, 2, func(all *Fleet) {
		f := &waitFleet{Fleet: all, operator: []string{"--fleet", filepath.Join(all.Dir, "fleet.json"), "--key", all.Peers[0].Key()}}
		var away atomic.Bool
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if away.Load() {
				http.Error(w, "", http.StatusForbidden)
			} else {
				vault.ServeHTTP(w, r)
			}
		})
		f.Vault.Put("a", Chunks(10, "monday"))
		f.Peers.Agent("--settle", "1s", "--every", "10000h")
		f.Peers.AwaitCurrent()
		away.Store(true)
		wait := f.wait("1m")
		wait.AwaitExit(3)
		wait.Await("2 postponed")
		away.Store(false)
		f.Vault.Put("a", Chunks(10, "tuesday"))
		f.succeeds(f.wait("1m"), f.Peers)
	})
}

func TestWaitForgetsAFollowerBehindNATOnceThatHasExited(t *testing.T) {
	Run(t, 2, func(all *Fleet) {
		f := &waitFleet{Fleet: all, nodes: all.Followers(2), operator: []string{"--fleet", filepath.Join(all.Dir, "fleet.json"), "--key", all.Peers[0].Key()}}
		f.Vault.Put("a", Chunks(10, "monday"))
		f.Net.Refuse(f.nodes.Names()...)
		f.Peers.Agent("--settle", "1s")
		f.nodes[0].Agent("--settle", "1s")
		f.nodes[1].Get("--linger", "20s").AwaitExit(0)
		wait := f.wait("30s")
		time.Sleep(10 * time.Second)
		f.nodes[0].Stop()
		f.succeeds(wait, f.Peers)
	})
}

func TestWaitCountsAFollowerThatWentWithoutAWord(t *testing.T) {
	Run(t, 1, func(all *Fleet) {
		f := &waitFleet{Fleet: all, nodes: all.Followers(1), operator: []string{"--fleet", filepath.Join(all.Dir, "fleet.json"), "--key", all.Peers[0].Key()}}
		f.Vault.Put("a", Chunks(10, "monday"))
		f.Net.Refuse(f.last().Name)
		f.Peers.Agent("--settle", "1s")
		f.nodes.Agent("--settle", "1s")
		time.Sleep(20 * time.Second) // in which it introduces itself several times
		f.Net.Partition(f.nodes.Names(), f.Peers.Names())
		f.last().Stop()
		f.Net.Heal()
		f.wait("30s").AwaitExit(3)
	})
}

func TestWaitForgetsAFollowerBehindNATThatLeavesAnOldJobOfTheSecondDataset(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		follower, config := f.Followers(1)[0], twoDatasets(f)
		f.Net.Refuse(follower.Name)
		agent := f.Start(f.Peers[0].Name, []string{"agent", "--config", config, "--json", "--every", "2s", "--faults", "crash", "--chunk-size", fmt.Sprint(ChunkSize)})
		follower.Start("get", f.Vault.URL("y")+"y/", "--dataset", "y", "--linger", "1h").Await(DoneEvent)
		time.Sleep(20 * time.Second) // in which it introduces itself several times
		f.Vault.Put("y/a", Chunks(4, "tuesday"))
		agent.AwaitCount(switchedEvent, 3)
		follower.Stop()
		f.Start("operator", []string{"status", "--wait", "30s", "--config", config}).AwaitExit(0)
	})
}

func TestWaitTellsWhetherAFollowerBehindNATHasLeftAfterOneFault(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault  func(f *waitFleet)
		status int
	}{
		"it is paused":                                {func(f *waitFleet) { f.Net.Pause(f.last().Name); time.Sleep(3 * time.Hour) }, 3},
		"its connections are reset":                   {func(f *waitFleet) { f.Net.Reset(f.last().Name); time.Sleep(time.Second) }, 3},
		"it is paused, and its connections are reset": {func(f *waitFleet) { f.Net.Reset(f.last().Name); f.Net.Pause(f.last().Name) }, 3},
		"the members restart": {func(f *waitFleet) {
			f.Net.Pause(f.last().Name)
			for _, p := range f.Peers {
				p.Stop()
			}
			f.Peers.Agent("--settle", "1s")
		}, 3},
		"it exits while all members are down": {func(f *waitFleet) { // so it cannot be told from one that is paused
			for _, p := range f.Peers {
				p.Stop()
			}
			f.last().Stop()
			f.Peers.Agent("--settle", "1s")
		}, 3},
		"it exits while a member is down": {func(f *waitFleet) {
			f.Peers[0].Stop()
			f.last().Stop()
			f.Peers[0].Agent("--settle", "1s")
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			testsize.Sample(t, 2)
			Run(t, 2, func(all *Fleet) {
				f := &waitFleet{Fleet: all, nodes: all.Followers(1), operator: []string{"--fleet", filepath.Join(all.Dir, "fleet.json"), "--key", all.Peers[0].Key()}}
				f.Vault.Put("a", Chunks(10, "monday"))
				f.Net.Refuse(f.last().Name)
				f.Peers.Agent("--settle", "1s")
				f.nodes.Agent("--settle", "1s")
				f.nodes.AwaitCurrent()
				c.fault(f)
				f.wait("30s").AwaitExit(c.status)
			})
		})
	}
}

func TestAGetThatIsRunAgainReplacesTheOneThatWasKilled(t *testing.T) {
	Run(t, 1, func(all *Fleet) {
		f := &waitFleet{Fleet: all, nodes: all.Followers(2), operator: []string{"--fleet", filepath.Join(all.Dir, "fleet.json"), "--key", all.Peers[0].Key()}}
		f.Vault.Put("a", Chunks(10, "monday"))
		f.Peers.Agent("--settle", "1s")
		f.last().Get("--linger", "1h").Await(DoneEvent)
		time.Sleep(20 * time.Second) // in which it introduces itself several times
		f.Net.Partition(f.nodes.Names(), f.Peers.Names())
		f.last().Stop()
		f.Net.Heal()
		f.wait("10s").AwaitExit(3)
		f.nodes[0].Out = f.last().Out
		f.nodes[0].Get("--linger", "20s").AwaitExit(0)
		f.succeeds(f.wait("30s"), f.Peers)
	})
}

// Two of the five members may lie, and only one hears the goodbye.
func TestOneMemberCanPassOnAGoodbye(t *testing.T) {
	Run(t, 5, func(all *Fleet) {
		f := &waitFleet{Fleet: all, nodes: all.Followers(1), operator: []string{"--fleet", filepath.Join(all.Dir, "fleet.json"), "--key", all.Peers[0].Key()}}
		f.Vault.Put("a", Chunks(10, "monday"))
		f.Net.Refuse(f.last().Name)
		flags := []string{"--settle", "1s", "--faults", "byzantine", "--beta", "0.4"}
		f.Peers.Agent(flags...)
		f.nodes.Agent(flags...)
		f.nodes.AwaitCurrent()
		for _, p := range f.Peers[1:] {
			p.Stop()
		}
		f.last().Stop()
		f.Peers[1:].Agent(flags...)
		f.succeeds(f.wait("2m"), f.Peers)
	})
}
