package adversary

import (
	"mete/internal/wire"
)

// bloat signs full batches that each repeat all but one claim of the last. None
// contradicts another, so the liar is never convicted. It works best on a peer
// that is up before the rest, and has nothing to check the claims against.
func bloat(l *liar) {
	if !l.job.Rule.Signed() {
		return
	}
	batch := func(last int) *wire.Claims {
		var claims []wire.Claim
		for i := max(last+1-wire.MaxClaims, 0); i <= last; i++ {
			if _, signed := l.claimed[i]; !signed {
				l.claimed[i] = l.junk(i)
			}
			claims = append(claims, wire.Claim{Piece: i, Root: l.claimed[i]})
		}
		return l.notary.SignClaims(claims)
	}
	next := 0
	l.besiege(squatters)
	l.every(2*TickEvery, func() {
		if last := next; last < l.pieces {
			next++
			// Signed again when it is asked for, or the adversary would be the one to bloat.
			l.publish(batch(last).ID, func() wire.Message { return batch(last) }, everyone)
		}
	})
}
