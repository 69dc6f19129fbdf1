package mesh

import (
	"slices"
	"testing"
	"time"
)

func TestNextPeriod(t *testing.T) {
	const ms = time.Millisecond
	flows := func(count int, bytes int64) []int64 { return slices.Repeat([]int64{bytes}, count) }
	for name, c := range map[string]struct {
		from, want time.Duration
		flows      []int64 // bytes in a second
	}{
		"no links":                    {100 * ms, 0, nil},
		"only gossip":                 {100 * ms, 0, flows(20, 1000)},
		"slow links begin short":      {0, shortestBeat, flows(12, 80_000)},
		"and lengthen by steps":       {25 * ms, 50 * ms, flows(12, 80_000)},
		"up to the longest":           {100 * ms, 100 * ms, flows(12, 80_000)},
		"faster ones shorten at once": {100 * ms, 25 * ms, flows(12, 400_000)},
		"fast ones have none":         {100 * ms, 0, flows(12, 2_000_000)},
		"nor has one among slow ones": {100 * ms, 0, append(flows(30, 10_000), 2_000_000)},
	} {
		if got := nextPeriod(c.from, c.flows, time.Second); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

// Flows that move one window a beat are slow only because of the beat.
func TestABeatThatHoldsFlowsBackEnds(t *testing.T) {
	const smallestWindow = 15_000
	for count := 1; count <= 16; count++ {
		period := longestBeat
		for range 4 {
			if period > 0 {
				period = nextPeriod(period, slices.Repeat([]int64{smallestWindow}, count), period)
			}
		}
		if period != 0 {
			t.Errorf("%d flows are still held to a beat of %v", count, period)
		}
	}
}
