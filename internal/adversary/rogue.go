package adversary

import (
	"math/rand/v2"
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
	"mete/internal/place"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A Tactic is what sets one hostile follower apart. All of them call every member of their zone and many followers,
// again whenever they are dropped. They take every call, name only each other, take pieces, and never say that they are done.
type Tactic string

// The tactics.
const (
	Hide   Tactic = "hide"   // offers nothing
	Stall  Tactic = "stall"  // offers every piece and note, and delivers none
	Forge  Tactic = "forge"  // offers every piece, and serves forgeries
	Meddle Tactic = "meddle" // says what only a member may, names members as followers, and holds visits open
)

// Tactics lists them all.
var Tactics = []Tactic{Hide, Stall, Forge, Meddle}

const (
	rogueVictims = 16 // followers that one rogue keeps calling
	rogueRecall  = 2 * time.Second
)

// A Rogue is a hostile follower. It stands where the core would, as a step.Machine.
type Rogue struct {
	Tactic  Tactic
	Job     *job.Job
	Piece   func(int) []byte // the true bytes, which are never changed
	Node    wire.Node
	Members []wire.Node
	Allies  []wire.Node
	Rand    *rand.Rand

	out      step.Out
	links    []*rogueLink
	targets  []step.Dial
	busy     map[step.Dial]bool // targets that are being dialled, or linked
	taken    bitset.Set
	recalled time.Duration
}

type rogueLink struct {
	step.LinkUp
	open    bool
	pulsed  time.Duration
	offered []int
	owed    int
}

// Step implements step.Machine.
func (r *Rogue) Step(now time.Duration, event step.Event) []step.Effect {
	if r.out.Reset(); r.busy == nil {
		r.start()
	}
	switch e := event.(type) {
	case step.Tick:
		r.tick(now)
	case step.LinkUp:
		r.up(e)
	case step.DialFailed:
		if !e.Visit {
			delete(r.busy, step.Dial{Peer: e.Peer, Address: e.Address})
		}
	case step.LinkDown:
		if l := r.link(e.Link); l != nil && l.Dialed && !l.Visit {
			delete(r.busy, step.Dial{Peer: l.Peer, Address: l.Address})
		}
		r.links = slices.DeleteFunc(r.links, func(l *rogueLink) bool { return l.Link == e.Link })
	case step.Received:
		if l := r.link(e.Link); l != nil && r.Job.Layout.Pieces() > 0 {
			r.receive(now, l, e.Message)
		}
	}
	return r.out.Effects
}

func (r *Rogue) start() {
	r.busy, r.taken, r.recalled = map[step.Dial]bool{}, bitset.New(r.Job.Layout.Pieces()), -rogueRecall
	for peer, m := range r.Members {
		if place.Apart(m.Place, r.Node.Place) <= place.SameZone || r.Rand.IntN(len(r.Members)) < 2 {
			r.targets = append(r.targets, step.Dial{Peer: peer})
		}
	}
	r.targets = slices.Grow(r.targets, rogueVictims)[: len(r.targets) : len(r.targets)+rogueVictims]
}

func (r *Rogue) link(id step.LinkID) *rogueLink {
	if at := slices.IndexFunc(r.links, func(l *rogueLink) bool { return l.Link == id }); at >= 0 {
		return r.links[at]
	}
	return nil
}

func (r *Rogue) tick(now time.Duration) {
	for _, l := range r.links {
		if l.open && now-l.pulsed >= 2*time.Second {
			r.pulse(now, l)
		}
	}
	if now-r.recalled < rogueRecall {
		return
	}
	r.recalled = now
	for _, target := range r.targets {
		if !r.busy[target] {
			r.busy[target] = true
			r.out.Emit(target)
		}
	}
	if r.Tactic == Meddle && r.Job.Layout.Pieces() > 0 {
		r.meddle()
	}
}

func (r *Rogue) up(e step.LinkUp) {
	r.links = append(r.links, &rogueLink{LinkUp: e})
	if e.Visit && e.Dialed && r.Job.Layout.Pieces() > 0 {
		all := bitset.New(r.Job.Layout.Pieces())
		all.AddRange(0, r.Job.Layout.Pieces())
		r.out.Send(e.Link, &wire.Poll{Job: r.Job.FleetID(), Missing: all, Unsure: all})
	} else if !e.Visit {
		if r.out.Send(e.Link, &wire.Hello{Job: r.Job.FleetID()}); e.Dialed {
			r.out.Send(e.Link, &wire.Peers{From: r.Node, Hungry: true})
		}
	}
}

func (r *Rogue) receive(now time.Duration, l *rogueLink, message wire.Message) {
	switch m := message.(type) {
	case *wire.Peers:
		r.introduce(now, l, m)
	case *wire.Have:
		for _, run := range m.Runs {
			for i := run.From; i < run.To; i++ {
				l.offered = append(l.offered, i)
			}
		}
	case *wire.Piece, *wire.Lost:
		l.owed--
	case *wire.Want:
		for _, i := range m.Pieces {
			if r.Tactic == Forge {
				data := slices.Clone(r.Piece(i))
				data[len(data)-1] ^= 0x55
				r.out.Send(l.Link, &wire.Piece{Index: i, Check: wire.CheckOf(r.Job.Root(i, data)), Data: data})
			}
		}
	}
	for ; l.owed < 2 && len(l.offered) > 0; l.offered = l.offered[1:] {
		if i := l.offered[0]; !r.taken.Has(i) {
			r.taken.Add(i)
			l.owed++
			r.out.Send(l.Link, &wire.Want{Pieces: []int{i}})
		}
	}
}

// introduce names allies, as if they stood in the caller's own rack, and picks victims from an answer.
func (r *Rogue) introduce(now time.Duration, l *rogueLink, m *wire.Peers) {
	for _, node := range m.Nodes {
		target := step.Dial{Peer: step.Follower, Address: node.Address}
		if len(r.targets) < cap(r.targets) && !slices.Contains(r.targets, target) && !slices.ContainsFunc(r.Allies, func(ally wire.Node) bool { return ally.Address == node.Address }) {
			r.targets = append(r.targets, target)
		}
	}
	if !l.Dialed {
		answer, named := &wire.Peers{From: r.Node}, r.Allies
		if r.Tactic == Meddle {
			named = r.Members
		}
		for range wire.MaxNodes {
			answer.Nodes = append(answer.Nodes, wire.Node{Address: named[r.Rand.IntN(len(named))].Address, Place: m.From.Place})
		}
		r.out.Send(l.Link, answer)
	}
	if r.Tactic != Hide {
		r.out.Send(l.Link, &wire.Have{Fresh: true, Runs: []wire.Run{{To: r.Job.Layout.Pieces()}}})
	}
	if r.Tactic == Stall && r.Job.Rule != job.Seal {
		offer := &wire.Offer{}
		for peer := range min(r.Job.Peers, wire.MaxIDs/2) {
			offer.IDs = append(offer.IDs, wire.NoteID{Kind: wire.ClaimsNote, Peer: peer, Seq: 200}, wire.NoteID{Kind: wire.FarewellNote, Peer: peer})
		}
		r.out.Send(l.Link, offer)
	}
	l.open = true
	r.pulse(now, l)
}

func (r *Rogue) pulse(now time.Duration, l *rogueLink) {
	m := &wire.Heartbeat{Clock: now.Microseconds(), Ages: make([]byte, r.Job.Peers)}
	if l.pulsed = now; r.Tactic != Hide {
		m.Held, m.Finished, m.Speeds = r.Job.Layout.Pieces(), true, wire.Speeds{Down: 1 << 40, Up: 1 << 40, Due: 1}
	}
	r.out.Send(l.Link, m)
}

// meddle sends one message that would cost a read, or a member its good name, if it were heeded.
func (r *Rogue) meddle() {
	peer, piece := r.Rand.IntN(r.Job.Peers), r.Rand.IntN(r.Job.Layout.Pieces())
	if len(r.links) < 2*cap(r.targets) {
		r.out.Emit(step.Visit{Peer: peer, Limit: time.Second})
	}
	if len(r.links) == 0 {
		return
	}
	messages := []wire.Message{
		&wire.Report{Piece: piece}, &wire.Bad{Piece: piece}, &wire.Gone{Peers: []int{peer}},
		&wire.Done{Job: r.Job.FleetID(), Finished: true, Release: true},
		&wire.Compare{Versions: []wire.Version{{Piece: piece}}},
		&wire.Evidence{Offence: wire.Perjury, Lie: wire.Testimony{Witness: peer}},
		&wire.Heartbeat{Parting: true},
	}
	r.out.Send(r.links[r.Rand.IntN(len(r.links))].Link, messages[r.Rand.IntN(len(messages))])
}
