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

// stopLimit is how long past its timeout a run may take to stop. One that hangs in the kernel,
// as on a dead disk, is then abandoned. Its state is as safe as after a kill.
const stopLimit = 5 * time.Second

// within runs work for at most limit, or without end if that is 0. work must pass its events to observe.
func within(ctx context.Context, limit time.Duration, work func(ctx context.Context, observe func(event.Event)) error) error {
	var seen outcome
	if limit == 0 {
		return work(ctx, seen.observe)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, limit, errTimeout)
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- work(ctx, seen.observe) }()
	deadline, _ := ctx.Deadline()
	var err error
	select {
	case err = <-ended:
	case <-time.After(time.Until(deadline.Add(stopLimit))):
		switch last := seen.latest(); last.Event {
		case event.Done:
		case event.Failed:
			err = errors.New(last.Reason)
		default:
			err = errors.New("it is stuck, perhaps on a disk or a pipe")
		}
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
