package adversary

import (
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A Link is a connection between a liar and an honest peer.
type Link struct {
	liar   *liar
	desk   *desk
	conn   Conn
	peer   int
	dialed bool // by the liar

	open, closed bool // a link of the swarm opens with the peer's Hello
	born         time.Duration

	// The rest is for the swarm.
	pulsed        time.Duration
	gap, leastGap int64      // see wire.Heartbeat
	held          int        // pieces, as the peer last said
	have          bitset.Set // its offers
	told          int        // how much of noteLog it has been offered
}

// Up takes a new connection between a liar and a peer, which may be step.Follower.
func (a *Adversary) Up(liar, peer int, dialed, visit bool, conn Conn) *Link {
	l, follower := a.byPeer[liar], peer == step.Follower
	if follower { // it gets whatever some member would
		peer = l.rand.IntN(l.job.Peers)
	}
	c := &Link{liar: l, desk: l.desk(dialed, visit), conn: conn, peer: peer, dialed: dialed, born: l.now, have: bitset.New(l.pieces)}
	c.desk.links = append(c.desk.links, c)
	if visit {
		c.begin()
	} else {
		c.send(&wire.Hello{Job: l.job.FleetID()})
	}
	if follower && !visit {
		c.send(&wire.Peers{Nodes: a.rogues[:min(len(a.rogues), wire.MaxNodes)]})
	}
	return c
}

// DialFailed answers a Dial that led to no connection.
func (a *Adversary) DialFailed(liar, peer int, visit bool) {
	delete(a.byPeer[liar].desk(true, visit).calls, peer)
}

func (c *Link) begin() {
	c.open = true
	for _, hook := range c.desk.onOpen {
		hook(c)
	}
}

// Down says that the connection has ended.
func (c *Link) Down() {
	if c.closed {
		return
	}
	c.open, c.closed = false, true
	if c.dialed {
		delete(c.desk.calls, c.peer)
	}
	for _, hook := range c.desk.onDown {
		hook(c)
	}
}

func (c *Link) hangUp() {
	if !c.closed {
		c.conn.Close()
		c.Down()
	}
}

func (c *Link) send(m wire.Message) {
	if !c.closed && m != nil {
		c.conn.Send(m)
	}
}

// Receive takes a message from the peer, which is honest, and so is not checked.
func (c *Link) Receive(now time.Duration, message wire.Message) {
	if c.closed {
		return
	}
	switch m := message.(type) {
	case *wire.Hello:
		c.offerSet(c.liar.offered)
		c.begin()
		c.pulse()
	case *wire.Heartbeat:
		c.gap, c.held = now.Microseconds()-m.Clock, m.Held
		if c.leastGap == 0 || c.gap < c.leastGap {
			c.leastGap = c.gap
		}
	case *wire.Have:
		for _, r := range m.Runs {
			c.have.AddRange(r.From, r.To)
		}
	}
	for _, hook := range c.desk.onMessage {
		if hook(c, message) {
			return
		}
	}
	c.answer(message)
}

// answer deals with the requests that no attack has taken.
func (c *Link) answer(message wire.Message) {
	switch m := message.(type) {
	case *wire.Want:
		for _, piece := range m.Pieces {
			c.serve(piece)
		}
	case *wire.WantNotes:
		for _, id := range m.IDs {
			if n := c.liar.notes[id]; n != nil {
				c.send(n(c.peer))
			}
		}
	}
}

func (c *Link) pulse() {
	l := c.liar
	m := &wire.Heartbeat{Clock: l.now.Microseconds(), Gap: c.gap, LeastGap: c.leastGap}
	if c.pulsed == 0 || !c.dialed {
		m.Ages = make([]byte, l.job.Peers)
	}
	for _, hook := range l.onPulse {
		hook(c, m)
	}
	c.pulsed = l.now
	c.send(m)
}

func (c *Link) offer(fresh bool, from, to int) {
	if from < to {
		c.send(&wire.Have{Fresh: fresh, Runs: []wire.Run{{From: from, To: to}}})
	}
}

// offerSet offers some pieces as if the liar were the first to have them.
func (c *Link) offerSet(pieces bitset.Set) {
	var runs []wire.Run
	for i := range pieces.All() {
		if last := len(runs) - 1; last >= 0 && runs[last].To == i {
			runs[last].To++
		} else {
			runs = append(runs, wire.Run{From: i, To: i + 1})
		}
	}
	for part := range slices.Chunk(runs, wire.MaxRuns) {
		c.send(&wire.Have{Fresh: true, Runs: part})
	}
}

// serve sends the version of a piece that the liar shows to this peer.
func (c *Link) serve(piece int) {
	v := c.version(piece)
	c.send(&wire.Piece{Index: piece, Check: wire.CheckOf(c.liar.root(v)), Data: c.liar.bytes(v)})
}

func (c *Link) version(piece int) version {
	if l := c.liar; l.forged.Has(piece) && l.dupes(c.peer) {
		return version{piece, l.author}
	}
	return version{piece, vault}
}

// sendPiece sends any bytes as a piece.
func (c *Link) sendPiece(piece int, data []byte) {
	c.send(&wire.Piece{Index: piece, Check: wire.CheckOf(c.liar.job.Root(piece, data)), Data: data})
}
