package fleettest

import (
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/fleet"
)

// addMember puts another machine on the roster.
func addMember(f *Fleet) *Peer {
	f.Edit("add", "new", "new:7946", "region0")
	return f.Follower("new", "--key", fleet.KeyPath(f.Dir, "new"))
}

func TestRunningGetsServeAMemberThatIsAdded(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(120, "a"))
		f.Peers.Get("--linger", "90s")
		f.Peers.AwaitDone()
		done, added := time.Now(), addMember(f)
		f.Vault.TakeBill()
		if time.Sleep(20 * time.Second); len(f.Peers[0].Events(event.Job)) != 1 {
			f.Error("an edit alone began a new job")
		}
		added.Get()
		added.AwaitDone()
		added.AwaitExit(0)
		if bill := f.Vault.TakeBill(); bill.Total != bill.ByReader["new"] {
			f.Errorf("peers that were done read again: %v", bill.ByReader)
		}
		goneWithin(f, time.Until(done.Add(95*time.Second)), f.Peers)
	})
}

func TestAMemberThatIsAddedInMidSyncJoinsIn(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(120, "a"))
		all := append(f.Followers(1), f.Peers...)
		resume := f.Vault.HoldAfter(10)
		all.Get()
		all.Await(`"saved"`)
		added := addMember(f)
		added.Get()
		for _, p := range all {
			p.AwaitCount(`"event":"job"`, 2)
		}
		resume()
		all = append(all, added)
		all.AwaitDone()
		all.AwaitExit(0)
	})
}

func TestANewRosterRestartsNoWaitForAMemberThatHasLeft(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		f.Vault.Put("a", Chunks(120, "a"))
		left, waiting, late := f.Peers[0], f.Peers[1:3], f.Peers[3]
		left.Get("--linger", "20s")
		waiting.Get()
		f.Peers[:3].AwaitDone()
		left.AwaitExit(0)
		added := addMember(f)
		added.Get(stay...)
		added.AwaitDone()
		waiting.Await(`(?s)"members":5.*stays for p3 \(`)
		late.Get(stay...)
		late.AwaitDone()
		waiting.AwaitExit(0)
	})
}
