package sim

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/verify"
)

// Each has endorsed the roots, and needs no more claims; but it does need the other farewells.
func TestAQuorumThatBlamesTheChecksumLeaves(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Quorum, 16, 512)
		c.Files[0].Checksum, c.WrongHash, c.Leave = true, true, true
		c.Faults = []Fault{{Kind: Kill, For: time.Minute, Peers: []int{0}}}
		run(t, c)
	})
}

// The claims would take longer to come than it would wait for them.
func TestALatecomerOnAThinLinkReadsOnlyItsSample(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Quorum, 48, 1536)
		c.Downlinks, c.Brief = map[int]float64{5: 15e3}, true
		c.Faults = []Fault{{Kind: Kill, For: time.Minute, Peers: []int{5}}}
		r := run(t, c)
		if reads, sample := r.Peers[5].Reads, len(verify.Samples(r.Job, c.Key(5))); reads > int64(sample) {
			t.Errorf("it read %d chunks; its sample is %d", reads, sample)
		}
	})
}
