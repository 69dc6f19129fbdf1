package sim

import (
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/protocol/verify"
)

// Each finds another at work, and must not conclude from that that the job has just begun.
func TestLatecomersThatComeTogetherReadOnlyTheirSamples(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c, late := Quiet(seed, job.Quorum, 24, 768), first(6)
		c.Faults = []Fault{{Kind: Kill, For: time.Minute, Peers: late}}
		r := run(t, c)
		for _, peer := range late {
			if reads, sample := r.Peers[peer].Reads, len(verify.Samples(r.Job, c.Key(peer))); reads > int64(sample) {
				t.Errorf("peer %d read %d chunks; its sample is %d", peer, reads, sample)
			}
		}
	})
}
