package stage

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"mete/internal/mesh"
)

// ownAddress returns the name by which the other hosts should call this one. That is the given name, unless it means
// something only to the launcher, as an alias in ssh's configuration does. Only the resolver can say so, however long it takes.
func ownAddress(ctx context.Context, given string, resolves func(context.Context, string) bool) string {
	candidates := []string{given}
	if given == "localhost" {
		candidates = nil
	} else if reached := reachedAt(); reached.IsValid() {
		candidates = append(candidates, reached.String())
	}
	if hostname, err := os.Hostname(); err == nil {
		candidates = append(candidates, hostname)
	}
	for _, name := range candidates {
		if resolves(ctx, name) {
			return name
		}
	}
	return given
}

func resolves(ctx context.Context, name string) bool {
	_, err := net.DefaultResolver.LookupHost(ctx, name)
	return err == nil
}

// reachedAt returns the address at which ssh reached this host, if it did.
func reachedAt() (ip netip.Addr) {
	if ssh := strings.Fields(os.Getenv("SSH_CONNECTION")); len(ssh) == 4 {
		ip, _ = netip.ParseAddr(ssh[2])
	}
	return ip
}

// A heldPort is a Transport whose port stays open from before it is on a roster until the last round, so that nothing else can take it.
type heldPort struct {
	mesh.Transport
	socket *os.File
	number int

	fallbacks map[string]string // this round's
}

// holdPort takes any free port if number is 0.
func holdPort(number int) (heldPort, error) {
	listener, err := mesh.TCP.Listen(fmt.Sprint(":", number))
	if err != nil {
		return heldPort{}, fmt.Errorf("%w; give another --port, or none", err)
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	return heldPort{Transport: mesh.TCP, socket: socket, number: listener.Addr().(*net.TCPAddr).Port}, err
}

// absentDomain is in the address of each host that is on a roster but has no peer.
const absentDomain = ".absent.invalid:"

func (p *heldPort) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	if strings.Contains(addr, absentDomain) {
		return nil, syscall.ECONNREFUSED
	}
	fallback := p.fallbacks[addr]
	// Where ssh comes through a tunnel, it reaches every host on loopback. With one --port that is this very peer.
	if at, err := netip.ParseAddrPort(fallback); err != nil || at.Addr().IsLoopback() && int(at.Port()) == p.number {
		return p.Transport.DialContext(ctx, network, addr)
	}
	// Only that host may know its name, or the lookup may just be slow. So then both are called, and the first to answer is taken.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var second net.Conn
	var calling sync.WaitGroup
	calling.Go(func() {
		soon, cancelLookup := context.WithTimeout(ctx, 2*time.Second)
		defer cancelLookup()
		if name, _, _ := net.SplitHostPort(addr); !resolves(soon, name) {
			if conn, err := p.Transport.DialContext(ctx, network, fallback); err == nil {
				second = conn
				cancel()
			}
		}
	})
	conn, err := p.Transport.DialContext(ctx, network, addr)
	if err == nil {
		cancel()
	}
	if calling.Wait(); second != nil && err != nil {
		return second, nil
	} else if second != nil {
		second.Close()
	}
	return conn, err
}

func (p *heldPort) Listen(string) (net.Listener, error) { return net.FileListener(p.socket) }
