package fleettest

import (
	"testing"
	"time"
)

// These tests are about when a get exits. Of four peers, one may be gone.

// goneWithin fails the test unless the peers exit with 0 within a time.
func goneWithin(f *Fleet, limit time.Duration, peers Peers) {
	f.Helper()
	time.Sleep(limit) // which is virtual
	for _, p := range peers {
		if !p.Exited() {
			f.Fatalf("%s is still running after %v:\n%s", p.Name, limit, p.Output())
		}
	}
	peers.AwaitExit(0)
}

func withFourPeers(t *testing.T, test func(f *Fleet, early Peers, last *Peer)) {
	Run(t, 4, func(f *Fleet) {
		f.Vault.Put("a", Chunks(200, "a"))
		test(f, f.Peers[:3], f.Peers[3])
	})
}

func TestAQuietFleetExitsAtOnceAndARerunAloneSoon(t *testing.T) {
	withFourPeers(t, func(f *Fleet, _ Peers, last *Peer) {
		f.Peers.Get()
		f.Peers.AwaitDone()
		goneWithin(f, 200*time.Millisecond, f.Peers)
		last.Get()
		goneWithin(f, 35*time.Second, Peers{last})
	})
}

func TestPeersWaitForAPartnerThatIsLateAndNameIt(t *testing.T) {
	withFourPeers(t, func(f *Fleet, early Peers, last *Peer) {
		early.Get()
		early.Await(`"waiting".*stays for p3 .*--linger`)
		last.Get()
		last.AwaitDone()
		goneWithin(f, 200*time.Millisecond, f.Peers)
	})
}

func TestAPeerThatStopsAtDoneSaysThatItHasFinished(t *testing.T) {
	for _, linger := range []string{"0s", "1h"} {
		t.Run(linger, func(t *testing.T) {
			Run(t, 2, func(f *Fleet) {
				f.Vault.Put("a", Chunks(10, "a"))
				f.Peers[1].Get("--beta", "0.5")
				f.Peers[0].Get("--beta", "0.5", "--linger", linger)
				if f.Peers[0].AwaitDone(); linger == "1h" {
					f.Peers[0].Stop()
				}
				f.Peers[1].AwaitDone()
				goneWithin(f, time.Second, f.Peers)
			})
		})
	}
}

func TestTheFleetWaitsForAnOriginalThatStartsAfterItsClone(t *testing.T) {
	withFourPeers(t, func(f *Fleet, early Peers, original *Peer) {
		clone := original.Clone("clone")
		clone.Get()
		early.Get()
		early.Await(`"waiting".*p3 .*its own key`)
		clone.Await(`"waiting".*its own key`)
		time.Sleep(11 * time.Minute) // longer than any clock of leaving
		original.Get()
		original.AwaitDone()
		f.Peers.AwaitExit(0)
	})
}

func TestAPeerThatComesAfterTheFleetHasLeftOverdrawsOnlyWhenTold(t *testing.T) {
	withFourPeers(t, func(f *Fleet, early Peers, last *Peer) {
		last.Get().Await(`"waiting".*seem to be gone.*--overdraft \d+`)
		last.Stop()
		began := time.Now()
		last.Get("--overdraft", "all", "--overdraft-after", "2m", "--linger", "0s").Await(`"waiting".*2m0s \(--overdraft-after\)`)
		if last.AwaitDone(); time.Since(began) < 2*time.Minute {
			f.Errorf("it read everything after %v", time.Since(began))
		}
		early[0].Get("--overdraft", "all", "--max-reads", "150").Await(`"waiting".*--max-reads`)
		for _, flags := range [][]string{{"--overdraft", "some"}, {"--overdraft", "-1"}, {"--overdraft-after", "1s"}} {
			early[1].Get(flags...).AwaitExit(2)
		}
	})
}
