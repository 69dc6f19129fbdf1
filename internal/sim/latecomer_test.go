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

// It has nothing to give, so it is a taker. Members that have all finished must not make it wait for their ticks.
func TestALatecomerAmongFinishedMembersIsServedAtOnce(t *testing.T) {
	t.Parallel()
	c := Quiet(1, job.Seal, 3, 0)
	c.ChunkSize, c.PieceChunks, c.Files[0].Size, c.LinkRate, c.VaultRate = 10_000, 10, 8_000_000, 100e6, 10_000
	c.Faults = []Fault{{Kind: Kill, For: 2 * time.Second, Peers: []int{0}}}
	late := run(t, c).Peers[0]
	within(t, "seconds", (late.Done - late.Started).Seconds(), 0.3)
}
