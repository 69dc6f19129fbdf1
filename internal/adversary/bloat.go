package adversary

import (
	"time"

	"mete/internal/wire"
)

// mostBatches is far past any honest signer's, and within what a NoteID can name.
const mostBatches = 1 << 15

// bloat signs full batches that each repeat all but one claim of the last. None
// contradicts another, so the liar is never convicted. It works best on a peer
// that is up before the rest, and has nothing to check the claims against.
func bloat(l *liar) {
	if !l.job.Rule.Signed() {
		return
	}
	next := 0
	l.besiege(&l.swarm, squatters, 2*time.Second)
	l.every(2*TickEvery, func() {
		last := next
		if last == min(l.pieces, mostBatches) {
			return
		}
		next++
		if _, signed := l.claimed[last]; !signed {
			l.claimed[last] = l.junk(last)
		}
		l.nextBatch(func(int) (claims []wire.Claim) {
			for i := max(last+1-l.job.LongestBatch(), 0); i <= last; i++ {
				claims = append(claims, wire.Claim{Piece: i, Root: l.claimed[i]})
			}
			return claims
		})
	})
}
