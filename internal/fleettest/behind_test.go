package fleettest

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"mete/internal/fleet"
)

// These tests are about nodes that move to a new seal or roster later than their fleet.

// hideSeal keeps a late seal from the first of some nodes for a while.
func hideSeal(f *Fleet, outage time.Duration) Peers {
	f.Vault.Put("a", Chunks(churnChunks, "a"))
	nodes, flags := f.Joiners(5), []string{"--members", "4"}
	behind, rest, newcomer := nodes[0], nodes[1:4], nodes[4]
	behind.Get(append(flags, slowly...)...)
	rest.Get(flags...)
	rest.AwaitDone()
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if reader, _, _ := r.BasicAuth(); reader == behind.Name {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			vault.ServeHTTP(w, r)
		}
	})
	publishSeal(f, 4)
	newcomer.Get(flags...)
	time.Sleep(outage)
	f.Vault.Intercept(nil)
	return nodes
}

func TestAHolderThatCannotSeeALateSealYetIsWaitedFor(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{2 * time.Minute, 11 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			Run(t, 0, func(f *Fleet) {
				nodes := hideSeal(f, outage)
				nodes.AwaitDone()
				nodes.AwaitExit(0)
			})
		})
	}
}

func TestAnEarlierStrangerHidesNoLateSeal(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(100, "a"))
		nodes := f.Joiners(5)
		finished, stranger, late := nodes[:3], nodes[3], nodes[4]
		finished.Get(append(stay, "--members", "4")...)
		finished.AwaitDone()
		stranger.Get("--members", "9")
		finished.Await(`"mismatch"`)
		stranger.Stop()
		time.Sleep(270 * time.Second)
		publishSeal(f, 4)
		late.Get("--members", "4")
		late.AwaitDone()
	})
}

// delayRoster adds a member, and gives the first of the early ones the new roster only so long after all are done.
func delayRoster(f *Fleet, early Peers, late *Peer, delay time.Duration, moversFlags ...string) {
	ownRoster := func() string {
		text, err := os.ReadFile(fleet.RosterPath(f.Dir))
		f.Must(err)
		return f.WriteFile("own.json", text)
	}
	early[0].Get("--fleet", ownRoster())
	early[1:].Get(moversFlags...)
	early.AwaitDone()
	last := Peers{addMember(f), late}
	last.Get()
	last.AwaitDone()
	time.Sleep(delay)
	ownRoster()
	append(last, early[1:]...).AwaitExit(0)
}

func TestAFinishedMemberThatGetsTheNewRosterLateStillExits(t *testing.T) {
	withFourPeers(t, func(f *Fleet, early Peers, late *Peer) {
		delayRoster(f, early, late, 2*time.Minute)
		early[0].AwaitExit(0)
	})
}

func TestAFinishedMemberThatGetsTheNewRosterAfterItsFleetHasLeftExits(t *testing.T) {
	withFourPeers(t, func(f *Fleet, early Peers, late *Peer) {
		delayRoster(f, early, late, 12*time.Minute, "--linger", "1m")
		early[0].AwaitExit(0)
	})
}

func TestAFinishedNodeThatIsRunAgainAloneUnderALateSealIsDone(t *testing.T) {
	Run(t, 6, func(f *Fleet) {
		f.Vault.Put("a", Chunks(churnChunks, "a"))
		all := append(f.Followers(1), f.Peers...)
		all.Get()
		all.AwaitExit(0)
		publishSeal(f, 30)
		for _, p := range all[:2] {
			p.Get()
			p.AwaitDone()
			p.Stop()
		}
	})
}

// The new roster gives the last member other partners, and its whole sync fits between two calls of its old ones.
func TestTheLastMemberStaysForItsPartnersOfTheOldRoster(t *testing.T) {
	Run(t, 40, func(f *Fleet) {
		f.Vault.Put("a", Chunks(40, "a"))
		last, early, later := f.Peers[0], f.Peers[1:21], f.Peers[21:]
		early.Get()
		early.Await(`"event":"job"`)
		added := addMember(f)
		added.Get()
		later.Get()
		f.Peers[1:].AwaitDone()
		time.Sleep(6 * time.Second)
		last.Get()
		append(Peers{added}, f.Peers...).AwaitExit(0)
	})
}

func TestAFollowerThatNeverGetsTheNewRosterHoldsNobodyForLong(t *testing.T) {
	withFourPeers(t, func(f *Fleet, early Peers, late *Peer) {
		follower := f.Followers(1)[0]
		old, err := os.ReadFile(fleet.RosterPath(f.Dir))
		f.Must(err)
		early.Get()
		early.AwaitDone()
		addMember(f).Get().Await(DoneEvent)
		follower.Get("--fleet", f.WriteFile("old.json", old))
		time.Sleep(30 * time.Second)
		late.Get()
		time.Sleep(10 * time.Minute)
		early.AwaitExit(0)
		early.Await("stays for a node that still works under the last roster or seal")
	})
}

func TestManyEarlierStrangersHideNoLateSeal(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		for n := range 6 {
			f.Vault.Put(fmt.Sprint(n), Chunks(20, fmt.Sprint(n)))
		}
		nodes := f.Joiners(5)
		finished, stranger, late := nodes[:3], nodes[3], nodes[4]
		finished.Get(append(stay, "--members", "4")...)
		finished.AwaitDone()
		for n := range 6 {
			stranger.Get("--members", "4", "--include", fmt.Sprint(n))
			time.Sleep(10 * time.Second)
			stranger.Stop()
		}
		time.Sleep(270 * time.Second)
		publishSeal(f, 4)
		late.Get("--members", "4")
		late.AwaitDone()
	})
}
