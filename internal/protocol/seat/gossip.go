package seat

import (
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// Changes of holder are flooded. Signs of life are counters, which a node sends to one neighbour at a time.
// A counter that rises shows life however long it took to come, so a large fleet needs no more patience than a small one.

// beatPerSeat spaces the beats of a large table, which then take about 8 kB a second.
const beatPerSeat = 250 * time.Microsecond

type gossip struct {
	neighbours []*neighbour
	beaten     time.Duration // when one was last sent the counters
	turn       int           // and which
}

type neighbour struct {
	link    step.LinkID
	address string     // that the link leads to
	owed    bitset.Set // the seats of whose holders it has yet to hear
	spoke   bool       // it has sent its table
}

// A pulse is a counter, and when it was last seen to rise.
type pulse struct {
	count int64
	heard time.Duration
}

func (p *pulse) hear(count int64, now time.Duration) {
	if count > p.count {
		p.count, p.heard = count, now
	}
}

// Up sends a new neighbour the whole table.
func (t *Table) Up(link step.LinkID, address string) {
	n := &neighbour{link: link, address: address, owed: bitset.New(t.Seats)}
	for seat := range t.seats {
		n.owed.Put(seat, t.Heard(seat))
	}
	t.neighbours = append(t.neighbours, n)
	t.tell(n, t.counters())
}

// Down may also come for a link that never was Up.
func (t *Table) Down(link step.LinkID) {
	t.neighbours = slices.DeleteFunc(t.neighbours, func(n *neighbour) bool { return n.link == link })
}

// Receive reports false if m does not fit the job.
func (t *Table) Receive(link step.LinkID, m *wire.Seats) bool {
	at := slices.IndexFunc(t.neighbours, func(n *neighbour) bool { return n.link == link })
	misfit := func(h wire.Holder) bool { return h.Seat >= t.Seats || h.Term == 0 }
	if at < 0 || slices.ContainsFunc(m.Holders, misfit) || len(m.Beats) > 1 && len(m.Beats) != t.Seats+1 {
		return false
	}
	from := t.neighbours[at]
	from.spoke = true
	for _, h := range m.Holders {
		h.Node = h.Node.SeenAt(from.address)
		t.learn(h, from)
	}
	if len(m.Beats) == 0 {
		return true
	}
	last := len(m.Beats) - 1
	for n, count := range m.Beats[:last] {
		t.seats[n].hear(count, t.now)
	}
	if t.copies.hear(m.Beats[last], t.now); t.Complete() && !m.Complete {
		// While the copies' counter rises no other matters, and a whole table for each beat could fill a thin downlink.
		t.tell(from, t.counters()[t.Seats:])
	}
	return true
}

// Briefed reports whether some neighbour has sent its table.
func (t *Table) Briefed() bool {
	return slices.ContainsFunc(t.neighbours, func(n *neighbour) bool { return n.spoke })
}

// beat sends the counters to the next neighbour. A node with a whole copy only answers, so a finished fleet is silent.
func (t *Table) beat() {
	if len(t.neighbours) == 0 || t.Complete() || t.now-t.beaten < time.Duration(t.Seats)*beatPerSeat {
		return
	}
	t.beaten = t.now
	t.turn++
	t.tell(t.neighbours[t.turn%len(t.neighbours)], t.counters())
}

// counters raises this node's own, and returns them all.
func (t *Table) counters() []int64 {
	if t.own != None {
		t.seats[t.own].hear(t.seats[t.own].count+1, t.now)
	}
	if t.Complete() {
		t.copies.count++
	}
	counters := make([]int64, 0, t.Seats+1)
	for n := range t.seats {
		counters = append(counters, t.seats[n].count)
	}
	return append(counters, t.copies.count)
}

func (t *Table) spread() {
	for _, n := range t.neighbours {
		if n.owed.Count(0, t.Seats) > 0 {
			t.tell(n, nil)
		}
	}
}

func (t *Table) tell(n *neighbour, counters []int64) {
	m := &wire.Seats{Beats: counters, Complete: t.Complete()}
	for seat := range n.owed.All() {
		m.Holders = append(m.Holders, t.seats[seat].holder)
	}
	clear(n.owed)
	t.Out.Send(n.link, m)
}
