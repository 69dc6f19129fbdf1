package mesh

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	memberPace, memberBurst = 4 * time.Second, 6
	commonPace, commonBurst = 20 * time.Millisecond, maxHandshakes
)

// A pace bounds the processor that callers can take, since a handshake costs as much as a megabyte of data.
// Each member has a few calls that are answered at once, whatever the others do. Any other call waits its turn
// at a common pace, which a fleet with no liars seldom uses up. None is refused.
type pace struct {
	mu      sync.Mutex
	members map[string]*allowance

	// turn is held while waiting for common. So the rest wait in order, and one that is evicted leaves no debt.
	turn   chan struct{}
	common *rate.Limiter
}

type allowance struct {
	*rate.Limiter
	latest int64 // the newest token's stamp
}

func newPace() *pace {
	return &pace{members: map[string]*allowance{}, turn: make(chan struct{}, 1), common: rate.NewLimiter(rate.Every(commonPace), commonBurst)}
}

// forgetMembers drops the keys that have left the roster, and the stamps of clocks that have since been set back.
func (p *pace) forgetMembers() {
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.members)
}

// await returns when a caller, with a token or without, may be answered.
func (p *pace) await(ctx context.Context, with *token) error {
	if with != nil && p.allows(with) {
		return ctx.Err()
	}
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
		return p.common.Wait(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// allows charges a member only for a new token, or whoever overheard a token could use up its calls.
func (p *pace) allows(with *token) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	a := p.members[with.member]
	if a == nil {
		a = &allowance{Limiter: rate.NewLimiter(rate.Every(memberPace), memberBurst)}
		p.members[with.member] = a
	}
	if with.stamp <= a.latest {
		return false
	}
	a.latest = with.stamp
	return a.Allow()
}
