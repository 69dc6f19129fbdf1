package fleettest

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"mete/internal/state"
)

// These tests are about live nodes that must find each other, and read.

const seated = `"role":"member"`

func TestAgentsSyncANewReleaseWhileTheNodesOfJoinAreDown(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(60, "monday"))
		nodes, monday := f.Joiners(4), f.Vault.Sum()
		f.Net.Alias("mete.svc", nodes[0].Name)
		nodes.Agent("--members", "3", "--every", "20s", "--settle", "0s")
		nodes.AwaitCurrent()
		nodes[0].Stop()
		f.Vault.Put("a", Chunks(600, "tuesday"))
		nodes[1:].AwaitCurrent(monday)
		if bill := f.Vault.TakeBill(); bill.Total > 1200 {
			f.Errorf("each has read for itself: %v", bill.ByReader)
		}
	})
}

func TestAWipedAgentThatIsAloneInJoinIsRefilled(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(600, "a"))
		nodes, flags := f.Joiners(6), []string{"--members", "6", "--settle", "0s"}
		f.Net.Alias("mete.svc", nodes[0].Name)
		nodes.Agent(flags...)
		nodes.AwaitCurrent()
		time.Sleep(20 * time.Second) // for the partners' calls to end
		nodes[0].Stop()
		nodes[0].Out += "-wiped"
		nodes[0].Agent(flags...)
		nodes[0].AwaitCurrent()
	})
}

// The only node of --join comes back knowing nobody, and the nodes that have the data stay for half a minute.
// A newcomer's company keeps it from starving for longer than that.
func TestARestartedNodeOfJoinFindsThoseWhoStayForIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		age                      time.Duration // of the fleet, whose introductions grow rare
		moves, newcomer, sealing bool
	}{
		"moves in an old fleet":                  {age: 150 * time.Second, moves: true},
		"moves and meets a newcomer":             {moves: true, newcomer: true},
		"moves to a seal and meets a newcomer":   {moves: true, newcomer: true, sealing: true},
		"returns to a seal and meets a newcomer": {newcomer: true, sealing: true},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 0, func(f *Fleet) {
				f.Vault.Put("a", Chunks(600, "a"))
				nodes, flags := f.Joiners(4), []string{"--members", "6"}
				straggler, newcomer := nodes[0], nodes[3]
				f.Net.Alias("mete.svc", straggler.Name)
				straggler.Get(append(flags, "--download-limit", "1kB")...)
				nodes[1:3].Get(append(flags, "--overdraft", "all")...)
				nodes[1:3].AwaitDone()
				time.Sleep(c.age)
				if straggler.Stop(); straggler.Count(DoneEvent) > 0 {
					straggler.fatalf("is done too soon")
				}
				if c.sealing {
					publishSeal(f, 6)
				}
				if c.moves {
					straggler.Name = "moved"
					f.Net.Alias("mete.svc", straggler.Name)
				}
				straggler.Out += "-wiped"
				if straggler.Get(append(flags, "--max-reads", "5")...); c.newcomer {
					f.Net.Partition(nodes[1:3].Names(), []string{straggler.Name, newcomer.Name})
					newcomer.Get(append(flags, "--download-limit", "4kB")...)
					time.Sleep(8 * time.Second) // until its reads feed the straggler
					f.Net.Heal()
				} else {
					nodes = nodes[:3]
				}
				nodes.AwaitDone()
				nodes.AwaitExit(0)
			})
		})
	}
}

func TestNodesListenAtThePortOfJoinOnceItIsFree(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(600, "a"))
		nodes, flags := f.Joiners(5), []string{"--members", "5", "--linger", "1h"}
		f.Net.Alias("mete.svc", nodes[0].Name)
		taken, err := f.Net.Machine(nodes[0].Name).Listen(":7946")
		f.Must(err)
		nodes.Get(flags...)
		nodes[0].Await(`"waiting".*port 7946 is not free`)
		taken.Close()
		nodes.AwaitDone()

		owner := f.Follower(nodes[0].Name, nodes[0].proof...) // which was restarting, and gets its port back
		owner.Out += "-owner"
		owner.Get(append(flags, "--listen", ":7946")...)
		owner.AwaitDone()
	})
}

func TestEveryAddressOfALongJoinIsTried(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(60, "a"))
		nodes, flags := f.Joiners(6), []string{"--members", "20", "--linger", "1h"}
		pool := []string{nodes[0].Name}
		for i := range 300 {
			pool = append(pool, fmt.Sprint("idle", i))
		}
		f.Net.Alias("mete.svc", pool...)
		nodes[0].Get(append(flags, "--overdraft", "all")...)
		nodes[0].AwaitDone()
		nodes[1:].Get(flags...)
		nodes.AwaitDone()
	})
}

func TestHoldersThatCannotReadLoseTheirSeats(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		flags  []string
		answer http.HandlerFunc // to the holders' reads
	}{
		"capped":     {flags: []string{"--max-reads", "30"}},
		"refused":    {answer: func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }},
		"unanswered": {answer: func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 0, func(f *Fleet) {
				f.Vault.Put("a", Chunks(200, "a"))
				nodes := f.Joiners(4)
				holders := nodes[:2]
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					if reader, _, _ := r.BasicAuth(); c.answer != nil && r.Header.Get("Range") != "" && slices.Contains(holders.Names(), reader) {
						vault = c.answer
					}
					vault.ServeHTTP(w, r)
				})
				holders.Get(append(c.flags, "--members", "2")...)
				holders.Await(seated)
				nodes[2:].Get("--members", "2")
				nodes.AwaitDone()
				nodes.AwaitExit(0)
			})
		})
	}
}

func TestClonesOfAWaitingNodesDiskFinish(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(1200, "a"))
		nodes, flags := f.Joiners(10), []string{"--members", "10", "--beta", "0"}
		original := nodes[0]
		nodes[:2].Get(flags...)
		time.Sleep(70 * time.Second) // for a round of picks
		f.Vault.TakeBill()
		original.Stop()
		original.Get(flags...)
		if time.Sleep(70 * time.Second); f.Vault.TakeBill().Total > 0 {
			f.Fatal("a restart has brought new picks")
		}
		original.Stop()
		for _, clone := range nodes[2:] {
			f.Must(os.CopyFS(state.Dir(clone.Out), os.DirFS(state.Dir(original.Out))))
			f.Must(os.Chmod(state.Dir(clone.Out), 0o700))
		}
		append(Peers{original}, nodes[2:]...).Get(flags...)
		nodes.AwaitDone()
	})
}

func TestAFollowerMovesToARosterThatHasNoOldKey(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		f.Vault.Put("a", Chunks(60, "a"))
		follower := f.Followers(1)[0]
		follower.Get().Await(`"waiting"`)
		for _, p := range f.Peers {
			f.Edit("rekey", p.Name)
		}
		f.Peers.Get(stay...)
		follower.AwaitDone()
	})
}

func TestAMemberWhoseKeyWasRetiredSaysSo(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(60, "a"))
		f.Peers[0].Get().Await(`"saved"`)
		f.Edit("rekey", "p0")
		f.Peers[1:].Get()
		f.Peers[0].Await(`"waiting".*key is no longer on the roster.*restart it`)
		f.Peers[0].Stop()
		f.Peers[0].Get()
		f.Peers.AwaitDone()
		f.Peers.AwaitExit(0)
	})
}

func TestAStalledNodeDoesNotBlameAQuickVault(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(600, "a"))
		nodes := f.Joiners(2)
		nodes.Get("--members", "10")
		nodes.Await(`"waiting".*can reach only 2`)
		f.Vault.TakeBill()
		if time.Sleep(time.Minute); f.Vault.TakeBill().Total == 0 || nodes[0].Count("vault is slow") > 0 {
			nodes[0].fatalf("has made no picks, or blames the vault")
		}
	})
}

func TestANodeThatIsNotInJoinLeavesThePortToItsOwner(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(10, "a"))
		nodes := f.Joiners(2)
		f.Net.Alias("mete.svc", nodes[0].Name)
		for round := range 2 {
			owner, err := f.Net.Machine(nodes[1].Name).Listen(":7946")
			if f.Must(err); round == 0 {
				nodes.Get("--members", "2", "--linger", "1h")
				nodes.AwaitDone()
			}
			owner.Close()
			time.Sleep(10 * time.Second)
		}
	})
}
