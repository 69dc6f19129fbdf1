package sim

import (
	"testing"

	"mete/internal/job"
)

// With one connection from each exporter, this night takes two floors.
func TestARegionDoesNotWaitForOneLossyConnection(t *testing.T) {
	t.Parallel()
	if r := run(t, named(t, "lossy", 1, job.Crash, 15)); r.OverFloor() > 1.2 {
		t.Errorf("it took %.2f floors", r.OverFloor())
	}
}

// Two copies are the least.
func TestAPieceCrossesToEachZoneAboutOnce(t *testing.T) {
	t.Parallel()
	c := named(t, "zones", 1, job.Crash, 66)
	c.Regions = 1
	r := run(t, c)
	within(t, "copies between zones", r.sum(func(o Outcome) int64 { return o.ZoneBytes }, r.Job.Layout.Bytes()), 3)
	within(t, "floors", r.OverFloor(), 1.15)
}
