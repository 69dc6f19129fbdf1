package backend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// ErrSilent is the cause with which a Watchdog cancels a request.
var ErrSilent = errors.New("the vault sent nothing")

// ticksPerTimeout is how many times in a row a watchdog must find silence.
const ticksPerTimeout = 10

// A Watchdog abandons a request that has gone silent. It counts ticks rather
// than reading the clock: a process that was stopped for minutes wakes to a
// single tick, and so gets to read the paid-for bytes waiting in its socket.
type Watchdog struct {
	heard      atomic.Bool // since the last tick
	resting    atomic.Bool // the silence is ours, not the vault's
	gap        atomic.Int64
	longestGap *atomic.Int64
}

// Watch cancels a request once it has been silent for timeout. It keeps in longestGap the longest silence that ended in data.
func Watch(ctx context.Context, timeout time.Duration, longestGap *atomic.Int64, cancel context.CancelCauseFunc) *Watchdog {
	d := &Watchdog{longestGap: longestGap}
	go d.watch(ctx, timeout, cancel)
	return d
}

func (d *Watchdog) watch(ctx context.Context, timeout time.Duration, cancel context.CancelCauseFunc) {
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
			cancel(fmt.Errorf("%w for %v", ErrSilent, timeout))
			return
		}
	}
}

// Hear notes a sign of life.
func (d *Watchdog) Hear() {
	d.heard.Store(true)
	if gap := d.gap.Swap(0); gap > d.longestGap.Load() {
		d.longestGap.Store(gap)
	}
}

// OffDuty runs f, however long it takes.
func (d *Watchdog) OffDuty(f func()) {
	d.resting.Store(true)
	defer d.resting.Store(false)
	f()
}

// Reader returns r, with each byte from it counting as a sign of life.
func (d *Watchdog) Reader(r io.Reader) io.Reader { return watchedReader{r, d} }

type watchedReader struct {
	io.Reader
	dog *Watchdog
}

func (w watchedReader) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	if n > 0 {
		w.dog.Hear()
	}
	return n, err
}

// MaxIdleTimeout is the longest that any read may stay silent.
const MaxIdleTimeout = 10 * time.Minute
