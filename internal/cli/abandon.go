package cli

import (
	"context"
	"errors"
	"time"
)

// A call to a disk or a pipe can block for ever, and cannot be interrupted. So a command that must end
// abandons whatever has not returned by then. Its state is as safe as after a kill.

const (
	// stopLimit is how long past its --timeout a run may take to stop.
	stopLimit = 4 * time.Second
	// signalLimit is the same for a signal. It leaves time for an agent's hook to end, and for a slow disk to save the last reads.
	signalLimit = 20 * time.Second
	// lastLineLimit is how long the reason for the exit then waits for its reader.
	lastLineLimit = time.Second
)

var errStuck = errors.New("it is stuck, perhaps on a disk or a pipe")

// abandonable returns work's error, or errStuck if work is still running this long after ctx has ended.
func abandonable(ctx context.Context, grace time.Duration, work func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- work() }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(grace):
		return errStuck
	}
}
