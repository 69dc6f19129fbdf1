package sim

import (
	"fmt"
	"testing"
)

// On these nights a holder with a downlink of 2 kB/s outlasts its neighbours, whose answers to its beats must leave room for pieces.
func TestAHolderBehindAThinDownlinkFinishesAfterItsNeighbours(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{530002066, 530002284} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playSeated(t, DrawSeats(seed, 0, 12))
		})
	}
}
