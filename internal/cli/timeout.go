package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"mete/internal/event"
	"mete/internal/fetch"
)

// errTimeout ends a run that was not done at its --timeout.
var errTimeout = errors.New("out of time")

// within runs work for at most limit, or until a signal if that is 0. work must pass its events to observe.
func within(ctx context.Context, limit time.Duration, work func(ctx context.Context, observe func(event.Event)) error) error {
	var seen outcome
	signalled, timedOut := ctx, context.Background()
	if limit != 0 {
		var cancel, stop context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, limit, errTimeout)
		defer cancel()
		timedOut, stop = context.WithTimeout(timedOut, limit)
		defer stop()
	}
	err := abandonable(signalled, signalLimit, func() error {
		return abandonable(timedOut, stopLimit, func() error { return work(ctx, seen.observe) })
	})
	if last := seen.latest(); err == errStuck && last.Event == event.Done {
		err = nil
	} else if err == errStuck && last.Event == event.Failed {
		err = errors.New(last.Reason)
	}
	last := seen.latest()
	// More time would mend neither a job that has failed, nor an output that another run has taken.
	if err == nil || context.Cause(ctx) != errTimeout || last.Event == event.Failed || errors.Is(err, fetch.ErrGaveWay) {
		return err
	}
	var why string
	if last.Event == event.Waiting {
		why = ". It last waited because: " + last.Reason
	} else if !errors.Is(err, context.DeadlineExceeded) {
		why = ". " + err.Error()
	}
	return fmt.Errorf("%w: not done after --timeout %v; what was saved is kept, and the same command resumes%s", errTimeout, limit, why)
}

// An outcome keeps the latest event that says how a run stands.
type outcome struct {
	mu   sync.Mutex
	last event.Event
}

func (o *outcome) observe(e event.Event) {
	o.mu.Lock()
	defer o.mu.Unlock()
	concluded := o.last.Event == event.Done || o.last.Event == event.Failed
	if e.Event == event.Start || e.Event == event.Done || e.Event == event.Failed || e.Event == event.Waiting && !concluded {
		o.last = e
	}
}

func (o *outcome) latest() event.Event {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.last
}
