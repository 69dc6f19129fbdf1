// Package mesh carries wire messages between the peers of a roster, over mutual
// TLS. It dials whom it is told to and accepts anyone on the roster; choosing
// neighbours is the protocol's business.
//
// Each link has a goroutine that reads and one that writes. The reader calls the
// Handler directly, so a neighbour can send no faster than it is dealt with.
// While links are slow and busy, they all work to one beat; see beat.go.
package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/proxy"
	"golang.org/x/time/rate"

	"mete/internal/fleet"
	"mete/internal/wire"
)

const (
	handshakeTimeout = 20 * time.Second
	maxHandshakes    = 128 // inbound at once; a newcomer replaces the oldest from the busiest address
)

// A connection says what it is for by its ALPN name. A link of the swarm has none.
const (
	StatusProtocol = "mete-status" // it asks for status instead of joining the job
	VisitProtocol  = "mete-visit"  // it was made by Visit
)

// A Handler is told what happens, from many goroutines. For each link it gets
// Up, then any number of Message and Trickle, then Down.
type Handler interface {
	Up(l *Link)
	// Message may use m only until it returns.
	Message(l *Link, m wire.Message)
	// Trickle says that a long message is making progress.
	Trickle(l *Link)
	Down(l *Link)
	DialFailed(peer int, visit bool, err error)
	// ReadPiece fills buf from an offset in a piece that is being served, and reports whether it could.
	ReadPiece(piece, offset int, buf []byte) bool
}

// Network is the operator's say in how peers are reached.
type Network struct {
	Listen           string // default: all addresses, at this peer's roster port
	Proxy            string // a socks5:// URL to dial peers through
	Upload, Download int64  // bytes a second to and from all peers together; 0 is unlimited
}

// Config describes one peer's end of the mesh.
type Config struct {
	Network
	Roster    *fleet.Roster
	Identity  *fleet.Identity
	PieceSize int // the largest
	MaxPoll   int // the longest frame that a visitor may send to its host
	Handler   Handler
	// Status, if not nil, serves a connection that asked for StatusProtocol.
	Status func(net.Conn)
}

// A Mesh is a listener and the links made through it or by Dial.
type Mesh struct {
	cfg              Config
	listener         net.Listener
	dialer           proxy.ContextDialer
	upload, download *rate.Limiter // nil if unlimited
	lastID           atomic.Uint64
	queued           atomic.Int64 // bytes of messages, on all links
	beat             *beat

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu         sync.Mutex
	handshakes []net.Conn // inbound, oldest first
	lingering  []*Link    // closed but not yet ended, oldest first
}

// Listen opens this peer's port. Nothing is accepted until Start.
func Listen(cfg Config) (*Mesh, error) {
	m := &Mesh{cfg: cfg, upload: limiter(cfg.Upload), download: limiter(cfg.Download), beat: newBeat()}
	var err error
	if m.dialer, err = NewDialer(cfg.Proxy); err != nil {
		return nil, err
	}
	addr := cfg.Listen
	if addr == "" {
		_, port, _ := net.SplitHostPort(cfg.Roster.Peers[cfg.Identity.Self].Addr)
		addr = ":" + port
	}
	listen := net.ListenConfig{KeepAlive: -1}
	listen.SetMultipathTCP(false)
	if m.listener, err = listen.Listen(context.Background(), "tcp", addr); err != nil {
		return nil, fmt.Errorf("%w; stop whatever holds that port, or give this peer another in the roster", err)
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m, nil
}

// NewDialer returns the way to peers: direct, or through a socks5:// proxy if one is given.
func NewDialer(proxyURL string) (proxy.ContextDialer, error) {
	direct := &net.Dialer{KeepAlive: -1} // pulses do that job
	if proxyURL == "" {
		return direct, nil
	}
	u, err := url.Parse(proxyURL)
	if err != nil || u.Scheme != "socks5" {
		return nil, errors.New("--peer-proxy must look like socks5://[user:password@]host:port")
	}
	via, err := proxy.FromURL(u, tunedDialer{direct})
	if err != nil {
		return nil, fmt.Errorf("--peer-proxy: %w", err)
	}
	return via.(proxy.ContextDialer), nil
}

// A tunedDialer tunes a socket before the proxy's client hides it in a wrapper.
type tunedDialer struct{ *net.Dialer }

func (d tunedDialer) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := d.Dialer.DialContext(ctx, network, addr)
	if err == nil {
		tune(conn)
	}
	return conn, err
}

func limiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond <= 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), int(max(bytesPerSecond/20, 4096)))
}

// Start begins to accept links.
func (m *Mesh) Start() {
	m.workers.Go(func() { m.beat.keep(m.ctx) })
	m.workers.Go(m.listen)
}

func (m *Mesh) listen() {
	for m.ctx.Err() == nil {
		conn, err := m.listener.Accept()
		if err != nil {
			m.pause(50 * time.Millisecond) // most likely out of descriptors, for now
			continue
		}
		m.admit(conn)
		m.workers.Go(func() { m.accept(conn) })
	}
}

func (m *Mesh) pause(d time.Duration) {
	select {
	case <-m.ctx.Done():
	case <-time.After(d):
	}
}

// admit bounds the handshakes under way, so that strangers cannot crowd out the roster.
func (m *Mesh) admit(conn net.Conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.handshakes) >= maxHandshakes {
		from := func(c net.Conn) string { return string(c.RemoteAddr().(*net.TCPAddr).IP) }
		count := map[string]int{}
		for _, c := range m.handshakes {
			count[from(c)]++
		}
		victim := slices.MaxFunc(m.handshakes, func(a, b net.Conn) int { return count[from(a)] - count[from(b)] })
		victim.Close()
		m.handshakes = slices.DeleteFunc(m.handshakes, func(c net.Conn) bool { return c == victim })
	}
	m.handshakes = append(m.handshakes, conn)
}

func (m *Mesh) accept(conn net.Conn) {
	ctx, cancel := context.WithTimeout(m.ctx, handshakeTimeout)
	defer cancel()
	config := m.cfg.Identity.Server()
	config.NextProtos = []string{StatusProtocol, VisitProtocol}
	s := m.newSocket(conn)
	secure, err := Handshake(ctx, tls.Server, s, config)

	m.mu.Lock()
	m.handshakes = slices.DeleteFunc(m.handshakes, func(c net.Conn) bool { return c == conn })
	m.mu.Unlock()

	peer, known := m.cfg.Identity.PeerOf(secure.ConnectionState())
	switch purpose := secure.ConnectionState().NegotiatedProtocol; {
	case err != nil || !known:
	case purpose != StatusProtocol:
		m.run(s, secure, &Link{Peer: peer, Visit: purpose == VisitProtocol})
	case m.cfg.Status != nil:
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		m.cfg.Status(secure)
		secure.Close()
	}
	conn.Close()
}

// Dial asks for a link of the swarm. It leads to one call of the Handler's Up or DialFailed.
func (m *Mesh) Dial(peer int) {
	m.workers.Go(func() { m.dial(peer, false, handshakeTimeout/2, handshakeTimeout) })
}

// Visit is Dial for a link on which this peer is the visitor and the other the host.
// The limit covers the connection and its handshake, and nothing after them.
func (m *Mesh) Visit(peer int, limit time.Duration) {
	m.workers.Go(func() { m.dial(peer, true, limit, limit) })
}

// dial looks the host up afresh each time, so a peer that moves is found again.
func (m *Mesh) dial(peer int, visit bool, toConnect, inAll time.Duration) {
	ctx, cancel := context.WithTimeout(m.ctx, inAll)
	defer cancel()
	connecting, stop := context.WithTimeout(ctx, toConnect)
	conn, err := m.dialer.DialContext(connecting, "tcp", m.cfg.Roster.Peers[peer].Addr)
	stop()
	if err != nil {
		m.cfg.Handler.DialFailed(peer, visit, err)
		return
	}
	defer conn.Close()
	config := m.cfg.Identity.Client(peer)
	if visit {
		config.NextProtos = []string{VisitProtocol}
	}
	s := m.newSocket(conn)
	secure, err := Handshake(ctx, tls.Client, s, config)
	if err != nil {
		m.cfg.Handler.DialFailed(peer, visit, err)
		return
	}
	m.run(s, secure, &Link{Peer: peer, Dialed: true, Visit: visit})
}

// Close ends every link, and returns once the Handler has had its last call.
// The caller must have stopped calling Dial.
func (m *Mesh) Close() {
	m.cancel()
	m.listener.Close()
	m.workers.Wait()
}
