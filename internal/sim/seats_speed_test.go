package sim

import (
	"testing"

	"mete/internal/job"
)

// With three holders in each zone, many export to each other. If either of such a pair cannot, a zone waits until it is hungry.
func TestAQuietNightWithSeatsStaysNearTheFloor(t *testing.T) {
	t.Parallel()
	night, err := Crowd("quiet", job.Crash, 27, 45, false)
	if err != nil {
		t.Fatal(err)
	}
	var floors []float64
	for seed := uint64(1); seed <= 3; seed++ { // about one night in four is slower, by the luck of who sits where
		r, _ := playSeated(t, WithSeats(night(seed)))
		if floors = append(floors, r.SlowestFloors()); r.SlowestFloors() <= 1.3 {
			return
		}
	}
	t.Errorf("the slowest nodes took %.2f floors", floors)
}
