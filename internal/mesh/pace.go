package mesh

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	memberPace, memberBurst = 4 * time.Second, 6
	linkPace, linkBurst     = time.Second, 12
	commonPace, commonBurst = 20 * time.Millisecond, maxHandshakes
)

// A pace bounds the processor that callers can take, since a handshake costs as much as a megabyte of data.
// Each member has a few calls that are answered at once, whatever the others do. Any other call waits its turn
// at a common pace, which a fleet with no liars seldom uses up. None is refused.
type pace struct {
	mu      sync.Mutex
	members map[string]*allowance // for calls of any kind
	links   map[string]*allowance // see awaitLink

	// turn is held while waiting for common. So the rest wait in order, and one that is evicted leaves no debt.
	turn   chan struct{}
	common *rate.Limiter
}

type allowance struct {
	*rate.Limiter
	latest int64 // the newest token's stamp
}

func newPace() *pace {
	return &pace{members: map[string]*allowance{}, links: map[string]*allowance{}, turn: make(chan struct{}, 1), common: rate.NewLimiter(rate.Every(commonPace), commonBurst)}
}

// forgetMembers drops the keys that have left the roster, and the stamps of clocks that have since been set back.
func (p *pace) forgetMembers() {
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.members)
	clear(p.links)
}

// await returns when a caller, with a token or without, may be answered.
func (p *pace) await(ctx context.Context, with *token) error {
	if with != nil && with.swarm {
		if err := p.awaitLink(ctx, with); err != nil {
			return err
		}
	}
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

// allows reports whether a member's call is within its own pace.
func (p *pace) allows(with *token) bool {
	calls := p.limiter(p.members, with, memberPace, memberBurst)
	return calls != nil && calls.Allow()
}

// awaitLink holds back a member that keeps calling for links of the swarm.
// A few that came back whenever they were dropped would otherwise take all of the common pace.
func (p *pace) awaitLink(ctx context.Context, with *token) error {
	if links := p.limiter(p.links, with, linkPace, linkBurst); links != nil {
		return links.Wait(ctx)
	}
	return nil
}

// limiter returns the limiter to charge for a member's call. It returns nil unless
// the token is new, or whoever overheard a token could use up the member's calls.
func (p *pace) limiter(byMember map[string]*allowance, with *token, every time.Duration, burst int) *rate.Limiter {
	p.mu.Lock()
	defer p.mu.Unlock()
	a := byMember[with.member]
	if a == nil {
		a = &allowance{Limiter: rate.NewLimiter(rate.Every(every), burst)}
		byMember[with.member] = a
	}
	if with.stamp <= a.latest {
		return nil
	}
	a.latest = with.stamp
	return a.Limiter
}
