package mesh

// With no roster, other nodes may look for this one nowhere but at the port of --join. So a node whose machine
// is in --join, and that found the port in use, listens there too once it is free.
// It gives the port back to a node of its machine whose --listen names it.

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"mete/internal/backoff"
	"mete/internal/fleet"
)

const (
	// Under yieldProtocol the callee closes the port that it has borrowed, if any, and then hangs up.
	yieldProtocol = "mete-yield"

	borrowEvery = time.Second
	yieldFor    = 5 * time.Second // the longest that such a call takes, and how long the port is then left alone
)

// A loan is a process's hold on the port of --join, beside its own.
type loan struct {
	wanted atomic.Int32 // by so many open ports, which lack it
	held   atomic.Pointer[port]
}

// joinPort is that of the first name to join, such as ":7946", or "" if there is none.
func (p *process) joinPort() string {
	if len(p.network.Join) == 0 {
		return ""
	}
	_, number, _ := net.SplitHostPort(p.network.Join[0])
	return ":" + number
}

// listen opens a listenAddress. The default is the joinPort, if that is free, and otherwise any.
func (p *process) listen(addr string) (net.Listener, error) {
	transport := p.network.transport()
	if addr != defaultPort {
		return transport.Listen(addr)
	}
	if wanted := p.joinPort(); wanted != "" {
		if l, err := transport.Listen(wanted); !errors.Is(err, syscall.EADDRINUSE) && !errors.Is(err, syscall.EACCES) {
			return l, err
		}
	}
	return transport.Listen(":0")
}

// LacksPort returns the number of the port of --join, if this process should listen there and cannot.
func (p *process) LacksPort() (number string, lacks bool) {
	return strings.TrimPrefix(p.joinPort(), ":"), p.loan.wanted.Load() > 0
}

// borrowJoinPort listens at the joinPort whenever it can, for as long as another port is open.
func (p *process) borrowJoinPort(own *port) {
	if strings.HasSuffix(own.Addr().String(), p.joinPort()) {
		return
	}
	p.workers.Go(func() {
		for tries := 0; !p.isInJoin(own.ctx); tries++ {
			if backoff.Sleep(own.ctx, backoff.Doubled(borrowEvery, time.Minute, tries)) != nil {
				return
			}
		}
		p.loan.wanted.Add(1)
		defer p.loan.wanted.Add(-1)
		for gap := borrowEvery; backoff.Sleep(own.ctx, gap) == nil; {
			listener, err := p.network.transport().Listen(p.joinPort())
			if gap = borrowEvery; err != nil {
				continue
			}
			borrowed := &port{Listener: listener, ctx: own.ctx} // whose connections outlast it
			untie := context.AfterFunc(own.ctx, func() { listener.Close() })
			p.loan.held.Store(borrowed)
			p.loan.wanted.Add(-1)
			p.acceptAll(borrowed)
			p.loan.wanted.Add(1)
			untie()
			listener.Close()
			gap = yieldFor
		}
	})
}

// isInJoin reports whether some address of --join is this machine's. Only then does anybody look for it at that port.
func (p *process) isInJoin(ctx context.Context) bool {
	addresses, _ := p.network.JoinAddresses(ctx) // the job reports a name that has none
	for _, address := range addresses {
		if host, _, _ := net.SplitHostPort(address); net.ParseIP(host) != nil {
			if l, err := p.network.transport().Listen(net.JoinHostPort(host, "0")); err == nil {
				l.Close()
				return true
			}
		}
	}
	return false
}

// answerYield is the Service for yieldProtocol.
func (p *process) answerYield(_ context.Context, from Remote, _ net.Conn) {
	if borrowed := p.loan.held.Load(); borrowed != nil && !from.Viewer {
		borrowed.Close()
	}
}

// takingPortBack calls open. If that finds the port of --listen in use, it asks the holder to yield, and tries once more.
func (h *Host) takingPortBack(id *fleet.Identity, open func() error) error {
	err := open()
	if !errors.Is(err, syscall.EADDRINUSE) || h.network.Listen == "" || !id.HasSeats() {
		return err
	}
	ctx, cancel := context.WithTimeout(h.life, yieldFor)
	defer cancel()
	host, number, _ := net.SplitHostPort(h.network.Listen)
	if net.ParseIP(host).IsUnspecified() {
		host = ""
	}
	call := NewCall(id, At(net.JoinHostPort(cmp.Or(host, "localhost"), number)), yieldProtocol)
	_ = call.Request(ctx, h.network.transport(), h.name, func(conn *tls.Conn) error { // if this fails, so does open
		_, err := io.Copy(io.Discard, conn)
		return err
	})
	return open()
}
