package lend

// Borrowers choose how old their calls get, so liars could keep every slot if only age ended a turn. One slot therefore goes by lot.
// The winner has a whole turn, and no other lot is drawn until that ends. So lots cut short few turns, however many borrowers call.

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"mete/internal/backoff"
)

// drawTime is how long a draw takes entries. It is longer than a borrower's gap between calls, so nobody gains by calling just as it opens.
const drawTime = 5 * time.Second

// A draw chooses among the callers of one kind that find no slot. Only the one with the lowest ticket so far waits for its answer.
type draw struct {
	seed   maphash.Seed
	ends   time.Time
	lowest uint64
	leader *turn
}

// ticket is ordered first by the name in the caller's certificate, so a liar gains nothing on other certificates by calling more often.
func (d *draw) ticket(t *turn) uint64 {
	certified := t.borrower
	if tag := strings.LastIndexByte(certified, '#'); tag >= 0 {
		certified = certified[:tag]
	}
	return maphash.String(d.seed, certified)<<32 | uint64(rand.Uint32())
}

// enter returns the draw that a caller now leads, or nil.
func (l *Lender) enter(t *turn) *draw {
	l.mu.Lock()
	defer l.mu.Unlock()
	d := l.draws[t.member]
	if slices.ContainsFunc(l.turns, func(other *turn) bool { return other.won && other.member == t.member }) {
		return nil
	} else if d == nil || time.Since(d.ends) > pause { // the last winner has had time to take its slot
		d = &draw{seed: maphash.MakeSeed(), ends: time.Now().Add(drawTime)}
		l.draws[t.member] = d
	}
	ticket := d.ticket(t)
	if !time.Now().Before(d.ends) || d.leader != nil && ticket >= d.lowest {
		return nil
	}
	d.lowest, d.leader = ticket, t
	return d
}

// stillLeads waits a moment, in which a slot may come free, and reports whether a caller still leads its draw. If the draw has ended, it has then won.
func (l *Lender) stillLeads(ctx context.Context, d *draw, t *turn) bool {
	if d == nil || backoff.Sleep(ctx, rest) != nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	t.won = d.leader == t && !time.Now().Before(d.ends)
	return d.leader == t
}
