package adversary

import (
	"slices"

	"mete/internal/job"
	"mete/internal/wire"
)

const (
	needles    = 4  // pieces that are forged in earnest
	decoyRanks = 12 // a claim further down the order than this starts no dispute
)

// bury forges the pieces that the liars hold best, so that the checksum fails.
// Wherever else a liar has an early turn it signs junk, and each of those disputes
// must be chased too. A seal leaves nothing to dispute, so there the decoys are doubts.
func bury(l *liar) {
	var forged []int
	for _, t := range l.turns[l.self] {
		if t.rank < l.run[t.piece] && slices.Contains(l.weakest[:min(needles, l.pieces)], t.piece) {
			forged = append(forged, t.piece)
		}
	}
	l.forge(forged)
	l.oblige(l.ranked(1)) // so that the file fills, and the mismatch comes soon
	l.claim(l.ranked(max(decoyRanks, l.quorum)), l.junk)
	if l.job.Rule == job.Seal {
		l.onGreet = append(l.onGreet, func(c *Link) { c.send(&wire.Doubt{Piece: l.rand.IntN(l.pieces)}) })
	}
}
