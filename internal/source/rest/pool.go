package rest

import (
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
)

// A pool has the connections that are kept for further requests.
type pool struct {
	mu          sync.Mutex
	current     *http.Transport
	since, last time.Time // its first and its latest request
}

// take returns the transport for a request.
func (p *pool) take() *http.Transport {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if age := now.Sub(p.since); age > busyPoolLife || age > poolLife && now.Sub(p.last) > lull {
		go p.current.CloseIdleConnections() // and each of the others, once its answer has been read
		p.current, p.since = p.current.Clone(), now
	}
	p.last = now
	return p.current
}

func (p *pool) closeIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current.CloseIdleConnections()
}
