package fleettest

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"
)

// These tests are about whom a node stays for, beyond the partners of its present job.

func TestFollowersThatHaveWaitedForLongCatchAShortSync(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		f.Vault.Put("a", Chunks(20, "a"))
		editRoster(f, "region1", "region0")
		followers := f.Followers(4)
		f.Net.Refuse(followers.Names()...) // so that none can serve another
		for _, p := range followers {
			p.Get("--region", "region0")
			time.Sleep(17300 * time.Millisecond)
		}
		f.Peers.Get()
		followers.AwaitDone()
		f.Peers.AwaitExit(0)
	})
}

func TestNodesThatHaveTheirCopiesStayForOneThatWaits(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(600, "a"))
		nodes := f.Joiners(8)
		old := nodes[:5]
		f.Net.Alias("mete.svc", old.Names()...)
		old.Get("--members", "5")
		old.AwaitExit(0)
		for i, added := range nodes[5:] {
			added.Get("--members", "5").Await(`"waiting"`)
			time.Sleep(time.Duration(i) * time.Second / 3)
			old.Get("--members", "5")
			added.AwaitDone()
			append(Peers{added}, old...).AwaitExit(0)
		}
	})
}

func TestARerunLeavesPartnersThatHaveGoneOnToAnotherJob(t *testing.T) {
	withFourPeers(t, func(f *Fleet, others Peers, restarted *Peer) {
		f.Vault.Put("b", Chunks(100, "b"))
		f.Peers.Get()
		f.Peers.AwaitExit(0)
		second := func(p *Peer) { p.Get("--include", "b", "--out", p.Out+"-b") }
		for _, p := range others {
			second(p)
		}
		others.Await(DoneEvent)
		restarted.Get().Await(`"waiting".*another job`)
		restarted.AwaitExit(0)
		second(restarted)
		f.Peers.AwaitExit(0)
	})
}

func TestThoseWhoStayForAnAbsentMemberDoSoUnderANewRoster(t *testing.T) {
	Run(t, 40, func(f *Fleet) {
		f.Vault.Put("a", Chunks(40, "a"))
		absent := f.Peers[0]
		f.Peers[1:].Get()
		f.Peers[1:].AwaitDone()
		var staying Peers
		Until(func() bool {
			staying = slices.DeleteFunc(slices.Clone(f.Peers[1:]), (*Peer).Exited)
			return len(staying) <= 32
		})
		addMember(f).Get(stay...)
		staying.Await(fmt.Sprintf(`(?s)"members":41.*stays for %s \(`, absent.Name))
		absent.Get(stay...)
		absent.AwaitDone()
		staying.AwaitExit(0)
	})
}

func TestARestartAfterANewRosterWaitsForNobodyWhoHadLeft(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(60, "a"))
		left, waiting, late, beta := f.Peers[0], f.Peers[1], f.Peers[2], []string{"--beta", "0.5"}
		waiting.Get(beta...)
		left.Get(append(beta, "--linger", "20s")...).AwaitExit(0)
		addMember(f).Get(append(beta, stay...)...)
		waiting.Await(`(?s)"members":4.*stays for p2 \(`)
		waiting.Stop()
		waiting.Get(beta...).Await(`stays for p2 \(`)
		late.Get(beta...)
		Peers{waiting, late}.AwaitExit(0)
	})
}

func TestRemovingADeadMemberFreesThoseWhoStayForIt(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		t.Run(fmt.Sprint("replaced=", replaced), func(t *testing.T) {
			withFourPeers(t, func(f *Fleet, all Peers, dead *Peer) {
				all.Get()
				all.Await(`stays for p3`)
				if f.Edit("remove", dead.Name); replaced {
					time.Sleep(20 * time.Second)
					added := addMember(f)
					time.Sleep(2 * time.Minute)
					added.Get()
					all = append(Peers{added}, all...)
				}
				all.AwaitDone()
				all.AwaitExit(0)
			})
		})
	}
}

func TestRekeyingAMemberThatHasLeftKeepsNobodyForARemovedOne(t *testing.T) {
	withFourPeers(t, func(f *Fleet, early Peers, dead *Peer) {
		early[1:].Get()
		early[0].Get("--linger", "20s").AwaitExit(0)
		f.Edit("remove", dead.Name)
		f.Edit("rekey", early[0].Name)
		early.AwaitExit(0)
	})
}

func TestAFinishedMemberThatIsTakenOffTheRosterExits(t *testing.T) {
	t.Parallel()
	for _, edit := range []string{"remove", "rekey"} {
		t.Run(edit, func(t *testing.T) {
			withFourPeers(t, func(f *Fleet, early Peers, _ *Peer) {
				early.Get()
				early.Await(`stays for p3`)
				f.Edit(edit, early[0].Name)
				early[0].AwaitExit(0)
			})
		})
	}
}

func TestNobodyStaysForAHolderWhoseAddressAnotherProgramHas(t *testing.T) {
	t.Parallel()
	for name, replace := range map[string]func(*Fleet, *Peer){
		"another fleet": func(f *Fleet, p *Peer) { p.Get(append(f.NewSecret("other"), "--members", "9")...) },
		"a web server": func(f *Fleet, p *Peer) {
			listener, err := f.Net.Machine(p.Name).Listen(":7946")
			f.Must(err)
			server := &http.Server{}
			go server.Serve(listener)
			f.Cleanup(func() { server.Close() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 0, func(f *Fleet) {
				f.Vault.Put("a", Chunks(churnChunks, "a"))
				nodes := f.Joiners(4)
				nodes[0].Get(append(slowly, "--members", "4")...)
				nodes[1:].Get("--members", "4")
				nodes[1:].Await(`stays for .*seen as a member`)
				nodes[0].Stop()
				replace(f, nodes[0])
				nodes[1:].AwaitExit(0)
			})
		})
	}
}

// lastMemberServes plays a late seal for which the last member has no credit left. It reports whether a follower finishes.
func lastMemberServes(f *Fleet, sealedFor int, flags ...string) (follower *Peer, done bool) {
	f.Vault.Put("a", Chunks(churnChunks, "a"))
	for _, name := range []string{"b", "c", "d"} {
		f.Vault.Put(name, Chunks(1, name))
	}
	follower = f.Followers(1)[0]
	f.Peers[0].Get(slices.Concat(flags, stay)...).Await(`"waiting".*seem to be gone`)
	f.Peers[1:].Get(flags...)
	f.Peers[1:].AwaitExit(0)
	publishSeal(f, sealedFor)
	follower.Get(flags...)
	return follower, Until(func() bool { return follower.Count(DoneEvent) > 0 })
}

func TestTheLastMemberServesAFollowerUnderALateSeal(t *testing.T) {
	Run(t, 8, func(f *Fleet) {
		follower, _ := lastMemberServes(f, 300)
		follower.AwaitDone()
	})
}

// The table also has the hashes of files that the member lacks, so it cannot work that out.
func TestTheLastMemberReadsAShortTableForAFollowerUnderASelection(t *testing.T) {
	Run(t, 8, func(f *Fleet) {
		for n := range 6 {
			f.Vault.Put(fmt.Sprint(n, "/a"), Chunks(2, fmt.Sprint(n)))
			f.Vault.Put(fmt.Sprint(n, "/b"), Chunks(100, "b"))
		}
		if follower, done := lastMemberServes(f, 24, "--exclude", "b"); !done {
			follower.fatalf("waits beside a member that has the data")
		}
	})
}

// This table is so long that the gate would never allow all of it.
func TestTheLastMemberServesAFollowerUnderALateSealAndASelection(t *testing.T) {
	Run(t, 8, func(f *Fleet) {
		for n := range 32 { // a gap in each of so many pages that the member is not the first reader of all
			f.Vault.Put(fmt.Sprint(n, "/a"), Chunks(2, fmt.Sprint(n)))
			f.Vault.Put(fmt.Sprint(n, "/b"), Chunks(124, "b"))
		}
		if follower, done := lastMemberServes(f, 300, "--exclude", "b"); !done {
			follower.fatalf("waits beside a member that has the data")
		}
	})
}

func TestTheLastMemberServesAFollowerUnderALateSealAndASelectionAfterARestart(t *testing.T) {
	Run(t, 8, func(f *Fleet) {
		for n := range 32 {
			f.Vault.Put(fmt.Sprint(n, "/a"), Chunks(2, fmt.Sprint(n)))
			f.Vault.Put(fmt.Sprint(n, "/b"), Chunks(124, "b"))
		}
		follower, flags := f.Followers(1)[0], []string{"--exclude", "b"}
		f.Peers.Get(flags...)
		f.Peers.AwaitExit(0)
		publishSeal(f, 300)
		f.Peers[0].Get(slices.Concat(flags, stay)...)
		follower.Get(flags...).Await(DoneEvent)
	})
}

func TestAFollowerThatKeepsDyingHoldsNobodyForLong(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		f.Vault.Put("a", Chunks(churnChunks, "a"))
		follower := f.Followers(1)[0]
		f.Peers.Get()
		for run := range 12 {
			follower.Get(append(slowly, "--out", fmt.Sprint(follower.Out, run))...)
			time.Sleep(2 * time.Second)
			follower.Stop()
			time.Sleep(8 * time.Second)
		}
		goneWithin(f, 0, f.Peers)
	})
}

func TestTheLastHolderOfASeatReadsALateSealsTableForANewcomer(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		for n := range 32 {
			f.Vault.Put(fmt.Sprint(n, "/a"), Chunks(2, fmt.Sprint(n)))
			f.Vault.Put(fmt.Sprint(n, "/b"), Chunks(124, "b"))
		}
		nodes, flags := f.Joiners(11), []string{"--members", "10", "--beta", "0", "--exclude", "b"}
		nodes[0].Get(slices.Concat(flags, stay)...).Await(`"waiting"`)
		nodes[1:10].Get(flags...)
		nodes[1:10].AwaitExit(0)
		publishSeal(f, 300)
		nodes[10].Get(flags...).Await(DoneEvent)
	})
}
