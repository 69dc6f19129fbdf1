package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

var errSilent = errors.New("the vault sent nothing")

// ticksPerTimeout is how many times in a row a watchdog must find silence.
const ticksPerTimeout = 10

// A watchdog abandons a request that has gone silent. It counts ticks rather
// than reading the clock: a process that was stopped for minutes wakes to a
// single tick, and so gets to read the paid-for bytes waiting in its socket.
type watchdog struct {
	heard      atomic.Bool // since the last tick
	resting    atomic.Bool // the silence is ours, not the vault's
	gap        atomic.Int64
	longestGap *atomic.Int64
}

func (d *watchdog) watch(ctx context.Context, timeout time.Duration, cancel context.CancelCauseFunc) {
	tick := timeout / ticksPerTimeout
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(tick):
		}
		if d.heard.Swap(false) || d.resting.Load() {
			continue
		}
		if d.gap.Add(int64(tick)) >= int64(tick*ticksPerTimeout) {
			cancel(fmt.Errorf("%w for %v", errSilent, timeout))
			return
		}
	}
}

// hear notes a sign of life.
func (d *watchdog) hear() {
	d.heard.Store(true)
	if gap := d.gap.Swap(0); gap > d.longestGap.Load() {
		d.longestGap.Store(gap)
	}
}

// offDuty runs f, however long it takes.
func (d *watchdog) offDuty(f func()) {
	d.resting.Store(true)
	defer d.resting.Store(false)
	f()
}

// reader returns r, with each byte from it counting as a sign of life.
func (d *watchdog) reader(r io.Reader) io.Reader { return watchedReader{r, d} }

type watchedReader struct {
	io.Reader
	dog *watchdog
}

func (w watchedReader) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	if n > 0 {
		w.dog.hear()
	}
	return n, err
}
