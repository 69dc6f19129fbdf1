package rest

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"mete/internal/source/backend"
)

// A backend.Share bounds the connections that carry requests. This file bounds the idle ones, which each dataset would otherwise
// keep for a minute. Before the process makes one connection too many, the clients that have been quiet for longest close theirs.
// No dial ever waits, so a vault that hangs holds up no other.

// connectionsAllowed is room for the requests that are out, and for as many more as one client needs: idle, or to confirm its reads.
func connectionsAllowed(share *backend.Share) int { return backend.MaxConcurrency + share.Taken() }

// A client counts the connections of one repeatGuard.
type client struct {
	dial      func(ctx context.Context, network, address string) (net.Conn, error)
	closeIdle func()
	used      atomic.Int64 // the backend.Moment of its last request
}

// connections has those that the process has open to vaults.
var connections = connectionCount{by: map[*client]int{}}

type connectionCount struct {
	mu    sync.Mutex
	total int
	by    map[*client]int // has only the clients that have some
}

func (c *connectionCount) add(owner *client, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.total += n
	if c.by[owner] += n; c.by[owner] == 0 {
		delete(c.by, owner)
	}
}

func (c *connectionCount) reached(limit int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.total >= limit
}

// quietestFirst returns the clients that have connections.
func (c *connectionCount) quietestFirst() (all []*client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	used := map[*client]int64{}
	for owner := range c.by {
		all, used[owner] = append(all, owner), owner.used.Load()
	}
	slices.SortFunc(all, func(a, b *client) int { return cmp.Compare(used[a], used[b]) })
	return all
}

func (c *client) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	share := backend.ProcessShare()
	if share == nil {
		return c.dial(ctx, network, address)
	}
	if allowed := connectionsAllowed(share); connections.reached(allowed) {
		for _, other := range connections.quietestFirst() {
			if other != c && connections.reached(allowed) {
				other.closeIdle()
			}
		}
	}
	conn, err := c.dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	connections.add(c, 1)
	return &countedConn{conn, sync.OnceFunc(func() { connections.add(c, -1) })}, nil
}

// A countedConn is in connections until it is closed.
type countedConn struct {
	net.Conn
	closed func()
}

func (c *countedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// socketOf returns the TCP connection beneath any countedConn.
func socketOf(conn net.Conn) (*net.TCPConn, bool) {
	if counted, ok := conn.(*countedConn); ok {
		conn = counted.Conn
	}
	tcp, ok := conn.(*net.TCPConn)
	return tcp, ok
}
