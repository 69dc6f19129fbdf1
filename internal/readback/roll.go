package readback

import (
	"context"
	"time"

	"mete/internal/backoff"
	"mete/internal/digest"
	"mete/internal/disk"
)

// Roll follows done. It makes one round of the copy, oldest check first, spread evenly over a period. A piece whose check is
// already as old as that does not wait, except for the pacer. A wrong piece that is not excused becomes Spoilt, and found is told.
// Roll reports false if ctx has ended.
func (c *Checker) Roll(ctx context.Context, period time.Duration, excused func() bool, found func(piece int)) bool {
	clock, buf := &c.History.clock, disk.StoredBuffer(c.Layout.PieceSize()+2*disk.DirectBlock)
	began, order := clock.now(), c.byAge()
	for n, index := range order {
		due := began + time.Duration(float64(period)*float64(n+1)/float64(len(order)))
		if int(index) < len(c.pieces) {
			due = min(due, c.piece(int(index)).at+period)
		}
		if backoff.Sleep(ctx, due-clock.now()) != nil {
			return false
		}
		wrong, worked := c.renew(int(index), buf, excused)
		if wrong {
			found(int(index))
		}
		if c.History.Rest(ctx, worked) != nil {
			return false
		}
	}
	return backoff.Sleep(ctx, began+max(period/8, time.Millisecond)-clock.now()) == nil // or pieces that cannot be checked would be tried without end
}

// byAge returns the pieces that are present, from the oldest check on, and then the seal's pages.
func (c *Checker) byAge() (order []int32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, p := range c.pieces {
		if p.present && p.state != spoilt {
			order = append(order, int32(index))
		}
	}
	c.sortByAge(order)
	for index := len(c.pieces); index < c.Layout.Pieces(); index++ {
		order = append(order, int32(index))
	}
	return order
}

// renew reads one piece outside any pass, and returns how long that used the disk.
func (c *Checker) renew(index int, buf []byte, excused func() bool) (wrong bool, worked time.Duration) {
	s, page, at := span{first: index, was: make([]piece, 1)}, index >= len(c.pieces), c.History.clock.now()
	if !page {
		s.was[0] = c.piece(index)
	}
	retry := func(piece int, read func() error) error {
		return c.Retry(piece, func() error {
			defer func(began time.Time) { worked += time.Since(began) }(time.Now())
			return read()
		})
	}
	_ = c.inspect(s, buf, retry, func(_ int, right bool, _ window, _ digest.Part) { // an error has stopped the run
		if !right {
			wrong = !excused() && (page || c.reject(index, s.was[0]))
			return
		}
		if !page {
			c.noteRenewed(index, s.was[0], at)
		}
	})
	return wrong, worked
}

// noteRenewed follows a read that has found a piece right, unless the piece has changed since.
//
// The read went by the file's name. If the file has been rewritten or replaced since it was marked, its clones and other links
// have blocks that the read did not see. The piece then has no check to hand on to them.
func (c *Checker) noteRenewed(index int, was piece, at moment) {
	sameFiles := c.marksStand(&c.units[was.unit])
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pieces[index].turn != was.turn {
		return
	} else if c.pieces[index].at = at; !sameFiles && c.record != nil { // with no record a repair is under way, whose pass looks at the marks
		c.set(index, unchecked)
	}
}
