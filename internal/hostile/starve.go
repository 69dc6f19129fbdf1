package hostile

import (
	"slices"
	"time"

	"mete/internal/protocol"
	"mete/internal/wire"
)

// drip is a little less than the time after which a link with nothing coming is given up on.
const drip = 2500 * time.Millisecond

// rewrite adds a hook for the messages of one type that the core sends to honest peers.
func rewrite[M wire.Message](l *liar, f func(to *link, m M) wire.Message) {
	l.onSend = append(l.onSend, func(c *link, m wire.Message) wire.Message {
		if m, ok := m.(M); ok && !l.allied.Has(c.peer) {
			return f(c, m)
		}
		return m
	})
}

// drop keeps the messages of one type from honest peers.
func drop[M wire.Message](l *liar) { rewrite(l, func(*link, M) wire.Message { return nil }) }

func silent(l *liar) {
	l.mute = true
	rewrite(l, func(_ *link, m *wire.Pulse) wire.Message {
		return &wire.Pulse{Clock: m.Clock, Gap: m.Gap, LeastGap: m.LeastGap, Ages: make([]byte, len(m.Ages))}
	})
}

func leech(l *liar) {
	drop[*wire.Have](l)
	l.onServe = append(l.onServe, func(c *link, _ protocol.Serve) bool { return !l.allied.Has(c.peer) })
}

// promiseAll offers every piece to some peers, as if it alone had them, and
// hands their requests to asked.
func (l *liar) promiseAll(to func(peer int) bool, asked func(*link, *wire.Want)) {
	promise := func(c *link) {
		if n := l.job.Layout.Pieces(); n > 0 && to(c.peer) && !l.allied.Has(c.peer) {
			l.send(c, &wire.Have{Fresh: true, Runs: []wire.Run{{From: 0, To: n}}})
		}
	}
	l.onGreet = append(l.onGreet, promise)
	l.every(time.Second, func() {
		for _, c := range l.honestLinks() {
			promise(c)
			if c.private {
				l.send(c, &wire.Pulse{Clock: l.now.Microseconds()})
			}
		}
	})
	l.onReceive = append(l.onReceive, func(c *link, m wire.Message) wire.Message {
		if want, ok := m.(*wire.Want); ok && to(c.peer) && !l.allied.Has(c.peer) {
			asked(c, want)
			return nil
		}
		return m
	})
}

func ignore(*link, *wire.Want) {}

func withhold(l *liar) { l.promiseAll(everyone, ignore) }

func trickle(l *liar) {
	owed := map[*link][]int{}
	l.promiseAll(everyone, func(c *link, m *wire.Want) { owed[c] = append(owed[c], m.Pieces...) })
	// A long round trip makes the victim ask for more at a time.
	rewrite(l, func(_ *link, m *wire.Pulse) wire.Message {
		return &wire.Pulse{Clock: m.Clock, Gap: m.Gap + 3e6, LeastGap: m.LeastGap + 1e6, Ages: m.Ages}
	})
	l.every(drip, func() {
		left := map[*link][]int{}
		for _, c := range l.honestLinks() {
			left[c] = owed[c]
			if at := slices.IndexFunc(owed[c], l.held.Has); at >= 0 {
				piece := owed[c][at]
				left[c] = slices.Delete(owed[c], at, at+1)
				l.load(piece, func(data []byte) { l.sendPiece(c, piece, slices.Clone(data)) })
			}
		}
		owed = left
	})
}

// tease keeps every request young, and itself in good standing by giving one piece.
func tease(l *liar) {
	owed, paid := map[*link][]int{}, map[*link]bool{}
	l.promiseAll(everyone, func(c *link, m *wire.Want) { owed[c] = append(owed[c], m.Pieces...) })
	l.every(2500*time.Millisecond, func() {
		for _, c := range l.honestLinks() {
			for _, piece := range owed[c] {
				if !paid[c] && l.held.Has(piece) {
					paid[c] = true
					l.load(piece, func(data []byte) { l.sendPiece(c, piece, slices.Clone(data)) })
					continue
				}
				l.send(c, &wire.Lost{Piece: piece})
				l.send(c, &wire.Have{Runs: []wire.Run{{From: piece, To: piece + 1}}})
			}
		}
		clear(owed)
	})
}

func dropRelay(l *liar) {
	drop[*wire.Claims](l)
	drop[*wire.Farewell](l)
	drop[*wire.Opening](l)
	// Offering a note before having it gets this liar asked first.
	l.onReceive = append(l.onReceive, func(from *link, m wire.Message) wire.Message {
		if offer, ok := m.(*wire.Offer); ok && !l.allied.Has(from.peer) {
			for _, c := range l.honestLinks() {
				if c != from {
					l.send(c, offer)
				}
			}
		}
		return m
	})
}

func alterRelay(l *liar) {
	rewrite(l, func(_ *link, m *wire.Claims) wire.Message {
		if len(m.Claims) == 0 {
			return m // another behaviour has spoilt it already
		}
		c := *m
		c.Claims = slices.Clone(m.Claims)
		switch l.rand.IntN(4) {
		case 0:
			c.Claims[0].Root[0]++
		case 1:
			c.Claims = c.Claims[1:]
		case 2:
			c.Signer = l.rand.IntN(l.job.Peers)
		default:
			c.Signature[0]++
		}
		return &c
	})
	rewrite(l, func(_ *link, m *wire.Farewell) wire.Message {
		return &wire.Farewell{Peer: l.rand.IntN(l.job.Peers), Signature: m.Signature}
	})
	rewrite(l, func(_ *link, m *wire.Opening) wire.Message {
		leaves := slices.Clone(m.Leaves)
		leaves[0][0]++
		return &wire.Opening{Piece: m.Piece, Leaves: leaves}
	})
}

// besiege calls on the victims without end, and gives them nothing but promises.
func (l *liar) besiege(victims []int) {
	besieged := func(peer int) bool { return slices.Contains(victims, peer) }
	l.promiseAll(besieged, ignore)
	rewrite(l, func(c *link, m *wire.Claims) wire.Message {
		if besieged(c.peer) {
			return nil
		}
		return m
	})
	l.every(time.Second, func() {
		if private := slices.DeleteFunc(l.honestLinks(), func(c *link) bool { return !c.private }); len(private) < 16 {
			l.dial(victims[l.rand.IntN(len(victims))])
		}
	})
}

func surround(l *liar) { l.besiege([]int{l.victim()}) }

func captureRegion(l *liar) {
	victims := []int{l.victim()}
	for peer, m := range l.cfg.Members {
		if m.Region == l.cfg.Members[victims[0]].Region && !l.allied.Has(peer) {
			victims = append(victims, peer)
		}
	}
	l.besiege(victims)
}
