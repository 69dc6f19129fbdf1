package hostile

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/protocol"
	"mete/internal/wire"
)

// A liar is the mask in front of an honest core.
type liar struct {
	cfg    protocol.Config
	job    *job.Job
	core   protocol.Machine
	notary *ledger.Notary
	allied bitset.Set
	rand   *rand.Rand

	hooks
	forger
	now     time.Duration
	effects []protocol.Effect

	links   []*link // in the order they came up
	dialing map[int]bool
	dials   []protocol.Dial // the core's, waiting their turn
	dialed  int
	reading map[int]bool                // by piece: whether the mask wants it too
	loading map[int][]func(data []byte) // the mask's own loads
	notes   map[wire.NoteID]note        // what the mask has to tell, and the core must not learn
	noteLog []wire.NoteID
}

// hooks are where behaviours take hold. None is called while the liar sleeps.
type hooks struct {
	asleep  func() bool
	onTick  []func()
	onGreet []func(*link)
	// onReceive and onSend return the message to pass on in m's place, or nil.
	onReceive, onSend []func(to *link, m wire.Message) wire.Message
	// onServe reports whether it has dealt with a request for a piece that is held.
	onServe []func(to *link, s protocol.Serve) bool
}

type link struct {
	id      protocol.LinkID
	peer    int
	greeted bool
	private bool // the core knows nothing of it
	born    time.Duration
	told    int // how much of noteLog it has been offered
}

// A note is served to those for whom show is true. One with no message is only hidden.
type note struct {
	message wire.Message
	show    func(peer int) bool
}

func everyone(int) bool { return true }

func newLiar(allies []int, cfg protocol.Config, core protocol.Machine) *liar {
	j := cfg.Job
	l := &liar{cfg: cfg, job: j, core: core, notary: &ledger.Notary{Job: j, Self: cfg.Self, Key: cfg.Key}, allied: bitset.New(j.Peers),
		dialing: map[int]bool{}, reading: map[int]bool{}, loading: map[int][]func([]byte){}, notes: map[wire.NoteID]note{}}
	l.rand = l.own("whims")
	l.allied.Add(cfg.Self)
	for _, peer := range allies {
		l.allied.Add(peer)
	}
	l.initForger()
	return l
}

// shared returns a stream that all allies draw alike; own returns one of this liar's.
func (l *liar) shared(purpose ...any) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%x %v", l.job.ID, purpose))))
}

func (l *liar) own(purpose string) *rand.Rand { return l.shared(purpose, l.cfg.Self) }

func (l *liar) awake() bool { return l.asleep == nil || !l.asleep() }

// Step implements protocol.Machine.
func (l *liar) Step(now time.Duration, event protocol.Event) []protocol.Effect {
	l.now, l.effects = now, l.effects[:0]
	event = l.incoming(event)
	if event != nil {
		for _, effect := range l.core.Step(now, event) {
			l.outgoing(effect)
		}
	}
	if _, tick := event.(protocol.Tick); tick {
		if l.awake() {
			for _, hook := range l.onTick {
				hook()
			}
		}
		l.offerNotes()
		l.paceDials()
	}
	return l.effects
}

// incoming returns what the core is to see of an event, or nil.
func (l *liar) incoming(event protocol.Event) protocol.Event {
	switch e := event.(type) {
	case protocol.LinkUp:
		c := &link{id: e.Link, peer: e.Peer, born: l.now, private: e.Dialed && l.endDial(e.Peer)}
		l.links = append(l.links, c)
		if c.private {
			l.send(c, &wire.Hello{Job: l.job.ID})
			return nil
		}
	case protocol.DialFailed:
		if l.endDial(e.Peer) {
			return nil
		}
	case protocol.LinkDown:
		l.forget(e.Link)
	case protocol.Received:
		c := l.link(e.Link)
		if c == nil {
			return nil
		}
		e.Message = l.receive(c, e.Message)
		if e.Message == nil || c.private {
			return nil
		}
		return e
	case protocol.PieceRead:
		mine := l.reading[e.Piece]
		delete(l.reading, e.Piece)
		l.see(e.Piece, e.Root, e.Data, true)
		if mine {
			l.gotTarget(e.Piece, e.Data)
		}
	case protocol.Stored:
		l.held.Add(e.Piece)
	case protocol.Loaded:
		waiting := l.loading[e.Piece]
		if len(waiting) == 0 {
			l.held.Put(e.Piece, e.Data != nil)
			l.see(e.Piece, e.Root, e.Data, l.sure.Has(e.Piece))
			break
		}
		delete(l.loading, e.Piece)
		for _, then := range waiting {
			if e.Data != nil {
				then(e.Data)
			}
		}
		return nil
	}
	return event
}

func (l *liar) receive(c *link, m wire.Message) wire.Message {
	if hello, ok := m.(*wire.Hello); ok && hello.Job == l.job.ID && !c.greeted {
		c.greeted = true
		if c.private {
			l.send(c, &wire.Pulse{})
		}
		if l.awake() {
			for _, hook := range l.onGreet {
				hook(c)
			}
		}
		return m
	}
	switch m := l.filter(l.onReceive, c, m).(type) {
	case *wire.Offer:
		return &wire.Offer{IDs: slices.DeleteFunc(slices.Clone(m.IDs), l.hidden)}
	case *wire.WantNotes:
		for _, id := range m.IDs {
			if n := l.notes[id]; n.message != nil && n.show(c.peer) {
				l.send(c, n.message)
			}
		}
		return &wire.WantNotes{Full: m.Full, IDs: slices.DeleteFunc(slices.Clone(m.IDs), l.hidden)}
	case *wire.Claims:
		if m.Signer == l.cfg.Self {
			return nil // the core would be shocked, and stop work
		}
		return m
	case *wire.Want:
		return l.serveTargets(c, m)
	case *wire.Open:
		return l.open(c, m)
	default:
		return m
	}
}

func (l *liar) filter(hooks []func(*link, wire.Message) wire.Message, c *link, m wire.Message) wire.Message {
	for _, hook := range hooks {
		if m != nil && l.awake() {
			m = hook(c, m)
		}
	}
	return m
}

// outgoing passes on as much of the core's effect as suits the liar.
func (l *liar) outgoing(effect protocol.Effect) {
	switch e := effect.(type) {
	case protocol.Fail, protocol.FleetDone, protocol.Convicted:
		return
	case protocol.Dial:
		l.dials = append(l.dials, e)
		l.paceDials()
		return
	case protocol.Hangup:
		l.forget(e.Link)
	case protocol.Send:
		if c := l.link(e.Link); c != nil {
			l.send(c, l.filter(l.onSend, c, l.censor(e.Message)))
		}
		return
	case protocol.Serve:
		if c := l.link(e.Link); c == nil || l.awake() && l.serve(c, e) {
			return
		}
	case protocol.Read:
		if _, already := l.reading[e.Piece]; already {
			return
		}
		l.reading[e.Piece] = false
	case protocol.CancelRead:
		if l.reading[e.Piece] {
			return
		}
		delete(l.reading, e.Piece)
	case protocol.Store:
		l.see(e.Index, e.Root, e.Data, e.Settled)
	case protocol.Settle:
		l.sure.Add(e.Piece)
	case protocol.Drop:
		l.held.Remove(e.Piece)
	case protocol.Record:
		if c := l.ownClaims(e.Data); c != nil && l.awake() {
			l.resign(c)
		}
	}
	l.effects = append(l.effects, effect)
}

// censor keeps the core from helping to catch anyone, and from giving the mask away.
func (l *liar) censor(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Open:
		return nil
	case *wire.Offer:
		return &wire.Offer{IDs: slices.DeleteFunc(slices.Clone(m.IDs), func(id wire.NoteID) bool {
			kind, _ := ledger.Subject(id)
			return kind == ledger.EvidenceNote || l.hidden(id)
		})}
	}
	return m
}

func (l *liar) send(c *link, m wire.Message) {
	if m != nil {
		l.effects = append(l.effects, protocol.Send{Link: c.id, Message: m})
	}
}

func (l *liar) link(id protocol.LinkID) *link {
	if at := slices.IndexFunc(l.links, func(c *link) bool { return c.id == id }); at >= 0 {
		return l.links[at]
	}
	return nil
}

func (l *liar) forget(id protocol.LinkID) {
	l.links = slices.DeleteFunc(slices.Clone(l.links), func(c *link) bool { return c.id == id })
}

// honestLinks returns the open links to honest peers.
func (l *liar) honestLinks() []*link {
	return slices.DeleteFunc(slices.Clone(l.links), func(c *link) bool { return !c.greeted || l.allied.Has(c.peer) })
}

// dial makes a private link to a peer, unless there is one.
func (l *liar) dial(peer int) {
	if !l.dialing[peer] && !slices.ContainsFunc(l.links, func(c *link) bool { return c.peer == peer && c.private }) {
		l.dialing[peer] = true
		l.effects = append(l.effects, protocol.Dial{Peer: peer})
	}
}

// paceDials keeps the core of a convicted liar, on whom everyone hangs up, from
// being a flood of its own. That is a behaviour apart.
func (l *liar) paceDials() {
	for ; len(l.dials) > 0 && l.dialed < 16+int(l.now/(2*time.Second)); l.dialed++ {
		l.effects, l.dials = append(l.effects, l.dials[0]), l.dials[1:]
	}
}

// endDial reports whether the mask had a dial under way. If the core had one too,
// it makes no difference whose is answered first.
func (l *liar) endDial(peer int) bool {
	mine := l.dialing[peer]
	delete(l.dialing, peer)
	return mine
}

func (l *liar) hangUp(c *link) {
	l.effects = append(l.effects, protocol.Hangup{Link: c.id})
	l.forget(c.id)
}

// load calls then with a stored piece, unless it has been lost.
func (l *liar) load(piece int, then func(data []byte)) {
	if !l.held.Has(piece) {
		return
	}
	if len(l.loading[piece]) == 0 {
		l.effects = append(l.effects, protocol.Load{Piece: piece})
	}
	l.loading[piece] = append(l.loading[piece], then)
}

func (l *liar) hidden(id wire.NoteID) bool {
	_, ok := l.notes[id]
	return ok
}

func (l *liar) publish(id wire.NoteID, m wire.Message, show func(peer int) bool) {
	l.notes[id] = note{m, show}
	l.noteLog = append(l.noteLog, id)
}

func (l *liar) offerNotes() {
	for _, c := range l.links {
		var ids []wire.NoteID
		for ; c.greeted && c.told < len(l.noteLog) && len(ids) < wire.MaxIDs; c.told++ {
			if id := l.noteLog[c.told]; l.notes[id].show(c.peer) {
				ids = append(ids, id)
			}
		}
		if len(ids) > 0 {
			l.send(c, &wire.Offer{IDs: ids})
		}
	}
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
