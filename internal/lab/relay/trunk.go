package relay

import (
	"context"
	"math"
	"net"
	"sync"

	"github.com/xtaci/smux"
	"golang.org/x/net/proxy"
)

// A trunk carries all of one host's connections to and from the relay over a single
// socket. The host is slowed and counted like any other, but takes no more open files.

// Each stream has its own window, and their sum has no limit, so a slow stream holds up no other.
var trunkConfig = &smux.Config{Version: 2, KeepAliveDisabled: true, MaxFrameSize: 32 << 10, MaxStreamBuffer: maxPacket, MaxReceiveBuffer: math.MaxInt32}

// trunkAddr is what a host asks the proxy for, to make that connection its trunk.
const trunkAddr = "trunk:1"

// serveTrunk carries a host's dials until its trunk ends. Calls to the host go over the trunk from now on.
func (n *Network) serveTrunk(ctx context.Context, socket conn, h *Host) {
	h.mu.Lock()
	answerDial(socket, socksConnected)
	session, _ := smux.Server(socket, trunkConfig) // only a bad config fails
	h.session = session
	h.mu.Unlock()

	var dials sync.WaitGroup
	defer dials.Wait()
	defer session.Close()
	for {
		stream, err := session.AcceptStream()
		if err != nil {
			return
		}
		dials.Go(func() { n.connect(ctx, stream) })
	}
}

// trunk returns nil if the host listens at its address instead.
func (h *Host) trunk() *smux.Session {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.session
}

// A Trunk is the host's end, and a mesh.Transport. Every dial leads to the relay's proxy.
type Trunk struct{ session *smux.Session }

// DialTrunk opens a host's trunk, with a dialer that goes through its ProxyURL.
func DialTrunk(ctx context.Context, via proxy.ContextDialer) (Trunk, error) {
	socket, err := via.DialContext(ctx, "tcp", trunkAddr)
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
