package relay

import (
	"context"
	"fmt"
	"math"
	"net"

	"github.com/xtaci/smux"
)

// A trunk carries all of one host's connections to and from the relay over a single
// socket. The host is slowed and counted like any other, but takes no more open files.

// Each stream has its own window, and their sum has no limit, so a slow stream holds up no other.
var trunkConfig = &smux.Config{Version: 2, KeepAliveDisabled: true, MaxFrameSize: 32 << 10, MaxStreamBuffer: maxPacket, MaxReceiveBuffer: math.MaxInt32}

// A trunk is the relay's end.
type trunk struct {
	port    net.Listener
	joined  chan struct{}
	session *smux.Session // valid once joined is closed; nil if the host never came
}

// OpenTrunk has h use a trunk instead of listening at its address. It returns the address for DialTrunk.
func (n *Network) OpenTrunk(h *Host) (addr string, err error) {
	port, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return "", fmt.Errorf("open a trunk for %s: %w", h.Name, err)
	}
	h.trunk = &trunk{port: port, joined: make(chan struct{})}
	return port.Addr().String(), nil
}

// serve waits for the host, and then hands over each of its dials until ctx ends.
func (t *trunk) serve(ctx context.Context, dialled func(conn)) {
	if socket, err := t.port.Accept(); err == nil {
		t.session, _ = smux.Server(socket, trunkConfig) // only a bad config fails
	}
	t.port.Close()
	if close(t.joined); t.session == nil {
		return
	}
	context.AfterFunc(ctx, func() { t.session.Close() })
	for {
		stream, err := t.session.AcceptStream()
		if err != nil {
			return
		}
		dialled(stream)
	}
}

func (t *trunk) dial() (conn, error) {
	if <-t.joined; t.session == nil {
		return nil, net.ErrClosed
	}
	return t.session.OpenStream()
}

// A Trunk is the host's end, and a mesh.Transport. Every dial leads to the relay's proxy.
type Trunk struct{ session *smux.Session }

// DialTrunk joins the trunk that OpenTrunk has opened.
func DialTrunk(addr string) (Trunk, error) {
	socket, err := net.Dial("tcp4", addr)
	if err != nil {
		return Trunk{}, err
	}
	session, err := smux.Client(socket, trunkConfig)
	return Trunk{session}, err
}

// DialContext connects to the proxy, whatever the address.
func (t Trunk) DialContext(context.Context, string, string) (net.Conn, error) {
	return t.session.OpenStream()
}

// Listen returns the other hosts' calls. Closing the listener ends the trunk.
func (t Trunk) Listen(string) (net.Listener, error) { return trunkListener{t.session}, nil }

type trunkListener struct{ *smux.Session }

func (l trunkListener) Accept() (net.Conn, error) { return l.AcceptStream() }
func (l trunkListener) Addr() net.Addr            { return l.LocalAddr() }
