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

// With one peer behind, the others lack so little that they would once wait only a quarter of their patience.
func TestALongPatienceIsKeptForTheLastPieces(t *testing.T) {
	t.Parallel()
	for _, rule := range []job.Rule{job.Crash, job.Seal, job.Checksum, job.Quorum} {
		t.Run(string(rule), func(t *testing.T) {
			seeds(t, 2, func(t *testing.T, seed uint64) {
				reads := func(faults ...Fault) (others int64) {
					c := Quiet(seed, rule, 20, 1000)
					c.Patience, c.LinkRate, c.VaultRate, c.Faults = time.Minute, 1e6, 200, faults
					for _, peer := range run(t, c).Peers[1:] {
						others += peer.Reads
					}
					return others
				}
				quiet := reads()
				for _, lag := range []Fault{{Kind: Kill}, {Kind: Pause, At: 100 * time.Millisecond}} {
					lag.For, lag.Peers = 45*time.Second, []int{0}
					if late := reads(lag); late > quiet*102/100 {
						t.Errorf("with a %s within the patience the others read %d chunks, and without it %d", lag.Kind, late, quiet)
					}
				}
			})
		})
	}
}
