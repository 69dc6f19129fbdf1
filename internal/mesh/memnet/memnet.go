// Package memnet is a TCP network in memory, for tests. It can partition, pause and refuse.
//
// Goroutines that wait on it are durably blocked, so time passes for them under testing/synctest.
// There the Net must be made inside the bubble.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// Latency is how long bytes take to arrive. Were it zero, two peers that answer each other for ever would stop a bubble's clock.
const Latency = 500 * time.Microsecond

// A Net is a set of machines that can reach each other by name.
type Net struct {
	mu       sync.Mutex          // guards every machine, listener and connection
	machines map[string]*Machine // by name, and by IP address
	aliases  map[string][]string
	changed  signal // when reachability may have
}

// A Machine is one address on a Net. It is a mesh.Transport.
type Machine struct {
	net       *Net
	ip        netip.Addr
	listeners map[uint16]*listener
	side      int // of the partition; 0 reaches all
	paused    bool
	refusing  bool
	resets    int           // see Reset
	region    string        // see Locate
	remote    time.Duration // how far that is from the middle of the network
}

// New returns a Net with no machines and no faults.
func New() *Net { return &Net{machines: map[string]*Machine{}, aliases: map[string][]string{}} }

// Machine returns the machine with a host name, which exists from its first mention.
func (n *Net) Machine(name string) *Machine {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.machine(name)
}

func (n *Net) machine(name string) *Machine {
	if n.machines[name] == nil {
		i := len(n.machines)/2 + 1
		n.machines[name] = &Machine{net: n, ip: netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), listeners: map[uint16]*listener{}}
		n.machines[n.machines[name].ip.String()] = n.machines[name]
	}
	return n.machines[name]
}

// Locate puts a machine in a region. Between two regions bytes take the sum of their distances longer, and connections begin with TCP's slow start.
func (n *Net) Locate(name, region string, distance time.Duration) {
	n.set([]string{name}, func(m *Machine) { m.region, m.remote = region, distance })
}

// delayTo is what Locate adds to Latency.
func (m *Machine) delayTo(other *Machine) time.Duration {
	if m.region == other.region {
		return 0
	}
	return m.remote + other.remote
}

// Partition holds up all traffic between machines on different sides, until Heal. Nothing is lost,
// as TCP would send it again. It replaces the last partition. A machine on no side reaches all.
func (n *Net) Partition(sides ...[]string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range n.machines {
		m.side = 0
	}
	for i, side := range sides {
		for _, name := range side {
			n.machine(name).side = i + 1
		}
	}
	n.changed.raise()
}

// Pause holds up all traffic to and from some machines, until Heal. Connections to their open ports
// still succeed, as they do to a process under SIGSTOP. Unlike such a process, their goroutines run on.
func (n *Net) Pause(names ...string) { n.set(names, func(m *Machine) { m.paused = true }) }

// Refuse rejects new connections to some machines until Heal, as a firewall would. They can still dial out.
func (n *Net) Refuse(names ...string) { n.set(names, func(m *Machine) { m.refusing = true }) }

// Reset breaks every connection that some machines have now, as a firewall that has lost its state would.
func (n *Net) Reset(names ...string) {
	n.set(names, func(m *Machine) {
		m.resets++
		n.changed.raise()
	})
}

func (n *Net) set(names []string, fault func(*Machine)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, name := range names {
		fault(n.machine(name))
	}
}

// Heal ends every partition, pause and refusal.
func (n *Net) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range n.machines {
		m.side, m.paused, m.refusing = 0, false, false
	}
	n.changed.raise()
}

func (m *Machine) routesTo(other *Machine) bool {
	return m.side == 0 || other.side == 0 || m.side == other.side
}

func (m *Machine) addr(port uint16) net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(m.ip, port))
}

func splitAddr(addr string) (host string, port uint16, err error) {
	host, digits, err := net.SplitHostPort(addr)
	if err != nil {
		return "", 0, err
	}
	number, err := strconv.ParseUint(digits, 10, 16)
	return host, uint16(number), err
}

// Alias makes a name stand for some machines in LookupHost, as a headless Service's does.
func (n *Net) Alias(name string, machines ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.aliases[name] = machines
}

// LookupHost returns the IP addresses of a machine or an Alias.
func (m *Machine) LookupHost(_ context.Context, host string) (addresses []string, _ error) {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	names, isAlias := m.net.aliases[host]
	if !isAlias {
		names = []string{host}
	} else if len(names) == 0 {
		return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	}
	for _, name := range names {
		addresses = append(addresses, m.net.machine(name).ip.String())
	}
	return addresses, nil
}

// Listen opens the port in addr, or any if that is 0. Its host is ignored, unless that is another machine's IP address.
func (m *Machine) Listen(addr string) (net.Listener, error) {
	host, port, err := splitAddr(addr)
	if err != nil {
		return nil, err
	}
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	if other := m.net.machines[host]; other != nil && other != m && other.ip.String() == host {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: other.addr(port), Err: syscall.EADDRNOTAVAIL}
	}
	for free := uint16(32768); port == 0; free++ {
		if m.listeners[free] == nil {
			port = free
		}
	}
	if m.listeners[port] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: m.addr(port), Err: syscall.EADDRINUSE}
	}
	m.listeners[port] = &listener{machine: m, port: port}
	return m.listeners[port], nil
}

// DialContext connects to a machine's port. Across a partition it waits for Heal or the end of ctx.
func (m *Machine) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	host, port, err := splitAddr(addr)
	if err != nil {
		return nil, err
	}
	n := m.net
	n.mu.Lock()
	defer n.mu.Unlock()
	to := m
	if host != "localhost" {
		to = n.machine(host)
	}
	answered := time.Now().Add(2 * (Latency + m.delayTo(to)))
	for time.Now().Before(answered) && ctx.Err() == nil {
		n.wait(ctx.Done(), answered)
	}
	for (m.paused || !m.routesTo(to)) && ctx.Err() == nil {
		n.wait(ctx.Done(), time.Time{})
	}
	l := to.listeners[port]
	if err = ctx.Err(); err == nil && (l == nil || to.refusing) {
		err = syscall.ECONNREFUSED
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Addr: to.addr(port), Err: err}
	}
	const ephemeralPort = 49152
	near, far := &conn{machine: m, port: ephemeralPort, resets: m.resets}, &conn{machine: to, port: port, resets: to.resets}
	near.peer, far.peer = far, near
	l.backlog = append(l.backlog, far)
	l.changed.raise()
	return near, nil
}

// wait releases the lock until c is closed, reachability changes, or a time that is not zero has come.
func (n *Net) wait(c <-chan struct{}, until time.Time) {
	var due <-chan time.Time
	if !until.IsZero() {
		timer := time.NewTimer(time.Until(until))
		defer timer.Stop()
		due = timer.C
	}
	changed := n.changed.next()
	n.mu.Unlock()
	defer n.mu.Lock()
	select {
	case <-c:
	case <-changed:
	case <-due:
	}
}

// A signal is a condition variable that works in a select. The Net's lock guards it.
type signal struct{ c chan struct{} }

func (s *signal) next() <-chan struct{} {
	if s.c == nil {
		s.c = make(chan struct{})
	}
	return s.c
}

func (s *signal) raise() {
	if s.c != nil {
		close(s.c)
		s.c = nil
	}
}

type listener struct {
	machine *Machine
	port    uint16
	backlog []*conn
	changed signal
}

func (l *listener) open() bool     { return l.machine.listeners[l.port] == l }
func (l *listener) Addr() net.Addr { return l.machine.addr(l.port) }

func (l *listener) Accept() (net.Conn, error) {
	n := l.machine.net
	n.mu.Lock()
	defer n.mu.Unlock()
	for ; l.open(); n.wait(l.changed.next(), time.Time{}) {
		if len(l.backlog) > 0 {
			c := l.backlog[0]
			l.backlog = slices.Delete(l.backlog, 0, 1)
			return c, nil
		}
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.machine.net.mu.Lock()
	defer l.machine.net.mu.Unlock()
	if !l.open() {
		return net.ErrClosed
	}
	delete(l.machine.listeners, l.port)
	for _, c := range l.backlog {
		c.close()
	}
	l.changed.raise()
	return nil
}
