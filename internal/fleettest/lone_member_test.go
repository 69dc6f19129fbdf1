package fleettest

import "testing"

func TestAFollowerMovesOnceItsOnlyMemberHasANewKey(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(20, "a"))
		follower := f.Followers(1)[0]
		follower.Get().Await(`"waiting"`)
		f.Edit("rekey", "p0")
		f.Peers.Get(stay...)
		follower.AwaitDone()
	})
}
