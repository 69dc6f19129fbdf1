package backend

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A Moment orders events within this process. Unlike times, no two are equal.
type Moment int64

var moments atomic.Int64

// Now returns a Moment that is later than all before it.
func Now() Moment { return Moment(moments.Add(1)) }

// A Shared request answers for all the callers that need one with its key, and that began after some moment. The zero value is ready.
type Shared[T any] struct {
	last sync.Map // a *sharedCall[T] for each key, until answerLife after it has ended
}

const answerLife = time.Second

type sharedCall[T any] struct {
	began  Moment
	ended  chan struct{}
	answer T
	err    error
	void   bool // its caller gave up, so its error says nothing
}

// After returns the outcome of a request that began after a moment. If there is none, it makes one, once any earlier one has ended.
func (s *Shared[T]) After(ctx context.Context, key string, moment Moment, request func() (T, error)) (answer T, err error) {
	for {
		own := &sharedCall[T]{began: Now(), ended: make(chan struct{})}
		last, found := s.last.LoadOrStore(key, own)
		if !found {
			defer close(own.ended)
			own.answer, own.err = request()
			own.void = ctx.Err() != nil
			time.AfterFunc(answerLife, func() { s.last.CompareAndDelete(key, own) })
			return own.answer, own.err
		}
		call := last.(*sharedCall[T])
		select {
		case <-ctx.Done():
			return answer, ctx.Err()
		case <-call.ended:
		}
		if call.began > moment && !call.void {
			return call.answer, call.err
		}
		s.last.CompareAndDelete(key, call)
	}
}
