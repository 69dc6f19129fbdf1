package adversary

import (
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// misserve has a liar sign and vouch truly, offer everything, and answer each request with send.
func (l *liar) misserve(send func(c *Link, piece int)) {
	l.oblige(l.part(l.self))
	l.offered.AddRange(0, l.pieces)
	l.host(l.truly, false)
	for _, d := range []*desk{&l.swarm, &l.hosting} {
		on(d, func(c *Link, m *wire.Want) {
			for _, piece := range m.Pieces {
				send(c, piece)
			}
		})
	}
}

func wrongBytes(l *liar) {
	l.misserve(func(c *Link, piece int) {
		data := l.bytes(version{piece, allies})
		if piece%2 == 0 {
			c.sendPiece(piece, data)
		} else { // as a rotten disk would
			c.send(&wire.Piece{Index: piece, Check: wire.CheckOf(l.trueRoot(piece)), Data: data})
		}
	})
}

func wrongShape(l *liar) {
	l.misserve(func(c *Link, piece int) {
		data, other := l.truth(piece), l.rand.IntN(l.pieces)
		switch l.rand.IntN(8) {
		case 0:
			c.sendPiece(piece, data[:len(data)-1])
		case 1:
			c.sendPiece(piece, append(slices.Clone(data), 0))
		case 2, 3, 4:
			c.sendPiece(other, data)
		default:
			c.sendPiece(piece, l.truth(other))
		}
	})
}

// otherJob has only the liar's own key, so the other job's notes are its own. They name
// honest peers too, as a recording of those peers' notes would.
func otherJob(l *liar) {
	other := *l.job
	other.ID[0]++
	for _, peer := range append([]int{l.self}, l.victims...) {
		yesterday := &ledger.Notary{Job: &other, Self: peer, Key: l.notary.Key}
		l.publish(farewellOf(peer), func(int) wire.Message { return yesterday.SignFarewell(dataset.Hash{}) })
		if peer != l.self && l.job.Rule.Signed() {
			l.publish(wire.NoteID{Kind: wire.ClaimsNote, Peer: peer}, func(int) wire.Message {
				return yesterday.SignClaims(0, []wire.Claim{{Piece: peer % l.pieces, Root: other.ID}})
			})
		}
	}
}

// overhear has a liar fetch the first batch of each honest signer that it is offered, and hands those to got.
func (l *liar) overhear(got func(*wire.Claims)) {
	asked := map[int]bool{}
	l.besiege(&l.swarm, 1, time.Second)
	l.swarm.onMessage = append(l.swarm.onMessage, func(c *Link, message wire.Message) bool {
		switch m := message.(type) {
		case *wire.Offer:
			for _, id := range m.IDs {
				if id.Kind == wire.ClaimsNote && l.byPeer[id.Peer] == nil && !asked[id.Peer] {
					asked[id.Peer], id.Seq = true, 0
					c.send(&wire.WantNotes{Full: true, IDs: []wire.NoteID{id}})
				}
			}
		case *wire.Claims:
			if len(m.Claims) > 0 && l.byPeer[m.Signer] == nil && !m.Claims[0].Short {
				got(m)
			}
		}
		return false
	})
}

func alterRelay(l *liar) {
	l.overhear(func(batch *wire.Claims) {
		l.publish(wire.NoteID{Kind: wire.ClaimsNote, Peer: batch.Signer, Seq: batch.Seq}, func(int) wire.Message {
			altered := *batch
			altered.Claims = slices.Clone(batch.Claims)
			switch l.rand.IntN(5) {
			case 0:
				altered.Claims[0].Root[0]++
			case 1:
				altered.Claims = altered.Claims[1:]
			case 2:
				altered.Signer = l.rand.IntN(l.job.Peers)
			case 3:
				altered.Seq++
			default:
				altered.Signature[0]++
			}
			return &altered
		})
	})
	on(&l.swarm, func(c *Link, m *wire.Compare) { // leaves that nobody signed
		for _, v := range m.Versions[:min(len(m.Versions), 1)] {
			c.send(&wire.Opening{Piece: v.Piece, Leaves: l.leaves(version{v.Piece, allies})})
		}
	})
}

// The rest misstate the liar's own links, progress and clock.

// feignThin has every neighbour carry pieces abroad for it, and read for it.
func feignThin(l *liar) {
	l.oblige(l.part(l.self))
	l.onPulse = append(l.onPulse, func(_ *Link, m *wire.Heartbeat) {
		m.Thin, m.Speeds = true, wire.Speeds{Down: 1, Up: 1}
	})
	l.each(&l.swarm, time.Second, func(c *Link) {
		for range min(l.pieces, 16) {
			if i := l.rand.IntN(l.pieces); c.have.Has(i) {
				c.send(&wire.Have{Fresh: true, Carry: true, Runs: []wire.Run{{From: i, To: i + 1}}})
			}
		}
		c.send(&wire.Delegate{Pieces: []int{l.rand.IntN(l.pieces)}, Due: 1 << 30})
	})
}

// feignAmple claims a great speed. It gives a receipt for each fresh piece and takes it nowhere, and does none of the reads that it is handed.
func feignAmple(l *liar) {
	l.onPulse = append(l.onPulse, func(_ *Link, m *wire.Heartbeat) {
		m.Held, m.Speeds = 1<<30, wire.Speeds{Down: 1 << 40, Up: 1 << 40, Due: 1, Faster: []wire.Speed{{Peer: l.rand.IntN(l.job.Peers), Rate: 1 << 40}}}
	})
	on(&l.swarm, func(c *Link, m *wire.Have) {
		if m.Fresh {
			c.send(&wire.Have{Runs: m.Runs})
		}
	})
}

func wildClock(l *liar) {
	l.oblige(l.part(l.self))
	l.onPulse = append(l.onPulse, func(_ *Link, m *wire.Heartbeat) { m.Clock = l.rand.Int64N(1<<52) - 1<<51 + 1 })
}
