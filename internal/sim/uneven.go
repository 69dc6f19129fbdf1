package sim

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"mete/internal/job"
)

// generations gives each node the links of one of three generations, up to ten times apart, and one in eight a thin uplink as well.
// Messages then queue as on real links. LinkRate becomes the rate of the fastest.
func (d dice) generations(c *Config) {
	speeds := []float64{1, oneOf(d, 0.25, 0.4, 0.625), oneOf(d, 0.1, 0.16, 0.25)}
	c.Queues, c.Uplinks, c.Downlinks = true, map[int]float64{}, map[int]float64{}
	for n, id := range d.Perm(c.nodes()) {
		c.Downlinks[id] = c.LinkRate * speeds[n%len(speeds)]
		if c.Uplinks[id] = c.Downlinks[id]; d.oneIn(8) {
			c.Uplinks[id] = max(c.Downlinks[id]/4, c.LinkRate/20)
		}
	}
}

// DrawUneven is Draw for a fleet of several generations, in which some links change speed during the night, and in which
// liars misreport their speeds. Its nights are larger than Draw's, since it takes some traffic to measure a link.
func DrawUneven(seed uint64, fleet int) Config {
	d := dice{rand.New(stream(seed, "uneven"))}
	c := Quiet(seed, oneOf(d, job.Crash, job.Crash, job.Seal, job.Seal, job.Checksum, job.Quorum), cmp.Or(fleet, 3+d.IntN(10)), 0)
	d.declare(&c)
	chunks := c.Peers * oneOf(d, 12, 24)
	c.ChunkSize, c.PieceChunks = oneOf(d, 2000, 2000, 5000, 17_000), oneOf(d, 1, 2)
	c.Files[0].Size = int64(chunks*c.ChunkSize - d.IntN(c.ChunkSize))
	c.LinkRate, c.VaultRate = float64(c.Files[0].Size)/oneOf(d, 2, 5.0), float64(chunks/c.Peers)/oneOf(d, 0.3, 3)
	c.Regions, c.Leave = oneOf(d, 1, 1, 2, 3), d.oneIn(2)
	d.generations(&c)
	c.VaultRates = map[int]float64{}
	for _, peer := range d.some(c.Peers, c.Peers/3) {
		c.VaultRates[peer] = c.VaultRate / oneOf(d, 1, 10.0)
		c.Changes = append(c.Changes, SpeedChange{At: d.upTo(5 * time.Second), Peer: d.IntN(c.Peers), By: oneOf(d, 0.25, 4)})
	}
	slowest := slices.Min(slices.Collect(maps.Values(c.Downlinks)))
	for _, change := range c.Changes {
		slowest *= min(change.By, 1)
	}
	c.Limit += 2 * time.Duration(float64(c.Files[0].Size)/slowest*float64(time.Second)) // one copy alone can take half of that
	stage, err := c.Stage()
	must(err)
	if d.faulty(&c, stage.Job); len(c.Liars) > 0 && !d.oneIn(4) {
		c.Attacks = oneOf(d, []string{"feign-thin"}, []string{"feign-ample"}, []string{"feign-ample", "wild-clock"}, []string{"feign-thin", "withhold"})
	}
	if d.oneIn(2) {
		d.mishaps(&c)
	}
	if slices.ContainsFunc(c.Faults, Fault.damages) {
		c.Leave = false
	}
	return c
}
