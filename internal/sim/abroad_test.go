package sim

import (
	"testing"

	"mete/internal/job"
)

// One member is all that a region of two zones has, so its uplink alone would take two floors to fill them.
func TestFollowersInAnUnderfedZoneFetchFromOtherZones(t *testing.T) {
	t.Parallel()
	c := queued(job.Crash, 5, 56)
	for id := range c.nodes() {
		if zone := id % 4; id < c.Peers {
			c.Places = append(c.Places, placeAt(min(id, 1), id%2))
		} else {
			c.Places = append(c.Places, placeAt(zone/2, zone%2))
		}
	}
	within(t, "floors", run(t, c).Time.Seconds()*c.LinkRate/float64(c.Files[0].Size), 1.75)
}
