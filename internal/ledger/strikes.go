package ledger

import "math/bits"

// Under --exact-reads, a convict whose lie has been proved without this peer's own reads is struck. It is then known to be
// one of the declared liars, so fewer of those are left to vote for a forgery. That count is what makes a lowered quorum safe.
// Where the struck stand in an order never helps, because a vault can pick whom it misleads after the orders are drawn.
//
// The count fails if more members have bad reads than were declared, as behind a stale cache. As a second line of
// defence, the voters must also have half a quorum by prefix among the readers that are not struck. See journal/exact-reads.md.

// fewestOutnumbering keeps a single bad read from settling a piece, even once all the declared liars are struck.
const fewestOutnumbering = 2

// Strikes reports whether the job lets convicts lower its quorums.
func (v *View) Strikes() bool { return v.strikes }

// Strike counts a convict as one of the declared liars, and reports whether that is new. The caller must have
// proof that owes nothing to its own reads: two signed roots for one piece, or a quorum against the convict's word.
func (l *Ledger) Strike(peer int) bool {
	if !l.strikes || !l.Convicted(peer) || l.struck.Has(peer) {
		return false
	}
	l.struck.Add(peer)
	l.struckCount++
	return true
}

// Struck reports whether a peer counts as one of the declared liars.
func (v *View) Struck(peer int) bool { return v.struck.Has(peer) }

// Outnumbering is how many other voters outnumber the liars that are left, once so many are struck.
// More struck peers than may lie show that the declaration is false, and then they lower nothing.
func (v *View) Outnumbering(struck int) int {
	if struck > v.job.Liars {
		struck = 0
	}
	return max(v.job.Liars+1-struck, min(fewestOutnumbering, v.job.Liars+1))
}

// HalfQuorum is how many votes a lowered quorum needs among the first c readers that are not struck:
// most of them, and half of what twice as many readers would need.
func (v *View) HalfQuorum(c int) int { return max(c/2+1, (v.Table.Need(min(2*c, v.job.Peers))+1)/2) }

// loweredShortfall is how many more votes or strikes t needs, at the least, for a lowered quorum.
func (v *View) loweredShortfall(piece int, t *Tally) int {
	if lacks := v.Outnumbering(v.struckCount) - v.unstruck(t); lacks > 0 || v.struckCount == 0 {
		return lacks
	}
	readers, votes, least := 0, 0, v.Table.Quiet()
	for _, peer := range v.order.Readers(piece) {
		if v.Struck(peer) {
			continue
		}
		if readers++; t.VotedBy(peer) {
			votes++
		}
		need := v.HalfQuorum(readers)
		if least = min(least, need-votes); least <= 0 || need-t.Votes() >= least {
			break
		}
	}
	return least
}

// unstruck counts the voters for t that are not struck.
func (v *View) unstruck(t *Tally) (votes int) {
	if v.struckCount == 0 {
		return t.Votes()
	}
	if t.crowd != nil {
		v.order.Charge(len(t.crowd))
		for w, voters := range t.crowd {
			votes += bits.OnesCount64(voters &^ v.struck[w])
		}
		return votes
	}
	for _, peer := range t.Signers {
		if v.order.Charge(1); !v.Struck(int(peer)) {
			votes++
		}
	}
	return votes
}
