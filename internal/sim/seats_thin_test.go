package sim

import (
	"fmt"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/wire"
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

// Node 0 has 2 kB/s, and is still at work long after its 32 partners have finished.
func TestSeatsLeaveMostOfAThinDownlinkToThePieces(t *testing.T) {
	t.Parallel()
	c := WithSeats(Quiet(1, job.Crash, 40, 1500))
	c.PieceChunks, c.Leave, c.Regions, c.VaultRate, c.Downlinks = 4, true, 3, 1, map[int]float64{0: 2000}
	var gossip int64
	c.Hold = func(_ time.Duration, _, to int, m wire.Message) time.Duration {
		if _, ok := m.(*wire.Seats); ok && to == 0 {
			gossip += int64(len(wire.Encode(nil, m)))
		}
		return 0
	}
	r, _ := playSeated(t, c)
	if data := r.Job.Layout.Bytes(); gossip > data/3 || r.Peers[0].Handshakes > 5*c.Peers {
		t.Errorf("beside %d bytes of data it was sent %d of gossip, and made %d handshakes", data, gossip, r.Peers[0].Handshakes)
	}
}
