package folder

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/source/backend"
)

// Nothing can end a system call on a mount that hangs. So a Path makes each on a goroutine
// that its caller can leave behind, and a context ends the wait as it would a request's.

// calls are those of one Path.
type calls struct {
	running chan struct{} // bounds them, since each that is stuck holds a thread
	lapses  atomic.Int64  // how often ask has given up
}

func newCalls() *calls { return &calls{running: make(chan struct{}, 2*backend.MaxConcurrency)} }

// call returns what work does, unless ctx ends first. Then discard, if not nil, gets any result that still comes.
func call[T any](ctx context.Context, c *calls, work func() (T, error), discard func(T)) (none T, _ error) {
	select {
	case c.running <- struct{}{}:
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
	var result T
	done := make(chan error)
	go func() {
		defer func() { <-c.running }()
		var err error
		result, err = work()
		select {
		case done <- err:
		case <-ctx.Done():
			if err == nil && discard != nil {
				discard(result)
			}
		}
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

var errHung = errors.New("its file system does not answer; check the mount")

// ask is call for a caller that has no watchdog. Its patience doubles each time that it runs out, so the slowest mount gets through in the end.
func ask[T any](ctx context.Context, c *calls, work func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, backoff.Doubled(time.Minute, 24*time.Hour, int(c.lapses.Load())), errHung)
	defer cancel()
	result, err := call(ctx, c, func() (T, error) { return work(ctx) }, nil)
	if err != nil && context.Cause(ctx) == errHung {
		c.lapses.Add(1)
		err = errHung
	}
	return result, err
}

// readBytes is the most that one system call reads. Callers take a chunk at a time, which is too little for a network file system.
const readBytes = 1 << 20

// A body reads into a buffer of its own, to which a read that was left behind may still write.
type body struct {
	ctx            context.Context
	calls          *calls
	section        io.Reader
	file           io.Closer
	buffer, unread []byte
	err            error // which ends all reading
}

func newBody(ctx context.Context, c *calls, section *io.SectionReader, file io.Closer) *body {
	return &body{ctx: ctx, calls: c, section: section, file: file, buffer: make([]byte, min(section.Size(), readBytes))}
}

func (b *body) Read(p []byte) (int, error) {
	if len(b.unread) == 0 && b.err == nil {
		var n int
		n, b.err = call(b.ctx, b.calls, func() (int, error) { return b.section.Read(b.buffer) }, nil)
		b.unread = b.buffer[:n]
	}
	if len(b.unread) == 0 {
		return 0, b.err
	}
	n := copy(p, b.unread)
	b.unread = b.unread[n:]
	return n, nil
}

// Close is made even when no call has room, or the file would stay open.
func (b *body) Close() error {
	closed := make(chan error, 1)
	go func() { closed <- b.file.Close() }()
	select {
	case err := <-closed:
		return err
	case <-b.ctx.Done():
		return context.Cause(b.ctx)
	}
}
