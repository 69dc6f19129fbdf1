package nightly

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mete/internal/fleet"
	. "mete/internal/fleettest"
)

// A waitFleet is a fleet of agents, and the flags with which its operator runs 'mete status'.
type waitFleet struct {
	*Fleet
	nodes    Peers // the last is the one to which things happen
	operator []string
	flags    []string
}

func (f *waitFleet) wait(limit string, flags ...string) *Process {
	return f.Start("operator", slices.Concat([]string{"status", "--wait", limit}, f.operator, flags))
}

func (f *waitFleet) last() *Peer { return f.nodes[len(f.nodes)-1] }

func (f *waitFleet) others() Peers { return f.nodes[:len(f.nodes)-1] }

// succeeds requires a wait to exit with 0, and these nodes to show the vault's data at that moment.
func (f *waitFleet) succeeds(wait *Process, nodes Peers) {
	f.Helper()
	wait.Wait()
	for _, p := range nodes {
		if sum, _ := TreeSum(filepath.Join(p.Out, "current")); wait.Wait() != 0 || sum != f.Vault.Sum() {
			f.Fatalf("status exited with %d, and %s has the release: %t\n%s", wait.Wait(), p.Name, sum == f.Vault.Sum(), wait.Output())
		}
	}
}

// denyLast has the vault shut out the last node.
func (f *waitFleet) denyLast() {
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if reader, _, _ := r.BasicAuth(); reader == f.last().Name {
			w.WriteHeader(http.StatusForbidden)
		} else {
			vault.ServeHTTP(w, r)
		}
	})
}

// inEachWaitFleet runs a test for each kind of fleet and of operator, once all agents show a first release.
func inEachWaitFleet(t *testing.T, test func(*waitFleet)) {
	t.Parallel()
	for _, c := range []struct{ operator, faults string }{{"secret, no roster", "crash"},
		{"member", "crash"}, {"follower", "crash"}, {"viewer", "crash"}, {"member", "byzantine"}, {"follower", "byzantine"}, {"viewer", "byzantine"}} {
		t.Run(c.operator+", "+c.faults, func(t *testing.T) {
			members := 4
			if c.operator == "secret, no roster" {
				members = 0
			}
			Run(t, members, func(all *Fleet) {
				f := &waitFleet{Fleet: all, flags: []string{"--faults", c.faults, "--beta", "0.34", "--settle", "8s"}}
				f.Vault.Put("a", Chunks(10, "monday"))
				if members == 0 {
					f.nodes, f.flags = f.Joiners(4), append(f.flags, "--members", "3")
					f.operator = f.nodes[0].Proof()
				} else {
					ca := f.NewAuthority("ca")
					f.Edit("trust", ca.File, "--followers", "f", "--viewers", "desk")
					f.nodes = append(slices.Clone(f.Peers), f.Follower("f", ca.Issue("f", 24*time.Hour)...))
					proofs := map[string][]string{"member": {"--key", f.Peers[0].Key()}, "follower": f.last().Proof(), "viewer": ca.Issue("desk", 24*time.Hour)}
					f.operator = append([]string{"--fleet", fleet.RosterPath(f.Dir)}, proofs[c.operator]...)
				}
				f.nodes.Agent(f.flags...)
				f.nodes.AwaitCurrent()
				test(f)
			})
		})
	}
}

func TestWaitSucceedsOnlyOnceEveryAgentShowsTheLatestRelease(t *testing.T) {
	t.Parallel()
	// Each of these keeps the last node from showing the release that comes next, or the one that is out.
	for name, hinder := range map[string]func(*waitFleet){
		"nothing": nil,
		"it is cut off": func(f *waitFleet) {
			f.Net.Partition([]string{f.last().Name}, append(f.others().Names(), "operator", VaultHost))
		},
		"it misses releases, and the others restart": func(f *waitFleet) {
			f.denyLast()
			for night := range 2 {
				before := f.Vault.Sum()
				f.Vault.Put("a", Chunks(11+night, fmt.Sprint(night)))
				f.others().AwaitCurrent(before)
			}
			for _, p := range f.others() {
				p.Stop()
			}
			f.others().Agent(f.flags...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inEachWaitFleet(t, func(f *waitFleet) {
				if hinder != nil {
					hinder(f)
				}
				f.Vault.Put("a", Chunks(20, "friday"))
				tolerant := f.wait("150s", "--tolerate", "1")
				if hinder == nil {
					strict := f.wait("150s")
					tolerant.Wait()
					if behind := slices.DeleteFunc(slices.Clone(f.nodes), func(p *Peer) bool {
						sum, _ := TreeSum(filepath.Join(p.Out, "current"))
						return sum == f.Vault.Sum()
					}); len(behind) > 1 || tolerant.Wait() != 0 {
						f.Fatalf("%v lack the release:\n%s", behind.Names(), tolerant.Output())
					}
					f.succeeds(strict, f.nodes)
					return
				}
				f.succeeds(tolerant, f.others())
				f.wait("20s").AwaitExit(3)
			})
		})
	}
}

func TestWaitSeesAtOnceThatCurrentLeadsElsewhere(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(10, "a"))
		f.Peers.Agent("--settle", "0s")
		waitForFleet(f, "1m").AwaitExit(0)
		link := filepath.Join(f.Peers[0].Out, "current")
		version, err := os.Readlink(link)
		f.Must(err)
		f.Must(os.Remove(link))
		f.Must(os.Symlink(filepath.Dir(f.WriteFile(filepath.Join(version, "a"), nil)), link)) // a folder with the version's name
		waitForFleet(f, "20s").AwaitExit(3)
	})
}

func TestStatusWaitsForGetsThatLinger(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		f.Vault.Put("a", Chunks(30, "a"))
		f.Peers.Get("--linger", "1m")
		waitForFleet(f, "50s").AwaitExit(0)
	})
}

func TestAFollowerWhosePortServesAnotherDatasetHasLeft(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		f.Vault.Put("a", Chunks(30, "a"))
		ca := f.NewAuthority("ca")
		f.Edit("trust", ca.File, "--followers", "f")
		follower := f.Follower("f", ca.Issue("f", 24*time.Hour)...)
		f.Peers.Agent("--dataset", "x", "--settle", "0s")
		follower.Get("--dataset", "x").AwaitExit(0)
		follower.Out += "2"
		follower.Agent("--dataset", "y", "--settle", "0s").Await(`"event":"start"`)
		operator := waitFleet{Fleet: f, operator: []string{"--fleet", fleet.RosterPath(f.Dir), "--key", f.Peers[0].Key()}}
		operator.wait("1m", "--dataset", "x").AwaitExit(0)
	})
}

func TestWaitFailsUnderAnOutdatedRosterUntilThatIsReplaced(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		f.Vault.Put("a", Chunks(10, "a"))
		copyRoster := func() string {
			text, err := os.ReadFile(fleet.RosterPath(f.Dir))
			f.Must(err)
			return f.WriteFile("operators.json", text)
		}
		args := []string{"status", "--fleet", copyRoster(), "--key", f.Peers[0].Key(), "--wait", "30s"}
		f.Edit("add", "p2", "p2:7946", "region2")
		f.Peers.Agent("--settle", "0s", "--beta", "0.34")
		f.Peers.AwaitCurrent()
		wait := f.Start("operator", args)
		wait.AwaitExit(3)
		wait.Await("Warning .*another roster")

		wait = f.Start("operator", args)
		time.Sleep(time.Second)
		copyRoster()
		wait.AwaitExit(3)
		wait.Await("1 of 3 peers are not done: p2")
	})
}

// twoDatasets writes settings with the datasets x and y, which the vault knows as readers of those names.
func twoDatasets(f *Fleet) (config string) {
	f.Vault.Put("x/a", Chunks(3, "x"))
	f.Vault.Put("y/a", Chunks(4, "y"))
	text := fmt.Sprintf("fleet = %q\nkey = %q\n[agent]\nsettle = \"0s\"\nnice = 0\n", fleet.RosterPath(f.Dir), f.Peers[0].Key())
	for _, name := range []string{"x", "y"} {
		text += fmt.Sprintf("[dataset.%s]\nurl = %q\nout = %q\n", name, f.Vault.URL(name)+name+"/", filepath.Join(f.Dir, "out", name))
	}
	return f.WriteFile("mete.toml", []byte(text))
}

func TestStatusAndSyncReachOnlyTheDatasetThatWasAskedFor(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		config, member := twoDatasets(f), []string{"--fleet", fleet.RosterPath(f.Dir), "--key", f.Peers[0].Key()}
		try := func(reached bool, flags ...string) {
			f.Helper()
			wait, sync := f.Start("operator", slices.Concat([]string{"status", "--wait", "20s"}, member, flags)), f.Start("operator", slices.Concat([]string{"sync"}, member, flags))
			wait.AwaitExit(map[bool]int{false: 3}[reached])
			sync.AwaitExit(map[bool]int{false: 1}[reached])
		}
		agent := f.Peers[0].Start("agent", f.Vault.URL("x")+"x/", "--settle", "0s")
		agent.Await("switched")
		try(true)
		try(false, "--dataset", "y")
		agent.Stop()

		f.Start("p0", []string{"agent", "--config", config}).AwaitCount("switched", 2)
		try(true, "--dataset", "y")
		try(false)
	})
}

func TestStatusShowsADatasetThatCannotStartAsFailed(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*Fleet){
		"the vault denies it":       func(f *Fleet) { f.Vault.Refuse(http.StatusForbidden) },
		"its folder cannot be used": func(f *Fleet) { f.WriteFile("out/y/current", nil) },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				config := twoDatasets(f)
				spoil(f)
				f.Start("p0", []string{"agent", "--config", config}).Await("cannot be synced.*dataset=y")
				time.Sleep(time.Second)
				f.Mete("status", "--config", config, "--dataset", "y").Await("1 failed")
			})
		})
	}
}
