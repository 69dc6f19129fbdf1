package advice

import (
	"time"

	"mete/internal/dataset"
	"mete/internal/ledger"
)

// Under the checksum rule a piece is taken on the claim of a reader whose turn it is.
// Claims out of turn are ignored, or any liar could poison every piece.

// lateTurns is how many readers of a piece have a turn in the second half of the download, if somebody lies. What is missing
// by then has often been read in the place of a liar, and junk from the liars in between must not hide that.
const lateTurns = 8

// Credible reports whether bytes with this root are worth storing as a piece.
func (a *Advisor) Credible(i int, root dataset.Hash) bool {
	if v := a.View; v.Sure(i) || !v.Provisional(i) {
		return !v.Sure(i) || root == v.Truth(i)
	}
	return a.claimedInTurn(i, &root)
}

// claimedInTurn reports whether a reader whose turn it is has claimed a piece, with this root if one is given.
// Others may have passed over a reader that this peer has no reason to suspect, so the longer it starves, the further it looks.
func (a *Advisor) claimedInTurn(i int, root *dataset.Hash) bool {
	v, l := a.View, a.View.Ledger
	// Each peer exposes other liars, and until a checksum fails the fleet replaces only those that all know of.
	discredited := l.Convicted
	if v.Doubted(i) {
		discredited = l.Exposed
	}
	if leading, _ := l.Leading(i); len(l.Tallies(i)) == 0 || leading == nil && v.Doubted(i) { // or the whole order would be walked for junk
		return false
	}
	_, starved := a.Swarm.Starving()
	turns := 1 << max(min(int(starved/(2*time.Second)), maxStall), a.stall)
	if l.Liars() > 0 && 2*v.Progress().Held > v.Pieces() {
		turns = max(turns, lateTurns)
	}
	if a.pass > 0 {
		if a.claimedInPass(i, root, a.passesOver(i)+turns-1) {
			return true
		}
		turns++ // for a reader in the place of a liar that only it has seen
	}
	for _, peer := range v.Order.Readers(i) {
		if discredited(peer) {
			continue
		}
		t := l.VoteOf(i, peer)
		if isFor(t, root) {
			return true
		}
		if t != nil && !l.Exposed(peer) || !a.Suspect(peer) {
			if turns--; turns == 0 {
				break
			}
		}
	}
	return false
}

// claimedInPass reports whether a piece's reader in one of so many passes has claimed it. Suspects take up no pass.
func (a *Advisor) claimedInPass(i int, root *dataset.Hash, passes int) bool {
	for pass := 1; passes > 0 && pass < a.job.Peers; pass++ {
		peer := a.View.Order.PassReader(i, pass)
		if !a.View.Ledger.Exposed(peer) && isFor(a.View.Ledger.VoteOf(i, peer), root) {
			return true
		} else if !a.Suspect(peer) {
			passes--
		}
	}
	return false
}

// isFor reports whether there is a vote, and it is for this root if one is given.
func isFor(vote *ledger.Tally, root *dataset.Hash) bool {
	return vote != nil && (root == nil || vote.Root == *root)
}
