package fleettest

import "testing"

// A follower reads nothing, so it is the last to find that the data has changed.
func TestMembersStayForAFollowerThatHasYetToNoticeARelease(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(300, "monday"))
		follower := f.Followers(1)[0]
		resume := f.Vault.HoldAfter(6)
		f.Peers.Get()
		follower.Get().Await(`"saved"`)
		f.Vault.Put("a", Chunks(30, "tuesday"))
		resume()
		f.Peers.AwaitExit(1)
		f.Peers.Get()
		follower.AwaitExit(1)
		follower.Get()
		follower.AwaitDone()
		f.Peers.AwaitExit(0)
	})
}
