package adversary

import (
	"mete/internal/wire"
)

// accuse opens an honest peer's true claim, and swears that the vault says otherwise.
// It tells visitors that the seal is wrong.
func accuse(l *liar) {
	l.oblige(l.part(l.self))
	l.host(l.asClaimed, true)
	l.overhear(func(batch *wire.Claims) {
		piece := batch.Claims[0].Piece
		leaves := l.leaves(version{piece, vault})
		at := l.rand.IntN(len(leaves))
		chunk := l.job.Layout.Piece(piece).FirstChunk + int64(at)
		l.publish(wire.NoteID{Kind: wire.EvidenceNote, Peer: batch.Signer}, always(&wire.Evidence{
			Offence: wire.Forgery, Claims: []wire.Claims{*batch}, Leaf: leaves[at], Proof: l.job.Prove(chunk, leaves),
			Truth: l.notary.Testify(chunk, l.job.ID),
		}))
	})
}
