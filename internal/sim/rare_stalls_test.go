package sim

import "testing"

// Node 29 has a downlink of 2 kB/s. It called ever more neighbours, whose tables of seats left no room for pieces.
func TestANodeWithAFullDownlinkDoesNotCallForMoreTables(t *testing.T) {
	t.Parallel()
	playSeated(t, DrawSeats(530003094, 0, 12))
}

// Node 12 did the same, but got just enough pieces never to count as stalled.
func TestADripThroughAFullDownlinkDoesNotLastAllNight(t *testing.T) {
	t.Parallel()
	playSeated(t, DrawSeats(530000886, 0, 12))
}

// Follower 33 is alone in its zone. All six members of its region lie, and its two neighbours feed it a steady drip.
func TestAFollowerOnADripProbesPastTheLiarsNearIt(t *testing.T) {
	t.Parallel()
	run(t, DrawFollowers(DrawPlaces(520001140, 0), 24))
}
