package sim

import (
	"testing"
	"time"

	"mete/internal/job"
)

// The peer starts first, and has used up its reads by the time that the flip shows.
func TestAPeerThatCannotPayForASecondReadTakesTheFleetsCopy(t *testing.T) {
	t.Parallel()
	for _, rule := range []job.Rule{job.Seal, job.Checksum, job.Quorum} {
		for most := int64(4); most <= 16; most += 4 {
			c := Quiet(1, rule, 4, 160)
			c.PieceChunks, c.MaxReads = 4, map[int]int64{0: most}
			c.Misled, c.Flip = []int{0}, &Flip{Peer: 0, After: most - 4}
			c.Faults = []Fault{{Kind: Kill, For: 20 * time.Second, Peers: []int{1, 2, 3}}}
			// The simulator ends a night as soon as a peer waits at its ceiling, unless a fault is still to come.
			c.Faults = append(c.Faults, Fault{Kind: Outage, At: 3 * time.Minute, For: time.Second})
			if r := Run(c); r.Err != nil || r.Peers[0].Done == 0 {
				t.Errorf("%s rule, %d reads: %v; it says %q", rule, most, r.Err, r.Peers[0].Waiting)
			}
		}
	}
}
