package sim

import (
	"testing"
	"time"

	"mete/internal/job"
)

func TestALongPatienceIsKept(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Crash, 20, 1000)
		c.Patience, c.LinkRate, c.VaultRate = time.Minute, 1e6, 1e4
		c.Faults = []Fault{{Kind: Kill, For: 45 * time.Second, Peers: []int{3, 10, 17}}}
		for peer, outcome := range run(t, c).Peers {
			if outcome.Reads < 45 || outcome.Reads > 55 {
				t.Errorf("peer %d read %d chunks, where each has 50 to read, and all came within the patience", peer, outcome.Reads)
			}
		}
	})
}
