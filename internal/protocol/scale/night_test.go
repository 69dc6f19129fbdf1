package scale

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

const regions, neighbours = 3, 4

// A night is the hero, which is peer 0, and its neighbours. They have links to it alone.
type night struct {
	*fleet
	t      testing.TB
	length time.Duration
	// In a bad night three in ten fall silent, later no piece comes for a minute, and any checksum fails.
	bad bool

	now        time.Duration
	hero       *core
	others     []*core
	links      map[step.LinkID]*core // the far end of each of the hero's
	lastLink   step.LinkID
	queue      []delivery
	pieces     []delivery // to the hero, which come no faster than its link allows
	mismatched bool
	served     int // by the hero

	startup, total time.Duration
	longest        map[string]time.Duration // by kind of event
	steps          int
	over           [2]int // 2 ms, and 10
}

type core struct {
	id      int
	peer    *protocol.Peer
	inside  protocol.Core
	poured  int   // how much of the news
	waiting []int // pieces among that which it would not take yet
}

type delivery struct {
	to    *core
	event step.Event
}

func newNight(t testing.TB, rule job.Rule, peers int, bytes int64, length time.Duration) *night {
	f, err := newFleet(rule, peers, bytes)
	if err != nil {
		t.Fatal(err)
	}
	n := &night{fleet: f, t: t, length: length, links: map[step.LinkID]*core{}, longest: map[string]time.Duration{}}
	for id := 1; id <= neighbours; id++ {
		n.others = append(n.others, n.newCore(id*regions))
	}
	began := threadTime()
	n.hero = n.newCore(0)
	n.step(n.hero, step.Tick{}) // which comes before there is any link
	n.startup, n.total, n.over = threadTime()-began, 0, [2]int{}
	clear(n.longest)
	return n
}

func (n *night) newCore(id int) *core {
	c := &core{id: id}
	cfg := protocol.Config{Job: n.job, Members: n.members, Self: id, Key: n.keys[id], Patience: 8 * time.Second}
	if id > 0 {
		cfg.MaxReads, cfg.Patience = 1, time.Hour // it only passes things on
		cfg.Verify = func(ed25519.PublicKey, []byte, []byte) bool { return true }
		cfg.FastPath = func(inside protocol.Core) protocol.FastPath {
			c.inside = inside
			return &poured{protocol.NewFastPath(inside), n, c}
		}
	}
	c.peer = protocol.New(cfg)
	return c
}

// poured is a neighbour's fast path, which is handed the fleet's news at each tick.
type poured struct {
	protocol.FastPath
	night *night
	core  *core
}

// Step gives it every claim, and half of the pieces. The hero must pass it the rest.
func (p *poured) Step(e step.Event) {
	n, c := p.night, p.core
	if _, tick := e.(step.Tick); tick {
		for ; c.poured < len(n.news) && n.news[c.poured].at <= n.now.Seconds()/n.length.Seconds(); c.poured++ {
			if news := n.news[c.poured]; news.claims != nil {
				c.inside.Door.Note(news.claims)
			} else if (news.piece+c.id)%2 == 0 {
				c.waiting = append(c.waiting, news.piece)
			}
		}
		c.waiting = slices.DeleteFunc(c.waiting, func(i int) bool {
			return c.inside.View.Held().Has(i) || c.inside.View.Wanted().Has(i) && c.inside.Door.Offer(n.copyOf(i))
		})
	}
	p.FastPath.Step(e)
}

// play runs until the hero is done, and a little longer. Half-way all its links break.
func (n *night) play() {
	for end := 3*n.length + 2*time.Minute; n.now < end; n.now += step.TickEvery {
		if n.now == n.length/2 {
			for link := range n.lastLink + 1 {
				n.hangUp(link)
			}
		}
		for _, c := range append([]*core{n.hero}, n.others...) {
			n.queue = append(n.queue, delivery{c, step.Tick{}})
		}
		n.deliver()
		if n.now%(20*time.Second) == 0 {
			runtime.GC()
		}
		if n.hero.peer.Status().Complete || n.mismatched {
			end = min(end, n.now+n.length/8)
		}
	}
	if s := n.hero.peer.Status(); !s.Complete && !n.mismatched {
		n.t.Fatalf("the night did not end: %d bytes are held. %s", s.HeldBytes, s.Waiting)
	}
}

// deliver gives out all events, and as many pieces as the hero's link brings in one tick.
func (n *night) deliver() {
	room := n.job.Layout.Pieces()/int(n.length/step.TickEvery) + 1
	if n.bad && n.now > n.length/4 && n.now < n.length/4+time.Minute {
		room = 0
	}
	for {
		from := &n.queue
		if len(n.queue) == 0 {
			if from, room = &n.pieces, room-1; room < 0 || len(n.pieces) == 0 {
				return
			}
		}
		next := (*from)[0]
		*from = (*from)[1:]
		n.step(next.to, next.event)
	}
}

// step does under the clock what the node does under its lock.
func (n *night) step(c *core, e step.Event) {
	var began time.Duration
	if c == n.hero {
		began = threadTime()
	}
	effects := c.peer.Step(n.now, e)
	var frames [][]byte
	for _, effect := range effects {
		if send, ok := effect.(step.Send); ok {
			frames = append(frames, wire.Encode(nil, send.Message))
		}
	}
	if c == n.hero {
		n.count(e, threadTime()-began)
	}
	for _, effect := range effects {
		if send, ok := effect.(step.Send); ok {
			n.send(c, send.Link, step.Received{Link: send.Link, Message: n.decode(frames[0])})
			frames = frames[1:]
		} else {
			n.carryOut(c, effect)
		}
	}
}

func (n *night) count(e step.Event, took time.Duration) {
	if n.steps, n.total = n.steps+1, n.total+took; took < time.Millisecond/2 {
		return
	}
	if r, ok := e.(step.Received); ok {
		e = r.Message
	}
	_, kind, _ := strings.Cut(fmt.Sprintf("%T", e), ".")
	n.longest[kind] = max(n.longest[kind], took.Round(100*time.Microsecond))
	for i, limit := range []time.Duration{2 * time.Millisecond, 10 * time.Millisecond} {
		if took > limit {
			n.over[i]++
		}
	}
}

// decode adds the rest of the fleet's signs of life to a heartbeat.
func (n *night) decode(frame []byte) wire.Message {
	m, err := wire.Decode(frame)
	if err != nil {
		n.t.Fatal(err)
	}
	if h, ok := m.(*wire.Heartbeat); ok {
		for peer := range h.Ages {
			if h.Ages[peer] = 5; n.bad && peer%10 >= 7 && n.now > n.length/10 {
				h.Ages[peer] = 255
			}
		}
	}
	return m
}

func (n *night) send(from *core, link step.LinkID, e step.Received) {
	switch other := n.links[link]; {
	case other == from && e.Copy.Intact():
		n.pieces = append(n.pieces, delivery{n.hero, e})
	case other == from:
		n.queue = append(n.queue, delivery{n.hero, e})
	case other != nil:
		n.queue = append(n.queue, delivery{other, e})
	}
}

func (n *night) carryOut(c *core, effect step.Effect) {
	answer := func(e step.Event) { n.queue = append(n.queue, delivery{c, e}) }
	switch e := effect.(type) {
	case step.Dial:
		if c != n.hero || !n.connect(e.Peer) {
			answer(step.DialFailed{Peer: e.Peer})
		}
	case step.Visit:
		answer(step.DialFailed{Peer: e.Peer, Visit: true})
	case step.Hangup:
		n.hangUp(e.Link)
	case step.Serve:
		if c == n.hero {
			n.served++
		}
		piece := &wire.Piece{Index: e.Piece, Check: e.Check, Data: n.data(e.Piece)}
		n.send(c, e.Link, step.Received{Link: e.Link, Message: piece, Copy: n.copyOf(e.Piece)})
	case step.Read:
		answer(step.PieceRead{Piece: e.Piece, Root: n.roots[e.Piece], Data: n.data(e.Piece)})
	case step.ReadChunk:
		answer(step.ChunkRead{Chunk: e.Chunk, Data: n.zeros[:n.job.Layout.Chunk(e.Chunk).Size]})
	case step.Store:
		answer(step.Stored{Piece: e.Index})
	case step.Load:
		answer(step.Loaded{Piece: e.Piece, Root: n.roots[e.Piece], Data: n.data(e.Piece)})
	case step.Hash:
		sum := n.job.Files[e.File].Checksum.Sum
		if n.bad && c == n.hero && e.To == n.job.Layout.Pieces() {
			sum, n.mismatched = "another", true
		}
		answer(step.Hashed{File: e.File, Sum: sum})
	case step.Fail:
		n.t.Fatalf("peer %d: %v", c.id, e.Err)
	}
}

// connect has a neighbour that is free stand in for any peer of the hero's region.
// It takes the hero for a new peer each time, and so bears no grudge.
func (n *night) connect(peer int) bool {
	taken := slices.Collect(maps.Values(n.links))
	at := slices.IndexFunc(n.others, func(c *core) bool { return !slices.Contains(taken, c) })
	if at < 0 || peer%regions != 0 {
		return false
	}
	n.lastLink++
	n.links[n.lastLink] = n.others[at]
	n.queue = append(n.queue, delivery{n.hero, step.LinkUp{Link: n.lastLink, Peer: peer, Dialed: true}},
		delivery{n.others[at], step.LinkUp{Link: n.lastLink, Peer: (neighbours + int(n.lastLink)) % (n.job.Peers / regions) * regions}})
	return true
}

func (n *night) hangUp(link step.LinkID) {
	if other := n.links[link]; other != nil {
		n.queue = append(n.queue, delivery{n.hero, step.LinkDown{Link: link}}, delivery{other, step.LinkDown{Link: link}})
		delete(n.links, link)
	}
}

// memory is what the hero holds at the end. It is no use afterwards.
func (n *night) memory() uint64 {
	var with, without runtime.MemStats
	n.queue = nil
	runtime.GC()
	runtime.ReadMemStats(&with)
	n.hero.peer = nil
	runtime.GC()
	runtime.ReadMemStats(&without)
	return with.HeapAlloc - without.HeapAlloc
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // every system that mete builds on has it
	return time.Duration(t.Nano())
}
