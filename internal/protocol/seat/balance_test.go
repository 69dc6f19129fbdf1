package seat

import (
	"slices"
	"testing"
	"time"

	"mete/internal/place"
	"mete/internal/wire"
)

func TestAZoneWithFewHoldersTakesYoungSeatsFromTheOneWithMost(t *testing.T) {
	t.Parallel()
	const holders = "aaaaaaaabbcd" // the region of each
	for _, beats := range []int64{1, youngBeats} {
		for region, due := range map[string][]int{"a": nil, "b": {5}, "c": {7, 4}, "d": {6, 3}} {
			table := linkedTable(1, false)
			table.Seats, table.seats, table.Needed, table.Node.Place.Region = len(holders), table.seats[:len(holders)], 9, region
			said := &wire.Seats{Beats: append(slices.Repeat([]int64{beats}, len(holders)), 0)}
			for seat, at := range holders {
				said.Holders = append(said.Holders, wire.Holder{Seat: seat, Term: 1, ID: 2, Node: wire.Node{Place: place.Place{Region: string(at)}}})
			}
			table.SetTime(time.Millisecond, time.Millisecond)
			table.Receive(1, said)
			table.SetTime(time.Second, time.Second)
			if table.Tick(); due == nil || beats == youngBeats {
				due = []int{None}
			}
			if !slices.Contains(due, table.own) {
				t.Errorf("after %d beats, a node of region %s has seat %d, want one of %v", beats, region, table.own, due)
			}
		}
	}
}
