package advice

import (
	"iter"

	"mete/internal/bitset"
	"mete/internal/protocol/verify"
)

// Where the way between regions is thin, the operator may have a region read a whole copy for itself. Its members then count
// only each other as readers, and have more credit. That is advice like any other: the gate still goes by the whole fleet's orders.

// A region is the members that read such a copy. It is the zero value otherwise.
type region struct {
	local   bitset.Set // by peer
	leaders []uint16   // by piece, an index into Config.Region
}

func (a *Advisor) initRegion() {
	if len(a.Region) == 0 {
		return
	}
	a.local = bitset.New(a.job.Peers)
	for _, peer := range a.Region {
		a.local.Add(peer)
	}
	a.leaders = a.job.FirstReadersAmong(a.Region, func(i int) bool { return a.local.Has(a.View.Order.First(i)) })
}

// readers yields the ranks and the peers that are expected to read a piece, in turn.
func (a *Advisor) readers(i int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		regional := a.local != nil && a.View.Kind(i) != verify.Quorum // the seal's pages too, as the region takes nothing from abroad
		next, leader := 0, noSeat
		// The fleet's first reader stays the first in its own region, as other regions may be waiting for it.
		if regional && a.View.Kind(i) != verify.Page && !a.local.Has(a.View.Order.First(i)) {
			if next, leader = 1, a.Region[a.leaders[i]]; !yield(0, leader) {
				return
			}
		}
		for _, peer := range a.View.Order.Readers(i) {
			if !regional || a.local.Has(peer) && peer != leader {
				if next++; !yield(next-1, peer) {
					return
				}
			}
		}
	}
}

// tooManySuspects reports whether far more of the readers are suspect than can be faulty.
// With all f really gone, a few wrong guesses must not tip the balance. Nor must one
// convict, however small the fleet, since a damaged read is enough to make one.
func (a *Advisor) tooManySuspects() bool {
	suspects, readers := a.count, a.job.Peers
	if a.local != nil {
		suspects, readers = 0, len(a.Region)
		for _, peer := range a.Region {
			if a.Suspect(peer) {
				suspects++
			}
		}
	}
	faulty := (a.job.Faulty*readers + a.job.Peers - 1) / a.job.Peers
	return suspects > faulty+max((readers-faulty)/8, min(a.condemned, 1))
}
