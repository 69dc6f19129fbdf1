package seat

import (
	"cmp"
	"slices"
	"time"

	"mete/internal/place"
)

// A zone's holders import a whole copy between them, so one that chance has left with few falls behind.
// At the start of a job, its other nodes therefore take seats from the zones that have most.
const (
	enoughInZone = 8
	youngBeats   = 50                     // a seat whose counter is below this is a few seconds old, and has done little
	calmFor      = 200 * time.Millisecond // after the rush for empty seats, so that most nodes see the same table
)

// spareFor returns the vacant seats that a zone should fill, in a job that has no work for all. That takes no wait, and
// unseats no holder, which would then stop exporting what it has read.
func (t *Table) spareFor(zone place.Place) (seats []int) {
	due := enoughInZone
	for n := range t.seats {
		if t.Heard(n) && t.seats[n].holder.Node.Place.WholeZone() == zone {
			due--
		}
	}
	for n := 0; n < t.Seats && len(seats) < due && !t.copyLives(); n++ {
		if !t.Heard(n) {
			seats = append(seats, n)
		}
	}
	return seats
}

// dueHere returns the seats that should move to this node's zone. All nodes work out the same moves from the same table.
func (t *Table) dueHere() (seats []int) {
	if t.taken < t.Seats {
		return t.spareFor(t.Node.Place.WholeZone())
	}
	young := func(n int) bool { return t.seats[n].count < youngBeats && !t.seats[n].holder.Finished }
	// A move must come before the old holder has read its part. So it is not put off by other zones' moves, which leave this one's as they were.
	if t.now-t.filled < max(calmFor, min(crossing*t.trip/2, t.Patience/2)) || t.balanced == t.changed || t.copyLives() {
		return nil
	}
	t.balanced = t.changed
	type zone struct {
		at    place.Place
		seats []int
	}
	own := &zone{at: t.Node.Place.WholeZone()}
	zones := []*zone{own}
	for n := range t.seats {
		at := t.seats[n].holder.Node.Place.WholeZone()
		i := slices.IndexFunc(zones, func(z *zone) bool { return z.at == at })
		if i < 0 {
			i, zones = len(zones), append(zones, &zone{at: at})
		}
		zones[i].seats = append(zones[i].seats, n)
	}
	fewer := func(a, b *zone) int {
		return cmp.Or(len(a.seats)-len(b.seats), cmp.Compare(a.at.Region, b.at.Region), cmp.Compare(a.at.Zone, b.at.Zone))
	}
	for {
		to, from := slices.MinFunc(zones, fewer), slices.MaxFunc(zones, fewer)
		last := len(from.seats) - 1
		if len(to.seats) >= min(last, enoughInZone) {
			return seats
		}
		n := from.seats[last]
		if from.seats, to.seats = from.seats[:last], append(to.seats, n); to == own && young(n) {
			seats = append(seats, n)
		}
	}
}
