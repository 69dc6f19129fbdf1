package hostile

import (
	"slices"

	"mete/internal/order"
)

// victim is the honest peer that all allies pick on.
func (l *liar) victim() int {
	for _, peer := range l.shared("victim").Perm(l.job.Peers) {
		if !l.allied.Has(peer) {
			return peer
		}
	}
	return l.cfg.Self
}

// A prospect is a piece, and the allies among its first readers who would sign for a forgery.
type prospect struct {
	piece, strength int
	signers         []int
}

// prospects ranks the pieces, the most promising first. Where a quorum is needed
// that is how near the allies come to one; elsewhere, how many of them stand at
// the head of the order.
func (l *liar) prospects() []prospect {
	j := l.job
	orders := order.New(j.ID, j.Peers)
	table := j.QuorumTable()
	hopeless := table.Quiet() / 2
	all := make([]prospect, j.Layout.Pieces())
	for i := range all {
		best, byQuorum := prospect{piece: i, strength: -j.Peers}, j.ByQuorum(j.Layout.Piece(i).File)
		var allies []int
		for rank, peer := range orders.Readers(i) {
			if l.allied.Has(peer) {
				allies = append(allies, peer)
			} else if !byQuorum {
				break
			}
			strength := len(allies)
			if byQuorum {
				strength -= table.Need(max(rank+1, table.Quiet()))
			}
			if strength > best.strength {
				best.strength, best.signers = strength, allies
			}
			if rank >= table.Quiet() && strength < -hopeless-4 {
				break
			}
		}
		all[i] = best
	}
	slices.SortStableFunc(all, func(a, b prospect) int { return b.strength - a.strength })
	return all
}

// weakest returns the n most promising pieces, and those of them that this liar should sign.
func (l *liar) weakest(n int) (pieces, signing []int) {
	all := l.prospects()
	return l.parts(all[:min(n, len(all))])
}

// ladder returns a piece for each number of allies at the head of an order, with
// no ally in two of them. Each then outlasts the one before by a round.
func (l *liar) ladder() (pieces, signing []int) {
	var rungs []prospect
	spent := map[int]bool{}
	for _, o := range l.prospects() {
		taken := len(rungs) > 0 && rungs[len(rungs)-1].strength == o.strength
		if len(o.signers) > 0 && !taken && !slices.ContainsFunc(o.signers, func(peer int) bool { return spent[peer] }) {
			rungs = append(rungs, o)
			for _, peer := range o.signers {
				spent[peer] = true
			}
		}
	}
	return l.parts(rungs)
}

func (l *liar) parts(chosen []prospect) (pieces, signing []int) {
	for _, o := range chosen {
		pieces = append(pieces, o.piece)
		if slices.Contains(o.signers, l.cfg.Self) {
			signing = append(signing, o.piece)
		}
	}
	return pieces, signing
}
