package advice

import (
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
)

// Under the checksum rule one reader of each piece is enough, until somebody lies. From then on the
// fleet makes passes: in pass j, each piece is read and signed for by its j-th reader that is not known
// to lie. An honest one contradicts the forger, gossip finds the forgery, and only that piece moves again.
//
// A silent reader is not replaced in a pass. It may yet sign a forgery, so that would not shorten
// the longest run of liars at the head of an order.
type passes struct {
	depth int           // passes so far, counting the first reading
	quiet time.Duration // since when a mismatch has stood with nothing read, stored or hashed
	liars int           // exposed, as of then
}

// Depth is how many readers of each piece this peer wants to hear from.
func (a *Advisor) Depth() int { return a.depth }

// updateDepth makes a second pass as soon as a lie is proved, so that it runs beside the download.
// Each further one waits for the last to have had its effect.
func (a *Advisor) updateDepth() {
	v := a.View
	if a.job.Rule != job.Checksum || !v.Alarmed() || v.Unchecked() == 0 {
		return
	}
	mismatched := false
	for i := range v.Unfinished() {
		if mismatched = v.Mismatched(i); mismatched {
			break
		}
	}
	if !mismatched || len(a.Account.Reads()) > 0 || v.Ledger.Liars() != a.liars || a.Gossip.Behind() {
		a.quiet, a.liars = a.now, v.Ledger.Liars()
	}
	least, _ := a.Gossip.BatchWaits()
	if a.depth == 1 || a.now-a.quiet > 2*time.Second+2*least && a.depth < a.job.Peers {
		a.depth, a.quiet, a.stale = a.depth+1, a.now, true
	}
}

// inPass reports whether a pass has this peer read a piece, and at what rank.
func (a *Advisor) inPass(i int) (rank int, ok bool) {
	v := a.View
	if a.depth == 1 || !v.Provisional(i) || v.Sure(i) {
		return 0, false
	}
	ahead := 0
	for rank, peer := range v.Order.Readers(i) {
		if peer == a.self {
			return rank, true
		}
		if !v.Ledger.Exposed(peer) {
			if ahead++; ahead == a.depth {
				break
			}
		}
	}
	return 0, false
}

// Credible reports whether bytes with this root are worth storing as a piece.
func (a *Advisor) Credible(i int, root dataset.Hash) bool {
	if v := a.View; v.Sure(i) || !v.Provisional(i) {
		return !v.Sure(i) || root == v.Truth(i)
	}
	return a.claimedInTurn(i, &root)
}

// claimedInTurn reports whether an unexposed reader whose turn it is has claimed a piece, with this root if one is
// given. Claims out of turn are ignored, or any liar could poison every piece. Others may have passed over
// a reader that this peer has no reason to suspect, so the longer it starves, the further it looks.
func (a *Advisor) claimedInTurn(i int, root *dataset.Hash) bool {
	l := a.View.Ledger
	if leading, _ := l.Leading(i); leading == nil { // or the whole order would be walked for the exposed liars' junk
		return false
	}
	_, starved := a.Swarm.Starving()
	turns := a.depth + 1<<max(min(int(starved/(2*time.Second)), maxStall), a.stall) - 1
	for _, peer := range a.View.Order.Readers(i) {
		if l.Exposed(peer) {
			continue
		}
		t := l.VoteOf(i, peer)
		if t != nil && (root == nil || t.Root == *root) {
			return true
		}
		if t != nil || !a.Suspect(peer) {
			if turns--; turns == 0 {
				break
			}
		}
	}
	return false
}
