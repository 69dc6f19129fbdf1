package node

import (
	"context"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
)

// A sluggard's ticks take longer than the time between them, as on a machine that is short of processors.
type sluggard struct {
	step.Machine
	ended time.Time
	rests chan time.Duration
}

const sluggishTick = 2 * step.TickEvery

func (s *sluggard) Step(now time.Duration, e step.Event) []step.Effect {
	if _, ok := e.(step.Tick); ok {
		select {
		case s.rests <- time.Since(s.ended):
		default:
		}
		time.Sleep(sluggishTick)
		defer func() { s.ended = time.Now() }()
	}
	return s.Machine.Step(now, e)
}

func TestLongTicksLeaveHalfTheTimeToMessages(t *testing.T) {
	t.Parallel()
	l, rests := newLoner(t), make(chan time.Duration, 5)
	cfg := l.cfg
	cfg.Linger, cfg.Report = Forever, func(event.Event) {}
	cfg.Wrap = func(_ protocol.Config, core step.Machine) step.Machine { return &sluggard{Machine: core, rests: rests} }
	n, err := New(cfg)
	l.must(err)
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- n.Run(ctx) }()
	defer func() { stop(); <-ended }()
	for tick := range cap(rests) {
		if rest := <-rests; tick >= 2 && rest < sluggishTick { // the first tick comes before any link
			t.Errorf("a tick of %v was followed by the next after %v", sluggishTick, rest)
		}
	}
}
