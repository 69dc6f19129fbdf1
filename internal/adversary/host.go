package adversary

import (
	"cmp"
	"slices"

	"mete/internal/job"
	"mete/internal/wire"
)

// These attack the backstop from the host's side. So do the forgers and the
// withholders, which tell a visitor what they tell a neighbour.

// A story is what a liar tells a visitor of one piece, if anything.
type story func(c *Link, piece int) (wire.Holding, bool)

// host has a liar answer polls. If it doubts, it also reports a piece as not matching the seal.
func (l *liar) host(tell story, doubts bool) {
	on(&l.hosting, func(c *Link, m *wire.Poll) {
		answer := &wire.Answer{}
		for n := 0; n < l.pieces && len(answer.Holdings) < cmp.Or(m.Most, wire.MaxHoldings); n++ {
			if i := (m.Start + n) % l.pieces; m.Missing.Has(i) || m.Unsure.Has(i) {
				if h, ok := tell(c, i); ok {
					answer.Holdings = append(answer.Holdings, h)
				}
			}
		}
		if doubts && l.job.Rule == job.Seal {
			answer.Misfits = []int{l.rand.IntN(l.pieces)}
		}
		c.send(answer)
	})
}

// truly vouches for every true root.
func (l *liar) truly(_ *Link, piece int) (wire.Holding, bool) {
	return wire.Holding{Piece: piece, Root: l.trueRoot(piece), Sure: true}, true
}

// asClaimed vouches for what the liar offers, and for whatever else it has signed.
func (l *liar) asClaimed(c *Link, piece int) (wire.Holding, bool) {
	root, ok := l.claimed[piece]
	if l.offered.Has(piece) {
		root, ok = l.root(c.version(piece)), true
	}
	return wire.Holding{Piece: piece, Root: root, Sure: true}, ok
}

// unread reports whether a piece is beyond a visitor's own part, so that a lie about it is not seen at once.
func (l *liar) unread() func(c *Link, piece int) bool {
	parts := perLink[[]int](&l.hosting)
	return func(c *Link, piece int) bool {
		if *parts(c) == nil {
			*parts(c) = append(l.ranked(c.peer, max(l.quorum, 2)), l.pieces)
		}
		_, reads := slices.BinarySearch(*parts(c), piece)
		return !reads
	}
}

// junkVotes is first to vouch, so that its roots are the kept ones, and true votes are only dissents.
func junkVotes(l *liar) {
	unread := l.unread()
	l.host(func(c *Link, piece int) (wire.Holding, bool) {
		return wire.Holding{Piece: piece, Root: l.root(version{piece, allies}), Sure: true}, unread(c, piece)
	}, false)
	on(&l.hosting, func(*Link, *wire.Want) {})
}

// dissent vouches truly but for one piece of its own, so that each liar costs a read.
func dissent(l *liar) {
	unread := l.unread()
	l.host(func(c *Link, piece int) (wire.Holding, bool) {
		if piece == l.weakest[l.seat%l.pieces] && unread(c, piece) {
			return wire.Holding{Piece: piece, Root: l.junk(piece), Sure: true}, true
		}
		return l.truly(c, piece)
	}, true)
	on(&l.hosting, func(c *Link, m *wire.Want) {
		for _, piece := range m.Pieces {
			c.send(&wire.Lost{Piece: piece})
		}
	})
}

// smuggle serves forgeries that it does not vouch for, so nothing ever exposes it. Each
// visit gets other ones, to see whether provisional bytes can be made to change for ever.
func smuggle(l *liar) {
	authors := perLink[int](&l.hosting)
	l.hosting.onOpen = append(l.hosting.onOpen, func(c *Link) { *authors(c) = l.rand.IntN(4) })
	l.host(func(c *Link, piece int) (wire.Holding, bool) {
		return wire.Holding{Piece: piece, Root: l.root(version{piece, *authors(c)})}, true
	}, false)
	on(&l.hosting, func(c *Link, m *wire.Want) {
		for _, piece := range m.Pieces {
			c.sendPiece(piece, l.bytes(version{piece, *authors(c)}))
		}
	})
}

// spoonFeed ends each visit at once, with one true piece or vote. So every circle changes
// something and reaches enough hosts, and the limit never grows for honest ones that are slow.
func spoonFeed(l *liar) {
	fed := perLink[bool](&l.hosting)
	l.host(func(c *Link, piece int) (h wire.Holding, first bool) {
		first, *fed(c) = !*fed(c), true
		h, _ = l.truly(c, piece)
		return h, first
	}, false)
}

// payDebts vouches truly to one peer alone, and gives no bytes. That peer's gate opens while the others' stay shut.
func payDebts(l *liar) {
	l.host(func(c *Link, piece int) (wire.Holding, bool) {
		h, _ := l.truly(c, piece)
		return h, c.peer == l.victims[0]
	}, false)
	on(&l.hosting, func(*Link, *wire.Want) {})
}
