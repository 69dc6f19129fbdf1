package audit

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"
)

// outside stands for any peer that is not relayed.
const outside = -1

// A network carries all traffic to and from the relayed peers, so that they can
// be cut off. They dial through it, and it answers at their roster addresses.
type network struct {
	ctx     context.Context
	host    string
	relayed int // peers 0 to relayed-1

	relays sync.Map // by peer

	mu      sync.Mutex
	cuts    []*cut
	changed chan struct{} // closed, and replaced, when a cut heals
}

// A cut holds back bytes that leave a set of peers, or enter it, or both.
type cut struct {
	side    []int
	out, in bool
}

// Roster ports and the ports behind the relay are both below the ephemeral ones.
const rosterPort, innerPort = 2100, 4100

func (n *network) rosterAddress(peer int) string {
	return net.JoinHostPort(n.host, strconv.Itoa(rosterPort+peer))
}

func (n *network) listenAddress(peer int) string {
	if peer >= n.relayed {
		return n.rosterAddress(peer)
	}
	return net.JoinHostPort(n.host, strconv.Itoa(innerPort+peer))
}

// relay returns the address of the peer's SOCKS5 proxy, which it starts at the first call.
func (n *network) relay(peer int) (string, error) {
	start, _ := n.relays.LoadOrStore(peer, sync.OnceValues(func() (string, error) { return n.startRelay(peer) }))
	return start.(func() (string, error))()
}

func (n *network) startRelay(peer int) (string, error) {
	if _, err := n.serve(n.rosterAddress(peer), func(c net.Conn) { n.join(c, outside, peer, nil) }); err != nil {
		return "", err
	}
	return n.serve(n.host+":0", func(c net.Conn) {
		var b [255]byte
		if _, err := io.ReadFull(c, b[:2]); err != nil {
			return
		}
		io.ReadFull(c, b[:b[1]])
		c.Write([]byte{5, 0})
		if _, err := io.ReadFull(c, b[:10]); err == nil { // CONNECT, to an IPv4 address
			n.join(c, peer, int(binary.BigEndian.Uint16(b[8:]))-rosterPort, []byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
		}
	})
}

func (n *network) serve(address string, handle func(net.Conn)) (string, error) {
	listener, err := listen(address)
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	go func() {
		for n.ctx.Err() == nil {
			c, err := listener.Accept()
			if err != nil {
				time.Sleep(100 * time.Millisecond) // out of files
				continue
			}
			go func() {
				defer c.Close()
				handle(c)
			}()
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) join(caller net.Conn, from, to int, greeting []byte) {
	// As with TCP, a call across a cut gets through only if that heals soon.
	ctx, cancel := context.WithTimeout(n.ctx, 20*time.Second)
	defer cancel()
	if !n.open(ctx, from, to) || !n.open(ctx, to, from) {
		return
	}
	callee, err := net.Dial("tcp", n.listenAddress(to))
	if err != nil {
		return
	}
	defer callee.Close()
	caller.Write(greeting)
	go n.pour(callee, caller, from, to)
	n.pour(caller, callee, to, from)
}

func (n *network) pour(dst, src net.Conn, from, to int) {
	defer dst.Close()
	buf := make([]byte, 8<<10)
	for {
		size, err := src.Read(buf)
		if !n.open(n.ctx, from, to) || err != nil {
			return
		}
		if _, err := dst.Write(buf[:size]); err != nil {
			return
		}
	}
}

// open waits until bytes may pass from one peer to another.
func (n *network) open(ctx context.Context, from, to int) bool {
	for {
		n.mu.Lock()
		changed := n.changed
		blocked := slices.ContainsFunc(n.cuts, func(c *cut) bool {
			leaves, enters := slices.Contains(c.side, from), slices.Contains(c.side, to)
			return leaves != enters && (leaves && c.out || enters && c.in)
		})
		n.mu.Unlock()
		if !blocked {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

func (n *network) partition(c *cut) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = append(n.cuts, c)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == c })
		close(n.changed)
		n.changed = make(chan struct{})
	}
}
