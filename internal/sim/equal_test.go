package sim

import (
	"testing"

	"mete/internal/job"
)

// Every member waits for its processor, and so misses the deadline that its link would allow. None is slower than the others.
func TestAFleetThatIsAllSlowKeepsItsReadsWhereTheyAre(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		c := queued(job.Crash, 4, 0)
		c.Seed, c.VaultRate, c.Faults = seed, 50, []Fault{{Kind: Busy, Amount: 120, For: Forever, Peers: first(c.Peers)}}
		r := run(t, c)
		within(t, "copies read", r.Copies(), 1)
		within(t, "the worst peer's shares", r.WorstShares(), 1.07*float64(r.Job.Layout.Chunks())/float64(c.Peers)/r.Job.Share())
	}
}
