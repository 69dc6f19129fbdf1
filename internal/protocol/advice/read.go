package advice

import (
	"slices"
	"time"

	"mete/internal/protocol/swarm"
	"mete/internal/protocol/verify"
)

// read starts as many of the queued duties as the budget allows.
func (a *Advisor) read() {
	if a.blocked = false; !a.lookedAround() {
		return
	}
	kept, slice := 0, a.View.Slice()
	for n, d := range a.queue {
		if slice.Spent() { // those that were refused go to the back, or they would take every slice
			a.queue = slices.Concat(a.queue[n:], a.queue[:kept])
			return
		}
		if a.blocked = !a.hasRoom() || a.early(d.piece); a.blocked {
			copy(a.queue[n-kept:], a.queue[:kept]) // the rest may be long, and stays where it is
			a.queue = a.queue[n-kept:]
			return
		}
		if !a.attend(d) {
			a.queue[kept] = d
			kept++
		}
	}
	a.queue = a.queue[:kept]
}

// attend reports whether a duty is dealt with, or must be tried again later.
func (a *Advisor) attend(d duty) (done bool) {
	v, i := a.View, d.piece
	if v.Sure(i) && a.wantsClaim(i) {
		a.Gossip.Claim(i)
	}
	switch {
	case v.Settled(i) || a.Account.Reading(i) || !v.Readable(i) && !v.Busy(i):
		return true
	case v.Busy(i) || a.awaits(d):
		return false
	case a.job.Seats && v.Kind(i) != verify.Page && !a.Swarm.Briefed(): // this peer may yet lose its seat
		return false
	}
	if _, still := a.duty(i); !still {
		return true
	}
	if (a.savesForPasses(d) || !a.Account.Read(i)) && (a.stall == 0 || !a.Account.Overdraw(i)) {
		return false
	}
	if _, pass := a.inPass(i); pass {
		a.forGuesses += int64(a.job.Layout.Piece(i).Chunks)
	}
	a.begun, a.lastBegun = a.begun+1, i
	if a.began[i] = a.now; d.rank == 0 {
		a.led = a.now
	}
	a.Changed(i)
	return true
}

// awaits reports whether to leave a piece to the neighbours for now. The word of one delays a read
// by about as long as reading takes. Only if all agree is the fleet taken to be past this piece.
func (a *Advisor) awaits(d duty) bool {
	v, i := a.View, d.piece
	if _, pass := a.inPass(i); pass || a.unbacked(i) {
		return false // what is wanted is a claim
	}
	bySome, byAll := a.Swarm.Offered(i)
	switch {
	case byAll && a.stall < 2 && !a.lacksQuorum(i):
	case !bySome || !a.pullable.Has(i) || !v.Wanted().Has(i):
		return false
	default:
		if _, ok := a.deferred[i]; !ok {
			a.deferred[i] = a.now
		}
		if a.now-a.deferred[i] > a.offerWait() && !(v.Sure(i) && v.Kind(i) == verify.Quorum && a.stall == 0) {
			return false
		}
	}
	a.urgent.Put(i, !d.spare && !a.cutOff)
	return true
}

// lacksQuorum reports whether the fleet has yet to settle a piece that needs a quorum. Its readers offer it before then,
// and a peer's few chosen neighbours may all be among those.
func (a *Advisor) lacksQuorum(i int) bool {
	return a.View.Kind(i) == verify.Quorum && !a.View.Sure(i) && a.Gossip.Current()
}

// offerWait is how long one neighbour's offer puts off a read. In a short job a liar could make much of that.
func (a *Advisor) offerWait() time.Duration {
	if a.job.Liars > 0 {
		return a.Swarm.Hasten(offerWait)
	}
	return offerWait
}

// lookedAround holds the first reads back until the neighbours have said what they have, so that
// a peer that comes late pays for nothing. After a pause its links have said so once already, but long ago.
func (a *Advisor) lookedAround() bool {
	if a.awake == never {
		return true
	}
	waited, greeting := a.now-a.awake, a.Swarm.Greeting()
	switch {
	case waited < settleIn && (greeting != swarm.SomeAtWork && !a.inFormedCrew() || a.started):
		return false
	case waited < a.patience() && (greeting == swarm.Unanswered || a.Gossip.Catching() && a.View.Ledger.Batches(a.View.Self) == 0 && a.late()):
		return false // either end may only be short of a processor
	case waited < 3*a.patience() && greeting == swarm.AllFinished && !a.View.Complete():
		return false // liars can say so too, but one honest peer at work ends the wait
	}
	a.awake, a.started, a.stale, a.led = never, true, true, a.now
	return true
}

// late reports whether the neighbours offer most of the pieces.
func (a *Advisor) late() bool { return 2*a.Swarm.Seen().Count(0, a.View.Pieces()) > a.View.Pieces() }
