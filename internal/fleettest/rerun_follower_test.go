package fleettest

import (
	"errors"
	"testing"
	"time"

	"mete/internal/knownbug"
)

// followerCatchesRelease changes the data in mid-sync, and runs each get again when it fails.
// The follower reads nothing, so it is the last to notice.
func followerCatchesRelease(f *Fleet, names ...string) bool {
	f.Vault.Put("a", Chunks(300, "monday"))
	follower := f.Followers(1)[0]
	resume := f.Vault.HoldAfter(6)
	f.Peers.Get()
	follower.Get().Await(`"saved"`)
	for _, name := range names {
		f.Vault.Put(name, Chunks(30, "tuesday"))
	}
	resume()
	f.Peers.AwaitExit(1)
	f.Peers.Get()
	follower.AwaitExit(1)
	follower.Get()
	f.Peers.AwaitExit(0)
	return Until(func() bool { return follower.Count(DoneEvent) > 0 })
}

func TestMembersStayForAFollowerThatHasYetToNoticeARelease(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		if !followerCatchesRelease(f, "a") {
			f.Error("the members have left without it")
		}
	})
}

func TestMembersStayForAFollowerThatHasYetToNoticeANewFile(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		var broken error
		if !followerCatchesRelease(f, "a", "b") {
			broken = errors.New("the members have left without it")
		}
		knownbug.Expect(f, "release-leaves-running-follower", broken)
	})
}

func TestAFollowerThatWantsOtherDataHoldsNobody(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(30, "a"))
		f.Vault.Put("b", Chunks(30, "b"))
		f.Followers(1).Get("--include", "b")
		f.Peers.Get("--include", "a")
		goneWithin(f, 5*time.Second, f.Peers)
	})
}
