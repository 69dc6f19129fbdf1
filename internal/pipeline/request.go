package pipeline

import (
	"context"
	"slices"
	"time"
)

// The core calls a read off when its piece has come from elsewhere. The request may
// have left already, and only the vault's answer shows that it is no longer on its
// way. Until then the piece is not called saved, though it is durable.

// lastAnswers is the longest that such requests hold up done. A vault that has
// stalled must not keep a complete copy from being used.
const lastAnswers = 2 * time.Second

// A request is the reading of a piece, or of one chunk of it.
type request struct {
	piece       int
	ctx, wanted context.Context    // see source.Reader.ReadWhile
	abandon     context.CancelFunc // ends both
	unwanted    context.CancelFunc
	ended       chan struct{}
}

func newRequest(ctx context.Context, piece int) *request {
	r := &request{piece: piece, ended: make(chan struct{})}
	r.ctx, r.abandon = context.WithCancel(ctx)
	r.wanted, r.unwanted = context.WithCancel(r.ctx)
	return r
}

func (r *request) end() {
	r.abandon()
	close(r.ended)
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// callOff is called with v.mu held.
func (v *Vault) callOff(r *request) {
	r.unwanted()
	v.calledOff = append(v.calledOff, r)
}

// unanswered returns the requests that were called off and may still be on their way.
func (v *Vault) unanswered() []*request {
	v.mu.Lock()
	defer v.mu.Unlock()
	// One that ended because the node is stopping was abandoned, not answered.
	v.calledOff = slices.DeleteFunc(v.calledOff, func(r *request) bool { return closed(r.ended) && v.ctx.Err() == nil })
	return slices.Clone(v.calledOff)
}

// awaitAnswers waits for those requests, and abandons them after lastAnswers.
// It reports false if the node is stopped first.
func (v *Vault) awaitAnswers() bool {
	deadline := time.Now().Add(lastAnswers)
	for waiting := v.unanswered(); len(waiting) > 0; waiting = v.unanswered() {
		if v.ctx.Err() != nil {
			return false
		}
		timer := time.AfterFunc(time.Until(deadline), waiting[0].abandon)
		<-waiting[0].ended
		timer.Stop()
	}
	return true
}
