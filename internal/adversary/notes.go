package adversary

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/wire"
)

// A note is made for each peer that asks. It is nil for those from whom it is hidden.
type note func(peer int) wire.Message

// always is a note that is the same for all.
func always(m wire.Message) note { return func(int) wire.Message { return m } }

// byParity is a note that has one face for the even peers, and one for the odd.
func byParity(even, odd wire.Message) note {
	return func(peer int) wire.Message { return [...]wire.Message{even, odd}[peer%2] }
}

func (l *liar) publish(id wire.NoteID, n note) {
	if l.notes[id] == nil {
		l.notes[id], l.noteLog = n, append(l.noteLog, id)
	}
}

func (c *Link) offerNotes() {
	untold := c.liar.noteLog[c.told:]
	if n := min(len(untold), wire.MaxIDs); n > 0 && c.open {
		c.send(&wire.Offer{IDs: untold[:n]})
		c.told += n
	}
}

// nextBatch publishes the liar's next batch of claims, which is signed whenever it is asked for.
func (l *liar) nextBatch(claims func(peer int) []wire.Claim) {
	if seq := l.batches; l.job.Rule.Signed() {
		l.batches++
		l.publish(wire.NoteID{Kind: wire.ClaimsNote, Peer: l.self, Seq: seq}, func(peer int) wire.Message {
			return l.notary.SignClaims(seq, claims(peer))
		})
	}
}

// claim signs a root for each of some pieces, but for those that the liar has signed already.
// Where that is a forgery, a peer that is not among its dupes is shown the true root.
func (l *liar) claim(pieces []int, root func(piece int) dataset.Hash) {
	var unsigned []int
	for _, i := range pieces {
		if _, signed := l.claimed[i]; !signed {
			l.claimed[i], unsigned = root(i), append(unsigned, i)
		}
	}
	waves := [][]int{unsigned}
	if l.orders.Lanes.Team() > 1 && len(unsigned) <= len(l.part(l.self)) { // as a team's members do, unless it floods
		waves = l.byWave(slices.Sorted(slices.Values(unsigned)))
	}
	var parts [][]int
	for _, wave := range waves {
		parts = slices.AppendSeq(parts, slices.Chunk(wave, l.job.LongestBatch()))
	}
	for _, part := range parts {
		l.nextBatch(func(peer int) (claims []wire.Claim) {
			for _, i := range part {
				claim := wire.Claim{Piece: i, Root: l.claimed[i]}
				if l.forged.Has(i) && !l.dupes(peer) {
					claim.Root = l.trueRoot(i)
				}
				claims = append(claims, claim)
			}
			return claims
		})
	}
}

// oblige has the liar sign and serve some pieces as an honest reader would.
func (l *liar) oblige(pieces []int) {
	l.claim(pieces, l.trueRoot)
	for _, i := range pieces {
		l.offered.Add(i)
	}
}

// forge has the liar sign and serve forgeries of some pieces.
func (l *liar) forge(pieces []int) {
	for _, i := range pieces {
		l.forged.Add(i)
		l.offered.Add(i)
	}
	l.claim(pieces, func(i int) dataset.Hash { return l.root(version{i, l.author}) })
}

func farewellOf(peer int) wire.NoteID { return wire.NoteID{Kind: wire.FarewellNote, Peer: peer} }
