package mesh

// A refused call shows that a node has left, unless its port refuses while it runs, as behind NAT. Such a follower
// leaves the connection of its introduction open, as a tether. Its kernel closes that when the process ends, however
// it ends, and keeps it open while the process is paused. So a tether tells just what a port would, and needs no clock.

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// A Presence says what a refusal at a follower's address means.
type Presence string

const (
	Callable Presence = ""         // it has left, as far as is known
	Tethered Presence = "tethered" // nothing, and it runs: its tether is open
	Unknown  Presence = "unknown"  // nothing, and its tether has broken or could not be held
	Departed Presence = "departed" // it has left, since it has closed its tether
)

// maxTethers bounds those that a process holds. Each takes a descriptor and a few tens of kilobytes.
const maxTethers = 2048

// tetherProbes find a machine that has lost power, and keep a NAT from forgetting the connection.
var tetherProbes = net.KeepAliveConfig{Enable: true, Idle: 30 * time.Second, Interval: 30 * time.Second, Count: 4}

// holdTether answers a follower that cannot be called, and returns when its tether has ended.
func (h *Host) holdTether(address string, from Remote, conn net.Conn) {
	defer h.tethers.Add(-1)
	if h.tethers.Add(1) > int64(shareOfDescriptors(maxTethers)) {
		h.followers.update(address, func(m *Meeting) { m.Hidden, m.Departed = true, false })
		conn.Write([]byte{accepted}) // a caller that has gone needs no answer
		return
	}
	h.followers.update(address, func(m *Meeting) { m.Hidden, m.Departed, m.tethers = true, false, m.tethers+1 })
	if tcp, ok := from.detach().(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(tetherProbes) // without them, a follower that loses power stays Tethered
	}
	conn.Write([]byte{tethered}) // if this fails, so does the read
	_, err := conn.Read(make([]byte, 1))
	closed := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
	h.followers.update(address, func(m *Meeting) {
		m.tethers = max(m.tethers-1, 0)
		m.Departed = m.tethers == 0 && (m.Departed || closed)
	})
}

// ownTethers are a follower's ends, of which it has at most one for each node.
type ownTethers struct {
	mu     sync.Mutex
	cut    map[Target]context.CancelFunc
	broken chan struct{} // has a signal when the other end has closed one
}

// replace cuts the tether to a node, if there is one, and notes how to cut its successor.
func (t *ownTethers) replace(to Target, cut context.CancelFunc) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if earlier := t.cut[to]; earlier != nil {
		earlier()
	}
	t.cut[to] = cut
}

// keep returns when a tether has been cut by the end of ctx, or has broken.
func (t *ownTethers) keep(ctx context.Context, conn net.Conn) {
	if conn.Read(make([]byte, 1)); ctx.Err() == nil {
		select {
		case t.broken <- struct{}{}:
		default:
		}
	}
}
