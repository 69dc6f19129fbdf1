package gossip

import (
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/wire"
)

const (
	paceEvery = 500 * time.Millisecond
	// spareBatches is how many batches the liars may have between them, beyond twice those of honest peers.
	// Each costs every peer a signature check. But an honest peer that reads slowly signs more often than the rest.
	spareBatches = 2048
)

// A pace keeps the liars' claims in proportion to those of honest peers. The ledger's quota is what an honest peer
// signs in the worst case, which can be hundreds of times what it usually does. Liars that used it all would fill every link.
// So the signers that are far ahead of the fleet wait, and share one batch in each paceEvery.
type pace struct {
	claims, batches int        // a signer that has so many of either is ahead
	ahead           bitset.Set // the series that are not fetched for that reason
	unheard         bitset.Set // by signer; see HoldsBack
	paced           time.Duration
	favoured        int // the signer that last had the shared batch
}

func newPace(j *job.Job) pace {
	return pace{ahead: bitset.New(int(wire.NoteKinds) * j.Peers), unheard: bitset.New(j.Peers), paced: never}
}

// keepPace measures the fleet again, if it is time.
func (g *Gossip) keepPace() {
	if !g.job.Rule.Signed() || g.now-g.paced < paceEvery {
		return
	}
	l := g.View.Ledger
	g.paced, g.claims, g.batches = g.now, 2*g.honest(l.Claims)+g.freeClaims(), 2*g.honest(l.Batches)+spareBatches/max(g.job.Liars, 1)+4
	first, shared := g.favoured+1, false
	for n := range g.job.Peers {
		signer := (first + n) % g.job.Peers
		series := g.series(wire.NoteID{Kind: wire.ClaimsNote, Peer: signer})
		offered := func(l *link) bool { return int(l.theirs[series]) > g.next(series).Seq }
		if g.checkPace(signer); !shared && g.ahead.Has(series) && slices.ContainsFunc(g.links, offered) {
			g.ahead.Remove(series)
			g.favoured, shared = signer, true
		}
	}
}

// honest returns a count that some honest peer has reached.
func (g *Gossip) honest(count func(peer int) int) int {
	counts := make([]int, g.job.Peers)
	for peer := range counts {
		if !g.View.Ledger.Exposed(peer) {
			counts[peer] = count(peer)
		}
	}
	slices.Sort(counts)
	return counts[len(counts)-1-max(g.job.Liars-g.View.Ledger.Liars(), 0)]
}

// freeClaims is how many claims of any signer are fetched, however far behind the others are.
func (g *Gossip) freeClaims() int { return g.View.Ledger.PlannedClaims()*5/4 + 8 }

// checkPace decides whether a signer is ahead.
func (g *Gossip) checkPace(signer int) {
	if g.paced == never {
		return
	}
	l, most := g.View.Ledger, g.claims
	if l.Exposed(signer) {
		most = g.View.Pieces()/g.job.Peers + 1 // those who have not seen it lie may take pieces on its word
	}
	claims := l.Claims(signer)
	repetitive := 2*l.Repeats(signer) > claims // a peer that has lost its disk may make each claim twice
	ahead := claims >= most || l.Batches(signer) >= g.batches || repetitive
	g.ahead.Put(g.series(wire.NoteID{Kind: wire.ClaimsNote, Peer: signer}), ahead)
	g.unheard.Put(signer, ahead || g.unheard.Has(signer) && 3*claims > 2*most)
}

// HoldsBack reports whether a signer is ahead, or was and the fleet has yet to gain much on it.
// Nobody can count on such a reader, since its claims do not get through.
func (g *Gossip) HoldsBack(signer int) bool { return g.unheard.Has(signer) }
