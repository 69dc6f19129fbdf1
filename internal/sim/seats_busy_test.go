package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/testsize"
)

// busySeats has the faults of bench/crowd.sh, among nodes that wait about ms for each turn at a processor.
// A third come late, a fifth are killed and a tenth are paused, while the holders' reads take 16 s.
func busySeats(seed uint64, seats, nodes int, ms int) Config {
	c, d := WithSeats(crowd(seed, job.Crash, seats, nodes-seats)), dice{rand.New(stream(seed, "busy"))}
	c.Files[0].Size = int64(10 * seats * c.PieceChunks * c.ChunkSize)
	c.VaultRate, c.Leave = float64(10*c.PieceChunks)/16, false
	for n, id := range d.part(3, nodes, nodes-3) {
		one := []int{id}
		c.Faults = append(c.Faults, Fault{Kind: Busy, For: time.Minute, Peers: one, Amount: oneOf(d, ms/2, ms, 2*ms)})
		switch {
		case n < nodes/3:
			c.Faults = append(c.Faults, Fault{Kind: Kill, For: 8*time.Second + d.upTo(2*time.Second), Peers: one})
			continue
		case n < nodes/3+nodes/5:
			c.Faults = append(c.Faults, Fault{Kind: Kill, At: 8 * time.Second, For: Forever, Peers: one})
		case n < nodes/3+nodes/5+nodes/10:
			c.Faults = append(c.Faults, Fault{Kind: Pause, At: 8 * time.Second, For: 12 * time.Second, Peers: one})
		}
		c.Faults = append(c.Faults, Fault{Kind: Kill, For: d.upTo(3 * time.Second), Peers: one})
	}
	return c
}

func TestSeatsOnStarvedProcessorsAreReadAboutOnce(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	_, copies := playSeated(t, busySeats(1, 27, 150, 400))
	within(t, "copies read", copies, 1.5)
}
