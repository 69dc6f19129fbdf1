package advice

import (
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/protocol/verify"
)

// delegation is the reads that have changed hands between a slow member and its faster neighbours.
// Package swarm decides when. It is only for rules under which it does not matter who reads a piece.
type delegation struct {
	shed, adopted bitset.Set
	favours       int // pieces adopted so far

	reads     int           // pieces read in this run
	firstRead time.Duration // when the first of those was begun
}

// leastBacklog is the reading time that is not worth handing over.
const leastBacklog = 250 * time.Millisecond

// Reading reports whether this peer has duties, or reads under way.
func (a *Advisor) Reading() bool { return len(a.queue)+len(a.Account.Reads()) > 0 }

// Excess is how many of its duties this peer would not have read within some time, at its pace so far.
func (a *Advisor) Excess(within time.Duration) int {
	if a.job.Rule.Signed() || a.reads == 0 || a.stall > 0 {
		return 0
	}
	pace := float64(a.reads) / max(a.now-a.firstRead, time.Millisecond).Seconds()
	return max(len(a.queue)-int(pace*max(within, leastBacklog).Seconds()), 0)
}

// Shed gives up as many as count of the least urgent duties, and returns their pieces. They come back if this peer stalls.
func (a *Advisor) Shed(count int) (pieces []int) {
	for last := len(a.queue) - 1; last >= 0 && len(pieces) < count; last-- {
		d := a.queue[last]
		if d.spare || a.adopted.Has(d.piece) || a.View.Kind(d.piece) != verify.Single {
			break
		}
		a.queue = a.queue[:last]
		if a.View.Wanted().Has(d.piece) && !a.Account.Reading(d.piece) {
			a.shed.Add(d.piece)
			pieces = append(pieces, d.piece)
		}
	}
	slices.Sort(pieces)
	return pieces
}

// Reclaim undoes Shed.
func (a *Advisor) Reclaim(pieces []int) {
	for _, i := range pieces {
		a.shed.Remove(i)
	}
	a.stale, a.pressing = true, true
}

// Adopt puts a neighbour's pieces before this peer's own duties. It reports false if the credit would not cover both.
// Where peers may lie it spends a quarter of a share at most, which leaves enough for a job with all f dead.
func (a *Advisor) Adopt(pieces []int) bool {
	each := float64(a.job.Layout.Chunks()) / float64(a.View.Pieces())
	if a.job.Rule.Signed() || !a.started ||
		float64(len(a.queue)+len(pieces))*each > float64(a.Account.Credit()-a.Account.Spent()) ||
		a.job.Declaration.Byzantine && float64(a.favours+len(pieces))*each > a.job.Share()/4 {
		return false
	}
	var duties []duty
	for _, i := range pieces {
		if !a.adopted.Has(i) && a.View.Kind(i) == verify.Single {
			a.adopted.Add(i)
			duties = append(duties, duty{piece: i})
		}
	}
	a.queue, a.favours, a.blocked, a.stale = slices.Insert(a.queue, 0, duties...), a.favours+len(duties), true, true
	return true
}
