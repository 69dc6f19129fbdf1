// Package throttle keeps a process to the operator's limits on its traffic, which may change with the time of day.
package throttle

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"mete/internal/backoff"
)

// A Throttle keeps all links and vault reads together to a Timetable. A nil one is no limit. It is safe for concurrent use.
type Throttle struct {
	table   Timetable
	current atomic.Pointer[gate]
}

// New returns a Throttle, or nil if the timetable never has a limit.
func New(table Timetable) *Throttle {
	if !slices.ContainsFunc(table.periods, func(p period) bool { return p.rate > 0 }) {
		return nil
	}
	return &Throttle{table: table}
}

// gate returns the gate for the present limit, or nil if there is none.
func (t *Throttle) gate() *gate {
	if t == nil {
		return nil
	}
	limit := t.table.At(time.Now())
	if limit <= 0 {
		return nil
	}
	if g := t.current.Load(); g == nil || g.bytesPerSecond != limit {
		t.current.CompareAndSwap(g, newGate(limit))
	}
	return t.current.Load()
}

// A gate enforces one limit. A link that is cut off while it waits must leave no debt,
// but a rate.Limiter refunds only its latest reservation. So links wait for a turn to make one, and a turn lasts until that is paid off.
//
// Any number of liars may call, and wait for turns. So the connections that this node has dialled may also pass them, with up to half of the limit.
type gate struct {
	bytesPerSecond int64
	all, dialed    turnstile
}

type turnstile struct {
	limit *rate.Limiter
	turn  chan struct{}
}

func newGate(bytesPerSecond int64) *gate {
	at := func(limit rate.Limit) turnstile {
		return turnstile{rate.NewLimiter(limit, int(max(bytesPerSecond/20, 4096))), make(chan struct{}, 1)}
	}
	return &gate{bytesPerSecond, at(rate.Limit(bytesPerSecond)), at(rate.Limit(bytesPerSecond) / 2)}
}

// Wait returns once n more bytes may pass, or ctx has ended. dialed says that this node has opened their connection.
func (t *Throttle) Wait(ctx context.Context, n int, dialed bool) error {
	for g := t.gate(); g != nil && n > 0; g = t.gate() {
		q, err := g.awaitTurn(ctx, dialed)
		if err != nil {
			return err
		}
		step := min(n, q.limit.Burst())
		if q != &g.all {
			if err := q.limit.WaitN(ctx, step); err != nil {
				<-q.turn
				return err
			}
		}
		if r := g.all.limit.ReserveN(time.Now(), step); r.Delay() > 0 && backoff.Sleep(ctx, r.Delay()) != nil {
			time.AfterFunc(r.Delay(), func() { <-q.turn })
			r.Cancel()
			return ctx.Err()
		}
		<-q.turn
		n -= step
	}
	return nil
}

func (g *gate) awaitTurn(ctx context.Context, dialed bool) (*turnstile, error) {
	var passing chan struct{}
	if dialed && len(g.all.turn) > 0 {
		passing = g.dialed.turn
	}
	select {
	case g.all.turn <- struct{}{}:
		return &g.all, nil
	case passing <- struct{}{}:
		return &g.dialed, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Step is the most bytes that a caller should take between two waits, so that its traffic is smooth.
func (t *Throttle) Step() int {
	if g := t.gate(); g != nil {
		return g.all.limit.Burst()
	}
	return 1 << 30
}

// Within is how many bytes the present limit lets pass in a time.
func (t *Throttle) Within(d time.Duration) int {
	if g := t.gate(); g != nil {
		return int(min(float64(g.bytesPerSecond)*d.Seconds(), 1<<30))
	}
	return 1 << 30
}
