package fleettest

import "testing"

// Each of two peers must read everything, and 'mete plan' quotes just that.
func TestSpotChecksLeaveRoomForTheLastPieceUnderThePlansCeiling(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(400, "a"))
		f.Peers[:2].Get("--faults", "byzantine", "--beta", "0.34", "--max-reads", "400")
		f.Peers[:2].AwaitDone()
	})
}
