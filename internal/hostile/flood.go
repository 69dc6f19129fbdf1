package hostile

import (
	"encoding/binary"
	"time"

	"mete/internal/protocol"
	"mete/internal/wire"
)

// floodMessages sends nothing malformed, which would only end the link.
func floodMessages(l *liar) {
	n := l.job.Layout.Pieces()
	if n == 0 {
		return
	}
	l.every(2*protocol.TickEvery, func() {
		links := l.honestLinks()
		if len(links) == 0 {
			return
		}
		c := links[l.rand.IntN(len(links))]
		offer, want := &wire.Offer{IDs: make([]wire.NoteID, 256)}, &wire.Want{}
		for i := range offer.IDs {
			binary.BigEndian.PutUint64(offer.IDs[i][1:], l.rand.Uint64())
		}
		for range 16 {
			piece := l.rand.IntN(n)
			want.Pieces = append(want.Pieces, piece)
			l.send(c, &wire.Bad{Piece: piece})
			l.send(c, &wire.Lost{Piece: piece})
			if l.job.Rule.Signed() {
				l.send(c, &wire.Open{Piece: piece, Root: l.truth[piece]})
			}
		}
		l.send(c, offer)
		l.send(c, want)
		l.send(c, &wire.Widen{})
		l.send(c, &wire.WantNotes{Full: true, IDs: l.noteLog[:min(len(l.noteLog), wire.MaxIDs)]})
		l.send(c, &wire.Pulse{Clock: l.rand.Int64N(1 << 50), Gap: -l.rand.Int64N(1 << 50), Finished: true})
		l.send(c, &wire.Piece{Index: want.Pieces[0], Data: make([]byte, l.job.Layout.Piece(want.Pieces[0]).Size)}) // unasked
	})
}

// floodClaims signs roots that have nothing under them, so it can never be
// made to open one. Half of the liars do it in the smallest batches they can.
func floodClaims(l *liar) {
	if !l.job.Rule.Signed() {
		return
	}
	l.mute = true
	pieces, size := l.rand.Perm(l.job.Layout.Pieces()), 1
	if l.rand.IntN(2) == 0 {
		size = wire.MaxClaims
	}
	l.every(protocol.TickEvery, func() {
		for batches := 0; batches < 4 && len(pieces) > 0; batches++ {
			claims := make([]wire.Claim, min(size, len(pieces)))
			for n := range claims {
				claims[n].Piece, pieces = pieces[0], pieces[1:]
				binary.BigEndian.PutUint64(claims[n].Root[:], l.rand.Uint64())
			}
			l.sign(claims, everyone)
		}
	})
}

func floodLinks(l *liar) {
	l.promiseAll(everyone, ignore)
	l.every(2*protocol.TickEvery, func() {
		for _, c := range l.links {
			if c.private && l.now-c.born > time.Second {
				l.hangUp(c)
			}
		}
		if peer := l.rand.IntN(l.job.Peers); !l.allied.Has(peer) && len(l.dialing) < 16 {
			l.dial(peer)
		}
	})
}
