package fleettest

import (
	"fmt"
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
