package advice

import (
	"time"

	"mete/internal/bitset"
	"mete/internal/protocol/verify"
)

// Under --exact-reads a convict lowers the quorums, but only once the piece that it lied about has a quorum. So the
// fleet reads such pieces first, and as deep as it takes. For all other pieces it expects that the convicts will be struck.
type strikes struct {
	doomed       bitset.Set // peers that are struck, or are expected to be
	grounds      bitset.Set // the pieces that they lied about
	outnumbering int        // the other voters that will then settle a piece, or 0 if nobody is doomed

	// While convictions are pouring in, most reads beyond a quiet night's will turn out to be needless, so they wait.
	catching time.Duration // until when
	renewAt  int           // the number of doomed peers above which the wait begins again
}

// mostRenewals bounds that wait, in patiences, against liars that get caught one by one.
const mostRenewals = 8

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
			if doomed && v.Wanted().Has(i) { // a conviction is upheld only by a piece that is held
				a.urgent.Add(i)
			}
		}
		a.stale = a.stale || doomed != a.doomed.Has(peer)
		if a.doomed.Put(peer, doomed); doomed {
			count++
		}
	}
	if a.outnumbering = 0; count > 0 {
		a.outnumbering = v.Ledger.Outnumbering(count)
	}
	if count > a.renewAt {
		a.catching, a.renewAt = a.now+a.patience(), count+a.job.Liars/mostRenewals
	} else if a.catching != 0 && a.now >= a.catching {
		a.catching, a.stale = 0, true
	}
}

// lowered reports whether strikes are expected to lower the quorum of a piece. Any piece with two roots may be another peer's grounds.
func (a *Advisor) lowered(i int) bool {
	return a.outnumbering > 0 && !a.grounds.Has(i) && len(a.View.Ledger.Tallies(i)) < 2
}
