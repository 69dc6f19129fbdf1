package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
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

// slowToStop are the commands that may need over stopLimit after a signal, to save reads or to end processes. They set their own limits.
var slowToStop = []string{"agent", "demo", "get", "run", "stage", "stage-peer"}

// boundStops has every other command, at or below cmd, abandoned stopLimit after a signal.
func boundStops(cmd *cobra.Command) {
	if run := cmd.RunE; run != nil && !slices.Contains(slowToStop, cmd.Name()) {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			return abandonable(cmd.Context(), stopLimit, func() error { return run(cmd, args) })
		}
	}
	for _, sub := range cmd.Commands() {
		boundStops(sub)
	}
}

// A leavablePipe gives up on a reader that has stalled, once ctx has ended. So the run can still stop in good order.
type leavablePipe struct {
	ctx  context.Context
	to   io.Writer
	left atomic.Bool
}

// leavable returns a terminal or a file as it is.
func leavable(ctx context.Context, w io.Writer) io.Writer {
	if file, ok := w.(*os.File); ok {
		if info, err := file.Stat(); err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
			return w
		}
	}
	return &leavablePipe{ctx: ctx, to: w}
}

func (p *leavablePipe) Write(line []byte) (int, error) {
	if p.left.Load() {
		return 0, errStuck
	}
	line = bytes.Clone(line) // the write may outlast this call
	err := abandonable(p.ctx, lastLineLimit, func() error {
		_, err := p.to.Write(line)
		return err
	})
	if err == nil {
		return len(line), nil
	}
	p.left.Store(true)
	return 0, err
}
