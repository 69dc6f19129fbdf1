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

// A SeatSample has one byte for the holder of each of SampledSeats seats. That is 0 if there has been none.
type SeatSample int64

// SampledSeats is how many seats a SeatSample covers, spread evenly over the table.
const SampledSeats = 7

// Contradicts reports whether most of the seats that are held in both samples have different holders.
func (s SeatSample) Contradicts(other SeatSample) bool {
	lead := 0
	for ; s > 0; s, other = s>>8, other>>8 {
		switch a, b := byte(s), byte(other); {
		case a == 0 || b == 0:
		case a == b:
			lead--
		default:
			lead++
		}
	}
	return lead > 0
}

// SeatsPerDigest is how many seats each of a question's digests covers.
const SeatsPerDigest = 16

// Seats is gossip about who sits where, in a fleet with no roster. It is a question, the answer to one, or news of holders.
type Seats struct {
	Holders []Holder
	// Beats ends in a counter that every node with a whole copy raises. In the answer of a node that
	// has no such copy, one for each seat comes first, which its holder raises while it lives. News has none.
	Beats []int64
	Asks  bool // it is a question
	// Digests, if not empty, sum up the asker's table. The answer has the holders of the parts that differ.
	Digests []int64
	// Busy says that the asker's downlink is full, so it wants no news until it has asked again without this.
	Busy bool
}

func (m *Seats) code(c *coder) {
	length(c, &m.Holders, MaxSeats)
	for i := range m.Holders {
		m.Holders[i].code(c)
	}
	c.counts(&m.Beats, MaxSeats+1)
	c.flag(&m.Asks)
	c.counts(&m.Digests, MaxSeats/SeatsPerDigest+1)
	c.flag(&m.Busy)
}

func (c *coder) counts(list *[]int64, limit int) {
	length(c, list, limit)
	for i := range *list {
		number(c, &(*list)[i], maxCount)
	}
}

// SeatDone is all that travels on a call between partners, in a fleet with no roster. The caller has finished.
// The answer says whether the callee has. If it has not, the call stays open, and it speaks again when it has.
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
