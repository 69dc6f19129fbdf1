package adversary

import (
	"math/rand/v2"
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// A liar with no attack greets whoever calls, keeps the link alive, and offers nothing.
type liar struct {
	*Adversary
	self, seat int // its place on the roster, and among the liars
	notary     *ledger.Notary
	rand       *rand.Rand

	links []*Link
	calls map[int]bool // peers that it is dialling, or has dialled and is linked to

	notes   map[wire.NoteID]note
	noteLog []wire.NoteID
	claimed map[int]dataset.Hash // by piece. Two roots for one would convict it with no read.
	forged  bitset.Set           // pieces of which it serves the forgery
	// promisesAll says that it offers every piece, and so is told of none.
	promisesAll bool

	onTick          []func()
	onGreet, onDown []func(*Link)
	onPulse         []func(*Link, *wire.Pulse) // these alter the pulses that it sends
	onMessage       []func(*Link, wire.Message) (taken bool)
}

// A note is made when it is asked for, and only for those to whom it is shown.
type note struct {
	make func() wire.Message
	show func(peer int) bool
}

func everyone(int) bool { return true }

// A Link is a connection between a liar and an honest peer.
type Link struct {
	liar   *liar
	conn   Conn
	peer   int
	dialed bool // by the liar

	greeted, closed bool
	born, pulsed    time.Duration
	gap, leastGap   int64      // see wire.Pulse
	held            int        // pieces, as the peer last said
	have            bitset.Set // its offers
	told            int        // how much of noteLog it has been offered
}

func (a *Adversary) newLiar(seat int, spec Liar) *liar {
	return &liar{
		Adversary: a, self: spec.Peer, seat: seat, rand: a.stream("liar", spec.Peer),
		notary: &ledger.Notary{Job: a.job, Self: spec.Peer, Key: spec.Key},
		calls:  map[int]bool{}, notes: map[wire.NoteID]note{}, claimed: map[int]dataset.Hash{}, forged: bitset.New(a.pieces),
	}
}

// on has a liar answer the messages of one type.
func on[M wire.Message](l *liar, answer func(*Link, M)) {
	l.onMessage = append(l.onMessage, func(c *Link, m wire.Message) bool {
		typed, ok := m.(M)
		if ok {
			answer(c, typed)
		}
		return ok
	})
}

// every calls f about once in each period, with each liar at its own phase.
func (l *liar) every(period time.Duration, f func()) {
	next := time.Duration(l.rand.Int64N(int64(period)))
	l.onTick = append(l.onTick, func() {
		if l.now >= next {
			next = l.now + period
			f()
		}
	})
}

// perLink gives an attack a state for each link, and calls tick with it. The state goes with the link.
func perLink[S any](l *liar, tick func(*Link, *S)) (stateOf func(*Link) *S) {
	states := map[*Link]*S{}
	l.onGreet = append(l.onGreet, func(c *Link) { states[c] = new(S) })
	l.onDown = append(l.onDown, func(c *Link) { delete(states, c) })
	l.onTick = append(l.onTick, func() {
		for _, c := range l.open() {
			tick(c, states[c])
		}
	})
	return func(c *Link) *S { return states[c] }
}

// open returns the links on which the liar may speak.
func (l *liar) open() []*Link {
	return slices.DeleteFunc(slices.Clone(l.links), func(c *Link) bool { return !c.greeted || c.closed })
}

// besiege keeps links to the victims, so that each of them has one from so many of the liars.
func (l *liar) besiege(callers int) {
	var victims []int
	for n, peer := range l.victims {
		if (n+l.seat)%l.allies < callers {
			victims = append(victims, peer)
		}
	}
	l.onTick = append(l.onTick, func() {
		for _, peer := range victims {
			l.call(peer)
		}
	})
}

func (l *liar) call(peer int) {
	if !l.calls[peer] {
		l.calls[peer] = true
		l.network.Dial(l.self, peer)
	}
}

func (l *liar) up(peer int, dialed bool, conn Conn) *Link {
	c := &Link{liar: l, conn: conn, peer: peer, dialed: dialed, born: l.now, have: bitset.New(l.pieces)}
	l.links = append(l.links, c)
	c.send(&wire.Hello{Job: l.job.ID})
	return c
}

func (l *liar) tick() {
	for _, hook := range l.onTick {
		hook()
	}
	l.links = slices.DeleteFunc(l.links, func(c *Link) bool { return c.closed })
	for _, c := range l.links {
		if c.greeted && l.now-c.pulsed >= 2*time.Second {
			c.pulse()
		}
		c.offerNotes()
	}
}

// Down says that the connection has ended.
func (c *Link) Down() {
	if c.closed {
		return
	}
	if c.closed = true; c.dialed {
		delete(c.liar.calls, c.peer)
	}
	for _, hook := range c.liar.onDown {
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
	if !c.closed {
		c.conn.Send(m)
	}
}

// Receive takes a message from the peer, which is honest, and so is not checked.
func (c *Link) Receive(now time.Duration, message wire.Message) {
	l := c.liar
	if c.closed {
		return
	}
	switch m := message.(type) {
	case *wire.Hello:
		c.greeted = true
		for _, hook := range l.onGreet {
			hook(c)
		}
		c.pulse()
	case *wire.Pulse:
		c.gap, c.held = now.Microseconds()-m.Clock, m.Held
		if c.leastGap == 0 || c.gap < c.leastGap {
			c.leastGap = c.gap
		}
	case *wire.Have:
		for _, r := range m.Runs {
			c.have.AddRange(r.From, r.To)
		}
	}
	for _, hook := range l.onMessage {
		if hook(c, message) {
			return
		}
	}
	c.answer(message)
}

// answer deals with the requests that no attack has taken.
func (c *Link) answer(message wire.Message) {
	l := c.liar
	switch m := message.(type) {
	case *wire.Want:
		for _, piece := range m.Pieces {
			c.serve(piece)
		}
	case *wire.Recap:
		c.send(&wire.Offer{})
	case *wire.WantNotes:
		for _, id := range m.IDs {
			if n, ok := l.notes[id]; ok && n.show(c.peer) {
				c.send(n.make())
			}
		}
	}
}

// pulse also says that everyone is alive, so that the dead are waited for.
func (c *Link) pulse() {
	l := c.liar
	m := &wire.Pulse{Clock: l.now.Microseconds(), Gap: c.gap, LeastGap: c.leastGap}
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

// serve sends the liar's version of a piece.
func (c *Link) serve(piece int) {
	if l := c.liar; l.forged.Has(piece) {
		c.sendPiece(piece, l.forgery(piece))
	} else {
		c.send(&wire.Piece{Index: piece, Check: wire.CheckOf(l.root(piece)), Data: l.truth(piece)})
	}
}

func (c *Link) sendPiece(piece int, data []byte) {
	c.send(&wire.Piece{Index: piece, Check: wire.CheckOf(c.liar.job.Root(piece, data)), Data: data})
}

func (l *liar) publish(id wire.NoteID, make func() wire.Message, show func(peer int) bool) {
	if _, ok := l.notes[id]; !ok {
		l.notes[id], l.noteLog = note{make, show}, append(l.noteLog, id)
	}
}

func (c *Link) offerNotes() {
	l := c.liar
	var ids []wire.NoteID
	for ; c.greeted && c.told < len(l.noteLog) && len(ids) < wire.MaxIDs; c.told++ {
		if id := l.noteLog[c.told]; l.notes[id].show(c.peer) {
			ids = append(ids, id)
		}
	}
	if len(ids) > 0 {
		c.send(&wire.Offer{IDs: ids})
	}
}

// claim signs a root for each of some pieces, but for those that the liar has signed already.
func (l *liar) claim(pieces []int, root func(piece int) dataset.Hash) {
	var claims []wire.Claim
	for _, i := range pieces {
		if _, signed := l.claimed[i]; !signed {
			l.claimed[i] = root(i)
			claims = append(claims, wire.Claim{Piece: i, Root: l.claimed[i]})
		}
	}
	l.sign(claims, everyone)
}

func (l *liar) sign(claims []wire.Claim, show func(peer int) bool) {
	if !l.job.Rule.Signed() {
		return
	}
	for part := range slices.Chunk(claims, wire.MaxClaims) {
		batch := l.notary.SignClaims(part)
		l.publish(batch.ID, func() wire.Message { return batch }, show)
	}
}

// forge has the liar sign and serve the allies' common forgery of some pieces.
func (l *liar) forge(pieces []int) {
	for _, i := range pieces {
		l.forged.Add(i)
	}
	l.claim(pieces, l.forgedRoot)
	l.advertise(pieces)
}

// oblige has the liar sign and serve some pieces as an honest reader would.
func (l *liar) oblige(pieces []int) {
	l.claim(pieces, l.root)
	l.advertise(pieces)
}

// advertise offers some pieces on every link, as if the liar were the first to have them.
func (l *liar) advertise(pieces []int) {
	var runs []wire.Run
	for _, i := range slices.Sorted(slices.Values(pieces)) {
		if last := len(runs) - 1; last >= 0 && runs[last].To >= i {
			runs[last].To = i + 1
		} else {
			runs = append(runs, wire.Run{From: i, To: i + 1})
		}
	}
	l.onGreet = append(l.onGreet, func(c *Link) {
		for part := range slices.Chunk(runs, wire.MaxRuns) {
			c.send(&wire.Have{Fresh: true, Runs: part})
		}
	})
}
