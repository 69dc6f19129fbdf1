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

// A liar with no attack keeps its links alive, says that everyone else is alive too,
// offers nothing, and leaves visitors waiting.
type liar struct {
	*Adversary
	self, seat int // its place on the roster, and among the liars
	notary     *ledger.Notary
	rand       *rand.Rand

	swarm, hosting, visiting desk
	onTick                   []func()
	onPulse                  []func(*Link, *wire.Heartbeat) // these alter the pulses that it sends

	notes   map[wire.NoteID]note
	noteLog []wire.NoteID
	batches int
	claimed map[int]dataset.Hash // by piece. Two roots for one would convict it with no read.

	offered     bitset.Set
	promisesAll bool                // it offers every piece, and so is told of none
	forged      bitset.Set          // pieces of which it serves a forgery
	author      int                 // of those forgeries: itself, or allies
	dupes       func(peer int) bool // who is served them
}

// A desk is a liar's links of one kind, and the hooks that attacks have set for them.
type desk struct {
	links          []*Link
	calls          map[int]bool // peers that it is dialling, or has dialled and is linked to
	onOpen, onDown []func(*Link)
	onMessage      []func(*Link, wire.Message) (taken bool)
}

func (a *Adversary) newLiar(seat int, spec Liar) *liar {
	l := &liar{
		Adversary: a, self: spec.Peer, seat: seat, rand: a.stream("liar", spec.Peer),
		notary: &ledger.Notary{Job: a.job, Self: spec.Peer, Key: spec.Key},
		notes:  map[wire.NoteID]note{}, claimed: map[int]dataset.Hash{},
		offered: bitset.New(a.pieces), forged: bitset.New(a.pieces), author: allies, dupes: everyone,
	}
	l.swarm.calls, l.visiting.calls = map[int]bool{}, map[int]bool{}
	return l
}

func everyone(int) bool { return true }

// on has a liar answer the messages of one type that come to a desk.
func on[M wire.Message](d *desk, answer func(*Link, M)) {
	d.onMessage = append(d.onMessage, func(c *Link, m wire.Message) bool {
		typed, ok := m.(M)
		if ok {
			answer(c, typed)
		}
		return ok
	})
}

// perLink gives an attack a state for each link of a desk. The state goes with the link.
func perLink[S any](d *desk) (stateOf func(*Link) *S) {
	states := map[*Link]*S{}
	d.onDown = append(d.onDown, func(c *Link) { delete(states, c) })
	return func(c *Link) *S {
		if states[c] == nil {
			states[c] = new(S)
		}
		return states[c]
	}
}

// every calls f about once in each period, with each liar at its own phase.
func (l *liar) every(period time.Duration, f func()) {
	next := time.Duration(l.rand.Int64N(int64(period)))
	l.onTick = append(l.onTick, func() {
		if l.now >= next {
			next = l.now + period - TickEvery/2
			f()
		}
	})
}

// each calls f for every open link of a desk, about once in each period.
func (l *liar) each(d *desk, period time.Duration, f func(*Link)) {
	l.every(period, func() {
		for _, c := range d.links {
			if c.open {
				f(c)
			}
		}
	})
}

// besiege keeps links to the victims, so that each of them has one from so many of the liars.
// It makes good those that are missing once in each period.
func (l *liar) besiege(d *desk, callers int, period time.Duration) {
	var victims []int
	for n, peer := range l.victims {
		if (n+l.seat)%l.allies < callers {
			victims = append(victims, peer)
		}
	}
	l.every(period, func() {
		for _, peer := range victims {
			l.call(d, peer)
		}
	})
}

func (l *liar) call(d *desk, peer int) {
	if !d.calls[peer] {
		d.calls[peer] = true
		l.network.Dial(l.self, peer, d == &l.visiting)
	}
}

func (l *liar) desk(dialed, visit bool) *desk {
	switch {
	case !visit:
		return &l.swarm
	case dialed:
		return &l.visiting
	}
	return &l.hosting
}

func (l *liar) tick() {
	for _, hook := range l.onTick {
		hook()
	}
	for _, d := range []*desk{&l.swarm, &l.hosting, &l.visiting} {
		d.links = slices.DeleteFunc(d.links, func(c *Link) bool { return c.closed })
	}
	for _, c := range l.swarm.links {
		if c.open && l.now-c.pulsed >= 2*time.Second {
			c.pulse()
		}
		c.offerNotes()
	}
}
