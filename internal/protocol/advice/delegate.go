package advice

import (
	"slices"

	"mete/internal/bitset"
	"mete/internal/protocol/verify"
)

// delegation is the reads that have changed hands between a member that would be late and its neighbours.
// Package swarm decides when. It is only for rules under which it does not matter who reads a piece.
type delegation struct {
	shed, adopted bitset.Set
	favours       int  // pieces adopted so far
	held          bool // see Hold
}

// Unread is how many pieces this peer has yet to read, or is reading, and has not handed on.
func (a *Advisor) Unread() int {
	n := len(a.queue)
	for _, i := range a.Account.Reads() {
		if !a.shed.Has(i) {
			n++
		}
	}
	return n
}

// Awaiting reports whether this peer's reads wait for the vault or the disk.
func (a *Advisor) Awaiting() bool {
	return len(a.Account.Reads()) > 0 || len(a.queue) > 0 && a.blocked && !a.hasRoom()
}

// Hold puts off further reads, or lets them go on.
func (a *Advisor) Hold(hold bool) { a.held = hold }

// Shed gives up as many as count of the least urgent duties, and returns their pieces. They come back if this peer stalls.
func (a *Advisor) Shed(count int) (pieces []int) {
	for last := len(a.queue) - 1; last >= 0 && len(pieces) < count && a.maySpare(); last-- {
		d := a.queue[last]
		if d.spare || a.View.Kind(d.piece) != verify.Single {
			break
		}
		if a.queue = a.queue[:last]; !a.Account.Reading(d.piece) && a.giveUp(d.piece) {
			pieces = append(pieces, d.piece)
		}
	}
	slices.Sort(pieces)
	return pieces
}

// ShedBegun is Shed for reads that are under way. Those go on until a copy comes.
func (a *Advisor) ShedBegun(count int) (pieces []int) {
	for _, i := range slices.Backward(a.Account.Reads()) {
		if len(pieces) < count && a.maySpare() && a.giveUp(i) {
			pieces = append(pieces, i)
		}
	}
	slices.Sort(pieces)
	return pieces
}

func (a *Advisor) giveUp(i int) bool {
	if !a.View.Wanted().Has(i) || a.shed.Has(i) || a.View.Kind(i) != verify.Single {
		return false
	}
	a.shed.Add(i)
	a.adopted.Remove(i)
	return true
}

// Reclaim undoes Shed.
func (a *Advisor) Reclaim(pieces []int) {
	var duties []duty
	for _, i := range pieces {
		if a.shed.Has(i) {
			a.shed.Remove(i)
			a.adopted.Put(i, !a.Leads(i))
			duties = append(duties, duty{piece: i})
		}
	}
	a.queue, a.blocked, a.stale = append(a.queue, duties...), true, true
}

// roomToAdopt is how many more pieces this peer may adopt: what its credit covers beyond its duties.
// Where peers may lie it is a quarter of a share at most, which leaves enough for a job with all f dead.
func (a *Advisor) roomToAdopt() float64 {
	if a.job.Rule.Signed() || !a.started || a.outage {
		return 0
	}
	each := float64(a.job.Layout.Chunks()) / float64(a.View.Pieces())
	room := float64(a.Account.Credit()-a.Account.Spent())/each - float64(len(a.queue))
	if a.job.Declaration.Byzantine {
		room = min(room, a.job.Share()/4/each-float64(a.favours))
	}
	return room
}

// Obliged is how much of its room for adopted pieces this peer has used, from 0 to 1.
func (a *Advisor) Obliged() float64 {
	if room := a.roomToAdopt(); room >= 1 {
		return float64(a.favours) / (float64(a.favours) + room)
	}
	return 1
}

// Adopt puts a neighbour's pieces before this peer's own duties, and reports false if there is no room for them.
func (a *Advisor) Adopt(pieces []int) bool {
	if float64(len(pieces)) > a.roomToAdopt() {
		return false
	}
	var duties []duty
	for _, i := range pieces {
		if !a.adopted.Has(i) && a.View.Kind(i) == verify.Single {
			a.adopted.Add(i)
			a.shed.Remove(i)
			duties = append(duties, duty{piece: i})
		}
	}
	a.queue, a.favours, a.blocked, a.stale = slices.Insert(a.queue, 0, duties...), a.favours+len(duties), true, true
	return true
}

// A follower reads for nobody.

func (f *Follower) Unread() int         { return 0 }
func (f *Follower) Awaiting() bool      { return false }
func (f *Follower) Hold(bool)           {}
func (f *Follower) Obliged() float64    { return 1 }
func (f *Follower) ShedBegun(int) []int { return nil }
