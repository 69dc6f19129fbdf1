package mesh

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"syscall"

	"golang.org/x/net/proxy"
)

// Network says how a process reaches its peers, and how they reach it.
type Network struct {
	Listen           string // default: all addresses, at this peer's roster port
	Proxy            string // a socks5:// URL to dial peers through
	Upload, Download int64  // bytes a second to and from all peers together; 0 is unlimited
	// Membership, if not nil, returns a context that ends when a key is removed from the
	// roster. Every connection with that key then ends, and no other is made.
	Membership func(ed25519.PublicKey) context.Context
	// Transport, if not nil, replaces the system's TCP.
	Transport Transport
}

// A Transport opens sockets. A dial to a closed port must fail with syscall.ECONNREFUSED,
// since that is how a peer tells a member that has left from one that is silent.
type Transport interface {
	Listen(addr string) (net.Listener, error)
	DialContext(ctx context.Context, network, addr string) (net.Conn, error)
}

// TCP is the system's Transport. It sends no keep-alives, because the protocol has its own heartbeats.
var TCP Transport = tcp{}

type tcp struct{}

func (tcp) Listen(addr string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", addr)
}

func (tcp) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, addr)
}

func (n Network) transport() Transport {
	if n.Transport == nil {
		return tcp{}
	}
	return n.Transport
}

// Dialer returns the way to peers: direct, or through the proxy if there is one.
func (n Network) Dialer() (proxy.ContextDialer, error) {
	if n.Proxy == "" {
		return n.transport(), nil
	}
	u, err := url.Parse(n.Proxy)
	if err != nil || u.Scheme != "socks5" {
		return nil, errors.New("--peer-proxy must look like socks5://[user:password@]host:port")
	}
	via, err := proxy.FromURL(u, tunedDialer{n.transport()})
	if err != nil {
		return nil, fmt.Errorf("--peer-proxy: %w", err)
	}
	return via.(proxy.ContextDialer), nil
}

// A tunedDialer tunes a socket before the proxy's client hides it in a wrapper.
type tunedDialer struct{ direct Transport }

func (d tunedDialer) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := d.direct.DialContext(ctx, network, addr)
	if err == nil {
		tune(conn)
	}
	return conn, err
}

// Dial is required by proxy.FromURL, which prefers DialContext.
func (d tunedDialer) Dial(network, addr string) (net.Conn, error) {
	return d.DialContext(context.Background(), network, addr)
}

// Refused reports whether a dial found the peer's machine, and nothing listening there.
func (n Network) Refused(err error) bool {
	if n.Proxy != "" { // the SOCKS client reports this only as text; ECONNREFUSED would be the proxy's own port
		return strings.HasSuffix(err.Error(), "unknown error connection refused")
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// Request makes one short call outside any job: it connects to addr with a config from Client,
// runs talk, and hangs up. The end of ctx cuts the call off.
func Request(ctx context.Context, dialer proxy.ContextDialer, addr string, config *tls.Config, talk func(*tls.Conn) error) error {
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	secure, err := Handshake(ctx, tls.Client, conn, config)
	if err != nil {
		return err
	}
	return talk(secure)
}
