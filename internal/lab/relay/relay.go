// Package relay is a network for processes on one machine, with no need for
// root. Hosts dial each other through its SOCKS5 proxy, so it knows who talks
// to whom, and can slow, delay, cut and count their traffic from outside.
package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/xtaci/smux"
	"golang.org/x/sync/semaphore"
)

// A Network joins hosts. Add them all, then call Serve.
type Network struct {
	listener            net.Listener
	roundTrip           func(a, b int) time.Duration
	byName              map[string]*Host
	byAddr              map[string]*Host
	cuts                partitions
	files               *semaphore.Weighted // that sockets may still take
	crossed, turnedAway atomic.Int64
	betweenZones        atomic.Int64
}

// A Host is one end of the network.
type Host struct {
	Name   string
	Addr   string // where the host's process must listen
	Region int
	Zone   int // within its region; it affects only BetweenZones

	up, down *link
	imported atomic.Int64

	mu      sync.Mutex
	session *smux.Session // see trunk
}

// A conn is the relay's end of a connection to a host: a socket, or a stream of a trunk.
type conn interface {
	net.Conn
	CloseWrite() error
}

// New opens a network in which a round trip between two different regions
// takes roundTrip(a, b), where a < b.
func New(roundTrip func(a, b int) time.Duration) (*Network, error) {
	config := net.ListenConfig{Control: smallSegments, KeepAlive: -1}
	listener, err := config.Listen(context.Background(), "tcp4", "127.0.0.1:0")
	if err != nil {
		return nil, fmt.Errorf("open the relay: %w", err)
	}
	n := &Network{listener: listener, roundTrip: roundTrip, byName: map[string]*Host{}, byAddr: map[string]*Host{}}
	n.cuts.changed = make(chan struct{})
	return n, nil
}

// Add makes a host whose link carries down and up bytes a second. Zero means no limit.
func (n *Network) Add(name string, region int, down, up float64) (*Host, error) {
	addr, err := n.nextAddr()
	if err != nil {
		return nil, fmt.Errorf("find an address for %s: %w", name, err)
	}
	h := &Host{Name: name, Addr: addr, Region: region, up: newLink(up), down: newLink(down)}
	n.byName[name], n.byAddr[addr] = h, h
	return h, nil
}

// nextAddr gives a host its own loopback address, at the relay's port. While
// the relay holds that port the kernel gives it to no other relay, so the
// address stays free even when the host is down. Systems with only 127.0.0.1
// get a port that was free a moment ago.
func (n *Network) nextAddr() (string, error) {
	i := len(n.byAddr)
	ip := netip.AddrFrom4([4]byte{127, 1, byte(i / 250), byte(i%250 + 1)})
	want := netip.AddrPortFrom(ip, n.listener.Addr().(*net.TCPAddr).AddrPort().Port()).String()
	for {
		probe, err := net.Listen("tcp4", want)
		want = "127.0.0.1:0" // for every further try
		if err != nil {
			if probe, err = net.Listen("tcp4", want); err != nil {
				return "", err
			}
		}
		addr := probe.Addr().String()
		probe.Close()
		if n.byAddr[addr] == nil {
			return addr, nil
		}
	}
}

// ProxyURL is what h must dial other hosts through.
func (n *Network) ProxyURL(h *Host) string {
	return (&url.URL{Scheme: "socks5", User: url.UserPassword(h.Name, "lab"), Host: n.listener.Addr().String()}).String()
}

// Serve carries traffic until ctx ends, and returns once every connection is closed.
// Each trunk, and each end that is on no trunk, takes an open file, and dials that would pass openFiles are turned away.
func (n *Network) Serve(ctx context.Context, openFiles int) error {
	n.files = semaphore.NewWeighted(int64(max(openFiles, 2)))
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(ctx, n.Close)
	for {
		caller, err := n.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if errors.Is(err, syscall.EMFILE) { // the dial waits in the backlog
			time.Sleep(50 * time.Millisecond)
			continue
		} else if err != nil {
			return fmt.Errorf("relay: %w", err)
		}
		if !n.takeFile() {
			caller.Close()
			continue
		}
		connections.Go(func() {
			defer n.files.Release(1)
			n.connect(ctx, caller.(*net.TCPConn))
		})
	}
}

// takeFile reserves an open file for a dial, or counts the dial as turned away.
func (n *Network) takeFile() bool {
	ok := n.files.TryAcquire(1)
	if !ok {
		n.turnedAway.Add(1)
	}
	return ok
}

// Close gives up the relay's port.
func (n *Network) Close() { n.listener.Close() }

// connect serves one dial, from the proxy's handshake to the last byte.
func (n *Network) connect(ctx context.Context, caller conn) {
	defer caller.Close()
	defer context.AfterFunc(ctx, func() { caller.Close() })()
	user, addr, err := readDial(caller)
	if err != nil {
		return
	}
	from, to := n.byName[user], n.byAddr[addr]
	if from != nil && addr == trunkAddr {
		n.serveTrunk(ctx, caller, from)
		return
	} else if from == nil || to == nil {
		answerDial(caller, socksNotAllowed)
		return
	}
	if !n.awaitRoute(caller, from, to) {
		return
	}
	delay := n.delay(from, to)
	time.Sleep(2 * delay) // TCP's own handshake
	if to.trunk() == nil {
		if !n.takeFile() {
			return
		}
		defer n.files.Release(1)
	}
	callee, err := to.dial(ctx)
	if err != nil {
		answerDial(caller, socksRefused)
		return
	}
	defer callee.Close()
	defer context.AfterFunc(ctx, func() { callee.Close() })()
	answerDial(caller, socksConnected)

	var back sync.WaitGroup
	back.Go(func() { n.newStream(callee, caller, to, from, delay).run(ctx) })
	n.newStream(caller, callee, from, to, delay).run(ctx)
	back.Wait()
}

func (h *Host) dial(ctx context.Context) (conn, error) {
	if trunk := h.trunk(); trunk != nil {
		return trunk.OpenStream()
	}
	dialer := net.Dialer{Control: smallSegments, KeepAlive: -1, Timeout: 30 * time.Second}
	socket, err := dialer.DialContext(ctx, "tcp4", h.Addr)
	if err != nil {
		return nil, err
	}
	return socket.(*net.TCPConn), nil
}

// awaitRoute holds a dial across a partition, as lost packets would, until the
// partition heals or the caller gives up.
func (n *Network) awaitRoute(caller net.Conn, from, to *Host) bool {
	defer caller.SetReadDeadline(time.Time{})
	for n.cuts.blocked(from, to) != nil || n.cuts.blocked(to, from) != nil {
		caller.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
		var timeout net.Error
		if _, err := caller.Read(make([]byte, 1)); !errors.As(err, &timeout) || !timeout.Timeout() {
			return false
		}
	}
	return true
}

// delay is the time that a byte takes one way.
func (n *Network) delay(a, b *Host) time.Duration {
	if a.Region == b.Region {
		return 0
	}
	return n.roundTrip(min(a.Region, b.Region), max(a.Region, b.Region)) / 2
}

// BetweenRegions is the bytes that hosts have delivered to hosts of other regions.
func (n *Network) BetweenRegions() int64 { return n.crossed.Load() }

// BetweenZones is the bytes that hosts have delivered to other zones of their own region.
func (n *Network) BetweenZones() int64 { return n.betweenZones.Load() }

// TurnedAway is the dials that the relay had no room for.
func (n *Network) TurnedAway() int64 { return n.turnedAway.Load() }

// Received is the bytes that have come down the host's link.
func (h *Host) Received() int64 { return h.down.carried.Load() }

// Imported is how many of those came from hosts of other regions.
func (h *Host) Imported() int64 { return h.imported.Load() }

// Sent is the bytes that have gone up the host's link.
func (h *Host) Sent() int64 { return h.up.carried.Load() }

// Download passes data from outside the network, such as the vault's, down the
// host's link and then to write.
func (h *Host) Download(data []byte, write func([]byte) (int, error)) (written int, err error) {
	for written < len(data) && err == nil {
		n := min(len(data)-written, h.down.packetSize)
		h.down.carry(n)
		n, err = write(data[written : written+n])
		written += n
	}
	return written, err
}
