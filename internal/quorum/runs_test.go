package quorum

import (
	"fmt"
	"testing"

	"mete/internal/dataset"
	"mete/internal/order"
)

func TestLongestRunIsBorneOutByRealCircles(t *testing.T) {
	const circles = 1000
	for _, fleet := range [][2]int{{3, 1}, {10, 0}, {12, 4}, {100, 37}, {800, 8}, {800, 300}} {
		peers, faulty := fleet[0], fleet[1]
		usual, planned := LongestRun(peers, faulty, 8*peers, 3), LongestRun(peers, faulty, 8*peers, 0.1)
		shorter, longer, asLong := 0, 0, 0
		for n := range circles {
			seats, run, longest := order.Shuffle(dataset.Hash{}, fmt.Sprint(n), peers), 0, 0
			for _, peer := range append(seats, seats...) {
				if run++; peer >= faulty {
					run = 0
				}
				longest = max(longest, run)
			}
			switch {
			case longest < usual:
				shorter++
			case longest > planned:
				longer++
			case longest == planned:
				asLong++
			}
		}
		if shorter > circles*7/100 || longer > circles*12/100 || longer+asLong < circles*7/100 {
			t.Errorf("%v: of %d circles, %d have no run of %d, %d have one of %d, and %d a longer one", fleet, circles, shorter, usual, asLong, planned, longer)
		}
	}
}
