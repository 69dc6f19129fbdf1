package adversary

import (
	"slices"
	"time"

	"mete/internal/ledger"
	"mete/internal/wire"
)

// The forgers do their part truly, but for what they forge, and tell visitors the same.
func (l *liar) forger(pieces []int) {
	l.forge(pieces)
	l.oblige(l.part(l.self))
	l.host(l.asClaimed, false)
}

// oneIn picks some of the liar's part, and none that its allies would not.
func (l *liar) oneIn(n int) []int {
	return slices.DeleteFunc(l.part(l.self), func(i int) bool { return i%n != 0 })
}

// opens has a liar show the leaves of a forgery to a peer that holds another version. That convicts it.
func (l *liar) opens() {
	on(&l.swarm, func(c *Link, m *wire.Compare) {
		for _, theirs := range m.Versions {
			ours := c.version(theirs.Piece)
			if ours.author == vault || wire.CheckOf(l.root(ours)) == theirs.Check {
				continue
			}
			for seq := range l.batches {
				batch := l.notes[wire.NoteID{Kind: wire.ClaimsNote, Peer: l.self, Seq: seq}](c.peer).(*wire.Claims)
				if root, _ := ledger.RootIn(batch, ours.piece); root == l.root(ours) {
					c.send(&wire.Opening{Piece: ours.piece, Leaves: l.leaves(ours), Claims: []wire.Claims{*batch}})
					return
				}
			}
		}
		c.send(&wire.Opening{})
	})
}

func flipBit(l *liar) {
	if len(l.claimed) == 0 { // or else it stands by what it has signed
		l.author = l.self
	}
	l.forger(l.oneIn(4))
	l.opens()
}

func forgeAll(l *liar) {
	l.forge(l.ranked(l.self, l.job.Peers))
	l.forged.AddRange(0, l.pieces)
	l.offered.AddRange(0, l.pieces)
	l.host(l.asClaimed, false)
	l.opens()
}

func collude(l *liar) {
	l.forger(l.leads(l.weak(8)))
	l.opens()
}

// oneAtATime forges a piece for each length of run, so that each outlasts the one before by a reader.
func oneAtATime(l *liar) {
	ladder := slices.CompactFunc(slices.Clone(l.weakest), func(a, b int) bool { return l.lasts[a] == l.lasts[b] && l.reach[a] == l.reach[b] })
	l.forger(l.leads(ladder[:min(len(ladder), deepRanks)]))
	l.opens()
}

func singleVictim(l *liar) {
	victim := l.victims[0]
	l.dupes = func(peer int) bool { return peer == victim }
	l.every(time.Second, func() { l.call(&l.swarm, victim) })
	collude(l)
}

func equivocate(l *liar) {
	l.dupes = func(peer int) bool { return peer%2 == 1 }
	l.forger(l.oneIn(2))
	l.opens()
}

func neverOpen(l *liar) { l.forger(l.oneIn(2)) }

// fork signs two first batches that share no piece, so that peers hold different series and nothing is proved.
func fork(l *liar) {
	part := l.part(l.self)
	if len(part) < 2 {
		return
	}
	l.nextBatch(func(peer int) []wire.Claim {
		i := part[peer%2]
		return []wire.Claim{{Piece: i, Root: l.claimed[i]}}
	})
	l.forger(nil)
}

// sleeper serves the truth until a peer has most of the data, and forgeries from then on.
func sleeper(l *liar) {
	l.oblige(l.part(l.self))
	l.offered.AddRange(0, l.pieces)
	on(&l.swarm, func(c *Link, m *wire.Want) {
		for _, piece := range m.Pieces {
			if c.held < l.pieces*3/4 {
				c.serve(piece)
			} else {
				c.sendPiece(piece, l.bytes(version{piece, allies}))
			}
		}
	})
}
