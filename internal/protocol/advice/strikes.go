package advice

import (
	"mete/internal/bitset"
	"mete/internal/protocol/verify"
)

// A convict lowers the quorums only once the piece that it lied about has a quorum. So the fleet reads
// such pieces first, and as deep as it takes. For all others it expects that the convicts will be struck.
type strikes struct {
	doomed  bitset.Set // peers that are struck, or are expected to be
	grounds bitset.Set // the pieces that they lied about
}

func (a *Advisor) updateStrikes() {
	v := a.View
	if !v.Ledger.CountsStrikes() {
		return
	}
	grounds := bitset.New(v.Pieces())
	for peer := range a.job.Peers {
		doomed := v.Ledger.Convicted(peer)
		if i, ok := v.Grounds(peer); ok {
			doomed = v.Kind(i) == verify.Quorum
			grounds.Put(i, doomed)
		}
		a.stale = a.stale || doomed != a.doomed.Has(peer)
		a.doomed.Put(peer, doomed)
	}
	a.grounds = grounds
}

// lowers reports whether a reader is expected to lower the quorum of a piece. Any piece with two roots may be another peer's grounds.
func (a *Advisor) lowers(peer, i int) bool {
	return a.doomed.Has(peer) && !a.grounds.Has(i) && len(a.View.Ledger.Tallies(i)) < 2
}
