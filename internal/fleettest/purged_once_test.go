package fleettest

import "testing"

func TestTheSameCommandFinishesAfterOneFailureAndAPurge(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		failThroughCache(f, 1)
		f.Peers.Get(amongLiars...)
		f.Peers.AwaitDone()
		f.Peers.AwaitExit(0)
	})
}
