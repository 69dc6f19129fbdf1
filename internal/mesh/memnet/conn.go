package memnet

import (
	"bytes"
	"io"
	"math/bits"
	"net"
	"os"
	"syscall"
	"time"
)

// window is how many bytes may be unread before a writer blocks.
const window = 256 << 10

// firstWindow is how many bytes TCP sends before it hears from the other end.
const firstWindow = 14600

// A conn is one end of a connection.
type conn struct {
	machine *Machine
	port    uint16
	peer    *conn
	resets  int // the machine's, when this began

	sent            int
	inbox           []segment
	unread          int // bytes in inbox
	readBy, writeBy time.Time
	closed          bool
	changed         signal // wakes this end's readers and writers
}

type segment struct {
	data    []byte // nil is the end of the stream
	arrives time.Time
}

// flows reports whether the two ends can hear each other now.
func (c *conn) flows() bool {
	return c.machine.routesTo(c.peer.machine) && !c.machine.paused && !c.peer.machine.paused
}

func (c *conn) wasReset() bool {
	return c.resets != c.machine.resets || c.peer.resets != c.peer.machine.resets
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (c *conn) fail(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Read(b []byte) (int, error) {
	n := c.machine.net
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		wake := c.readBy
		switch {
		case c.closed:
			return 0, c.fail("read", net.ErrClosed)
		case c.wasReset():
			return 0, c.fail("read", syscall.ECONNRESET)
		case passed(c.readBy):
			return 0, c.fail("read", os.ErrDeadlineExceeded)
		case len(c.inbox) == 0 || !c.flows():
		case passed(c.inbox[0].arrives):
			return c.take(b)
		case wake.IsZero() || c.inbox[0].arrives.Before(wake):
			wake = c.inbox[0].arrives
		}
		n.wait(c.changed.next(), wake)
	}
}

func (c *conn) take(b []byte) (int, error) {
	first := &c.inbox[0]
	if first.data == nil {
		return 0, io.EOF
	}
	count := copy(b, first.data)
	if first.data = first.data[count:]; len(first.data) == 0 {
		c.inbox = c.inbox[1:]
	}
	if c.unread == window {
		c.peer.changed.raise()
	}
	c.unread -= count
	return count, nil
}

func (c *conn) Write(b []byte) (written int, err error) {
	n := c.machine.net
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		switch {
		case c.closed:
			return written, c.fail("write", net.ErrClosed)
		case c.wasReset():
			return written, c.fail("write", syscall.ECONNRESET)
		case passed(c.writeBy):
			return written, c.fail("write", os.ErrDeadlineExceeded)
		case written == len(b):
			return written, nil
		case c.peer.closed && c.flows():
			return written, c.fail("write", syscall.EPIPE)
		case c.peer.unread == window:
			n.wait(c.changed.next(), c.writeBy)
		default:
			count := min(len(b)-written, window-c.peer.unread)
			c.send(bytes.Clone(b[written:][:count]))
			written += count
		}
	}
}

func (c *conn) send(data []byte) {
	c.sent += len(data)
	rounds := bits.Len(uint(1+c.sent/firstWindow)) - 1 // of slow start, which doubles the window in each round trip
	c.peer.inbox = append(c.peer.inbox, segment{data, time.Now().Add(Latency + time.Duration(1+2*rounds)*c.machine.delayTo(c.peer.machine))})
	c.peer.unread += len(data)
	c.peer.changed.raise()
}

func (c *conn) close() {
	if !c.closed {
		c.closed = true
		c.send(nil)
	}
}

// update makes a change that this end's readers and writers must see.
func (c *conn) update(change func()) error {
	c.machine.net.mu.Lock()
	defer c.machine.net.mu.Unlock()
	change()
	c.changed.raise()
	return nil
}

func (c *conn) Close() error                       { return c.update(c.close) }
func (c *conn) SetDeadline(t time.Time) error      { return c.update(func() { c.readBy, c.writeBy = t, t }) }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.update(func() { c.readBy = t }) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.update(func() { c.writeBy = t }) }
func (c *conn) LocalAddr() net.Addr                { return c.machine.addr(c.port) }
func (c *conn) RemoteAddr() net.Addr               { return c.peer.LocalAddr() }
