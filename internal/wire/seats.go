package wire

import "mete/internal/dataset"

// MaxSeats is the most members that a fleet with no roster can have.
const MaxSeats = 1000

// maxCount bounds the times and counters of seats, so that adding to one cannot overflow.
const maxCount = 1 << 62

// A Holder is a node that has taken a seat.
type Holder struct {
	Seat     int
	Term     int   // one more than that of the holder whom it replaced
	Taken    int64 // Unix microseconds, by its own clock. They only break ties
	ID       int64 // drawn at random by each process
	Finished bool
	// Node is where to call it. An Address with no host is the sender's own, and stands for the host that the link comes from.
	Node Node
}

// Seats is gossip about who sits where, in a fleet with no roster.
// The first on a link has all that the sender knows, and later ones have what has changed.
type Seats struct {
	Holders []Holder
	// Beats, if not empty, has a counter for each seat, which its holder raises while it lives.
	// One more follows, which every node with a whole copy raises. Such a node answers Beats with that one alone.
	Beats []int64
	// Complete says that the sender has a whole copy, and needs no Beats.
	Complete bool
}

func (m *Seats) code(c *coder) {
	length(c, &m.Holders, MaxSeats)
	for i := range m.Holders {
		m.Holders[i].code(c)
	}
	length(c, &m.Beats, MaxSeats+1)
	for i := range m.Beats {
		number(c, &m.Beats[i], maxCount)
	}
	c.flag(&m.Complete)
}

// SeatDone is the one message in each direction of a call between partners, in a fleet with no roster.
// The caller has finished. The answer says whether the callee has.
type SeatDone struct {
	Job  dataset.Hash
	From Holder
}

func (m *SeatDone) code(c *coder) {
	c.fixed(m.Job[:])
	m.From.code(c)
}

func (h *Holder) code(c *coder) {
	number(c, &h.Seat, MaxSeats-1)
	c.index(&h.Term)
	number(c, &h.Taken, maxCount)
	number(c, &h.ID, maxCount)
	c.flag(&h.Finished)
	h.Node.code(c)
}
