package swarm

import (
	"slices"
	"time"

	"mete/internal/bitset"
)

// A disk that damages what is written to it makes a peer worse than dead. It is heard from, so
// nobody reads its part or imports in its place; and it takes a whole copy, and passes none on.
// The neighbours' complaints tell it so within seconds. It then says that it is thin and swamped,
// and asks for little until they are done.
const (
	sickPerLoss = 15 * time.Second
	sickFrom    = 3 * sickPerLoss // so a few losses are chance
	sickAtMost  = 8 * sickPerLoss
)

// health is a bucket that losses fill and time drains.
type health struct {
	drained time.Duration // when it will be empty
	written bitset.Set    // pieces taken from neighbours in this run
}

// noteLoss follows a piece that this peer has offered, and found damaged. Old rot says little of the disk.
func (s *Swarm) noteLoss(i int) {
	if s.health.written.Has(i) || s.pulls.fresh.Has(i) {
		s.health.drained = min(max(s.health.drained, s.now)+sickPerLoss, s.now+sickAtMost)
	}
}

func (s *Swarm) sick() bool { return s.health.drained > s.now+sickFrom }

// yields reports whether a sick peer is to leave a neighbour's uplink to others: it asks one at a time.
func (s *Swarm) yields(l *link) bool {
	return s.sick() && !l.finished && slices.ContainsFunc(s.links, func(other *link) bool { return other.stream.inFlight > 0 })
}
