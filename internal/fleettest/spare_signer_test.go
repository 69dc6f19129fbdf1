package fleettest

import (
	"fmt"
	"testing"
	"time"

	"mete/internal/fleet"
)

// awayAcrossRekey returns a follower that comes back beside a finished one, once the members have left and some have new keys.
func awayAcrossRekey(f *Fleet, rekeyed Peers) *Peer {
	f.Vault.Put("a", Chunks(100, "a"))
	followers := f.Followers(2)
	away, finished := followers[0], followers[1]
	away.Get("--faults", "byzantine", "--join", finished.Name+":7946").Await(`"event":"start"`)
	f.Net.Pause(away.Name)
	finished.Get(append(stay, "--faults", "byzantine", "--listen", ":7946")...)
	f.Peers.Get("--faults", "byzantine")
	finished.AwaitDone()
	f.Peers.AwaitExit(0)
	for _, p := range rekeyed {
		f.Edit("rekey", p.Name)
	}
	time.Sleep(fleet.RefreshEvery + time.Second)
	f.Net.Heal()
	return away
}

func TestAFollowerThatWasAwayFinishesWithNoHashWhicheverKeyIsRetired(t *testing.T) {
	t.Parallel()
	for member := range 4 {
		t.Run(fmt.Sprint(member), func(t *testing.T) {
			Run(t, 4, func(f *Fleet) { awayAcrossRekey(f, f.Peers[member:member+1]).AwaitDone() })
		})
	}
}
