package sim

import (
	"testing"
	"time"
)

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

// The same fleet, with other data and delays. Only the backstop's probe, ten minutes in, used to find an honest member.
func TestAFollowerOnADripSoonAsksMembersElsewhere(t *testing.T) {
	t.Parallel()
	for other := range uint64(2) {
		c := DrawFollowers(DrawPlaces(520001140, 0), 24)
		c.Seed += 1 + other
		within(t, "minutes", float64(run(t, c).Time)/float64(time.Minute), 3)
	}
}

// Peer 2 has let the others go before peer 5 dies, and never heard 5 finish. They are still there, and can say that it did.
func TestAPartnerThatStillWaitsIsToldOfThoseThatHaveFinishedAndGone(t *testing.T) {
	t.Parallel()
	run(t, Draw(740001502, 0))
}

// Peer 1 dies unheard. Its port refuses peer 3, which then finishes while its call still seems open. Peer 1 cannot have heard that.
func TestAPartnerWhosePortHasRefusedIsNotToldOnAnOldCall(t *testing.T) {
	t.Parallel()
	run(t, Draw(910028828, 0))
}
