package sim

import (
	"testing"
	"time"

	"mete/internal/job"
)

// threeRegions is a night of nine peers, whose links would each take 15 s to carry the data.
func threeRegions(seed uint64) Config {
	c := Quiet(seed, job.Crash, 9, 600)
	c.ChunkSize, c.PieceChunks, c.Files[0].Size = 8000, 1, 600*8000
	c.Regions, c.Brief, c.LinkRate, c.VaultRate = 3, true, float64(c.Files[0].Size)/15, 40
	c.Downlinks = map[int]float64{}
	for peer := range c.Peers {
		c.Downlinks[peer] = c.LinkRate
	}
	c.Uplinks = c.Downlinks
	return c
}

// othersTook is when all but the first peer were done, over the time that one copy takes.
func othersTook(r *Result) (copies float64) {
	for _, o := range r.Peers[1:] {
		copies = max(copies, o.Done.Seconds()/r.Copy.Seconds())
	}
	return copies
}

func TestARegionDoesNotWaitForASlowImporter(t *testing.T) {
	t.Parallel()
	c := threeRegions(1)
	c.Downlinks[0] *= 0.6
	within(t, "copies' time", othersTook(run(t, c)), 1.2)
}

func TestARegionDoesNotWaitForWhatItAskedOfALostMember(t *testing.T) {
	t.Parallel()
	c := threeRegions(1)
	c.Faults = []Fault{{Kind: Pause, At: 10500 * time.Millisecond, For: Forever, Peers: []int{0}}}
	within(t, "copies' time", othersTook(run(t, c)), 1.02)
}
