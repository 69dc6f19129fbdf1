package backend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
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
	heard      atomic.Bool  // since the last tick
	resting    atomic.Bool  // the silence is ours, not the vault's
	received   atomic.Int64 // bytes
	gap        atomic.Int64
	longestGap *atomic.Int64
	timer      *time.Timer
}

// Watch cancels a request once it has been silent for timeout. It keeps in longestGap the longest silence that ended in data.
func Watch(ctx context.Context, timeout time.Duration, longestGap *atomic.Int64, cancel context.CancelCauseFunc) *Watchdog {
	d, tick := &Watchdog{longestGap: longestGap}, timeout/ticksPerTimeout
	d.timer = time.AfterFunc(math.MaxInt64, func() {
		if !d.heard.Swap(false) && !d.resting.Load() && d.gap.Add(int64(tick)) >= int64(tick*ticksPerTimeout) {
			cancel(fmt.Errorf("%w for %v", ErrSilent, timeout))
		} else if ctx.Err() == nil {
			d.timer.Reset(tick)
		}
	})
	d.timer.Reset(tick)
	return d
}

// Stop frees the watchdog of a request that has ended.
func (d *Watchdog) Stop() { d.timer.Stop() }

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

type watchdogKey struct{}

// WithWatchdog tells what lies beneath a request, and reads its answer ahead of the caller, who is watching.
func WithWatchdog(ctx context.Context, d *Watchdog) context.Context {
	return context.WithValue(ctx, watchdogKey{}, d)
}

// Heard returns the body of an answer, with its headers and each byte counting as signs of life for the watchdog in ctx, if there is one.
func Heard(ctx context.Context, body io.Reader) io.Reader {
	if d, ok := ctx.Value(watchdogKey{}).(*Watchdog); ok {
		d.Hear()
		return d.Reader(body)
	}
	return body
}

type watchedReader struct {
	io.Reader
	dog *Watchdog
}

func (w watchedReader) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	if n > 0 {
		w.dog.received.Add(int64(n))
		w.dog.Hear()
	}
	return n, err
}

// MaxIdleTimeout is the longest that any read may stay silent.
const MaxIdleTimeout = 10 * time.Minute
