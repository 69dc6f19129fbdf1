package watch

import (
	"testing"
	"time"
)

func TestARareCheckInALargeFleetStaysRare(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for peers := 30; peers <= 1000; peers++ {
		if p := (Pace{year, peers}); p.Signs() != year || p.Distrust() < year {
			t.Fatalf("%d peers check every %v, and distrust for %v", peers, p.Signs(), p.Distrust())
		}
	}
}
