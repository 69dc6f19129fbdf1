package advice

import (
	"mete/internal/bitset"
	"mete/internal/protocol/verify"
)

// Under --exact-reads a convict lowers the quorums, but only once the piece that it lied about has a quorum. So the
// fleet reads such pieces first, and as deep as it takes. For all other pieces it expects that the convicts will be struck.
type strikes struct {
	doomed       bitset.Set // peers that are struck, or are expected to be
	grounds      bitset.Set // the pieces that they lied about
	outnumbering int        // the other voters that will then settle a piece, or 0 if nobody is doomed
}

func newStrikes(v *verify.View) strikes {
	return strikes{doomed: bitset.New(v.Job.Peers), grounds: bitset.New(v.Pieces())}
}

func (a *Advisor) updateStrikes() {
	v, count := a.View, 0
	if !v.Ledger.Strikes() {
		return
	}
	clear(a.grounds)
	for peer := range a.job.Peers {
		doomed := v.Ledger.Convicted(peer)
		if i, ok := v.Grounds(peer); ok {
			doomed = v.Kind(i) == verify.Quorum
			a.grounds.Put(i, doomed)
		}
		a.stale = a.stale || doomed != a.doomed.Has(peer)
		if a.doomed.Put(peer, doomed); doomed {
			count++
		}
	}
	if a.outnumbering = 0; count > 0 {
		a.outnumbering = v.Ledger.Outnumbering(count)
	}
}

// lowered reports whether strikes are expected to lower the quorum of a piece. Any piece with two roots may be another peer's grounds.
func (a *Advisor) lowered(i int) bool {
	return a.outnumbering > 0 && !a.grounds.Has(i) && len(a.View.Ledger.Tallies(i)) < 2
}
