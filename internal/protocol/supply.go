package protocol

import (
	"time"

	"mete/internal/protocol/budget"
	"mete/internal/protocol/step"
)

// dryAfter is how long a node's reads may bring no chunk before it stops defending its seat.
const dryAfter = time.Minute

// lentFor is how long after a loan a node takes no seat. A node that another fleet feeds has no need to read.
const lentFor = 5 * time.Second

// supply follows whether this node can read from the vault. That bears only on who holds the seats:
// a node's credit and picks are the same however often it sits down.
type supply struct {
	patience    time.Duration // the operator's
	arrivals    int64         // as of the last step.Tick
	outage      bool          // likewise
	now, flowed time.Duration // flowed is when the vault last sent something, or owed nothing
	lent        time.Duration // until when a loan keeps it from a seat
	capped      bool          // it is at --max-reads
}

func (s *supply) tick(now time.Duration, e step.Tick, b *budget.Budget) {
	idle := len(b.Reads()) == 0 && b.HasRoom()
	if idle || e.Arrivals != s.arrivals {
		s.flowed = now
	}
	s.now, s.arrivals, s.outage, s.capped = now, e.Arrivals, e.Outage, idle && b.Capped()
}

func (s *supply) fed() bool { return s.now < s.lent }

func (s *supply) dry() bool {
	return s.capped || s.fed() || s.now-s.flowed > max(dryAfter, s.patience)
}
