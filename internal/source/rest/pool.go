package rest

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"
)

// A name is looked up only for a new connection. So connections have a greatest age, or an agent would keep asking a server that the
// vault's name has left. All are retired together: a listing then meets the move once, as it would a new release.
const (
	poolLife     = time.Minute      // if there is a lull
	busyPoolLife = 10 * time.Minute // otherwise, as new connections start slowly
	lull         = 100 * time.Millisecond
	// leastPoolLife keeps a server that often hangs up from costing all the connections each time.
	leastPoolLife = 5 * time.Second
)

// A pool has the connections that are kept for further requests.
type pool struct {
	mu          sync.Mutex
	current     *http.Transport
	lanes       []*http.Transport // idle ones; see sendOnLane
	since, last time.Time         // its first and its latest request
}

// take returns the transport for a request.
func (p *pool) take() *http.Transport {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if age := now.Sub(p.since); age > busyPoolLife || age > poolLife && now.Sub(p.last) > lull {
		p.retire()
	}
	p.last = now
	return p.current
}

func (p *pool) retire() {
	go closeIdle(append(p.lanes, p.current)) // and each of the others, once its answer has been read
	p.current, p.lanes, p.since = p.current.Clone(), nil, time.Now()
}

// failed follows a request that failed on an old connection, while from was the pool's transport. Unless its caller had lost interest,
// all the connections are retired. A NAT or a firewall forgets them all at once, and each retry would otherwise take another dead one.
func (p *pool) failed(ctx context.Context, from *http.Transport) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if from == p.current && time.Since(p.since) > leastPoolLife && !errors.Is(context.Cause(ctx), context.Canceled) {
		p.retire()
	}
}

// takeLane returns a transport that no other request uses until it is put back, and that therefore has one connection to a server at most.
func (p *pool) takeLane() *http.Transport {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.lanes) == 0 {
		return p.current.Clone()
	}
	lane := p.lanes[len(p.lanes)-1]
	p.lanes = p.lanes[:len(p.lanes)-1]
	return lane
}

// putLane keeps a lane that was taken while from was the pool's transport.
func (p *pool) putLane(lane, from *http.Transport) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if from == p.current {
		p.lanes = append(p.lanes, lane)
	} else {
		go lane.CloseIdleConnections()
	}
}

func (p *pool) closeIdle() {
	p.mu.Lock()
	all := append(p.lanes, p.current)
	p.lanes = nil
	p.mu.Unlock()
	closeIdle(all)
}

func closeIdle(transports []*http.Transport) {
	for _, t := range transports {
		t.CloseIdleConnections()
	}
}
