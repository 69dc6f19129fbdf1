// Package pool lends buffers of one size, within a budget of bytes. A sync.Pool has no bound: it
// makes a buffer for each caller and keeps one for each core, and a piece may be 8 MB long.
package pool

import "sync"

// A Pool may be used concurrently. Whoever holds one of its buffers must not wait for a second.
type Pool struct {
	size int
	lent chan struct{}

	mu   sync.Mutex
	free [][]byte // the warmest last
}

// New returns a Pool of as many buffers as the budget has room for, and at least two.
// Each is made when it is first needed.
func New(size, budget int) *Pool {
	return &Pool{size: size, lent: make(chan struct{}, max(budget/max(size, 1), 2))}
}

// Get waits for a buffer, which has whatever was last put in it.
func (p *Pool) Get() (buf []byte) {
	p.lent <- struct{}{}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.free) == 0 {
		return make([]byte, p.size)
	}
	buf, p.free = p.free[len(p.free)-1], p.free[:len(p.free)-1]
	return buf
}

// Put takes back what Get returned.
func (p *Pool) Put(buf []byte) {
	p.mu.Lock()
	p.free = append(p.free, buf)
	p.mu.Unlock()
	<-p.lent
}
