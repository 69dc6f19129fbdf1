package adversary

import (
	"time"

	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// floodMessages sends nothing malformed, which would only end the link.
func floodMessages(l *liar) {
	l.besiege(&l.swarm, 2, time.Second)
	l.every(2*TickEvery, func() {
		if len(l.swarm.links) == 0 {
			return
		}
		c := l.swarm.links[l.rand.IntN(len(l.swarm.links))]
		if !c.open {
			return
		}
		want, compare := &wire.Want{}, &wire.Compare{}
		var ids []wire.NoteID
		for range 16 {
			piece := l.rand.IntN(l.pieces)
			want.Pieces = append(want.Pieces, piece)
			ids = append(ids, wire.NoteID{Kind: wire.NoteKind(l.rand.IntN(int(wire.NoteKinds))), Peer: l.rand.IntN(l.job.Peers)})
			c.send(&wire.Bad{Piece: piece})
			c.send(&wire.Lost{Piece: piece})
		}
		compare.Versions = []wire.Version{{Piece: want.Pieces[0]}} // each costs a read from the disk
		c.send(want)
		c.send(&wire.Widen{})
		c.send(&wire.Offer{IDs: ids})
		c.send(&wire.WantNotes{Full: true, IDs: ids})
		c.send(&wire.Heartbeat{Clock: l.rand.Int64N(1 << 50), Gap: -l.rand.Int64N(1 << 50), Finished: true})
		if l.job.Rule.Signed() {
			c.send(compare)
		}
		if l.job.Rule == job.Quorum {
			c.send(&wire.WantRoots{Page: l.rand.IntN(ledger.Paging(l.pieces).Pages())})
		}
		if l.rand.IntN(8) == 0 {
			c.serve(want.Pieces[0]) // unasked
		}
	})
}

// floodClaims signs junk for every piece. Half of the liars do it in the smallest batches they can.
func floodClaims(l *liar) {
	pieces, size := l.rand.Perm(l.pieces), []int{1, l.job.LongestBatch()}[l.seat%2]
	l.every(TickEvery, func() {
		for n := 0; n < 4 && len(pieces) > 0 && l.batches < mostBatches; n++ {
			size = min(size, len(pieces))
			l.claim(pieces[:size], l.junk)
			pieces = pieces[size:]
		}
	})
}

// floodLinks comes and goes, as a neighbour that promises and as a visitor that says nothing.
func floodLinks(l *liar) {
	l.promise()
	for _, d := range []*desk{&l.swarm, &l.visiting} {
		l.every(2*TickEvery, func() {
			for _, c := range d.links {
				if c.dialed && l.now-c.born > time.Second {
					c.hangUp()
				}
			}
			l.call(d, l.victims[l.rand.IntN(len(l.victims))])
		})
	}
}
