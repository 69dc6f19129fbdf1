package mesh

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"sync"

	"golang.org/x/net/proxy"

	"mete/internal/fleet"
)

// A Host is one process's presence on the network: its port, its bandwidth limits and its
// admission control. Jobs come and go on it by Join, and Handle adds services beside them.
//
// The port is open while a job has joined, or from Stay until Close. Otherwise it is closed,
// because other peers take a refused connection to mean that this one has left.
type Host struct {
	network          Network
	dialer           proxy.ContextDialer
	upload, download *throttle // nil if unlimited
	admission        *admission
	pace             *pace
	workers          sync.WaitGroup // accept loops and inbound connections

	mu     sync.Mutex
	routes routes
	port   *port // nil while closed
	closed bool
}

// A Remote is a caller that has proved its key.
type Remote struct {
	fleet.Peer
	Self bool // it has the host's own key, so it is this peer's operator
}

// A Service answers one call. The Host hangs up when it returns, and ends ctx and conn if it takes over 20 seconds.
// The caller keeps its admission slot meanwhile, so a Service may block without letting one member crowd out another.
type Service func(ctx context.Context, from Remote, conn net.Conn)

// routes says who answers calls. Each call works on a copy, taken when its hello arrives.
type routes struct {
	services map[string]Service // by ALPN name; replaced, never changed
	job      *Mesh              // nil between jobs
	standby  *fleet.Identity    // from Stay
}

// identity returns the key and the roster that calls are answered with, or nil if none should be.
// A job keeps the pair that it began with, since its links number the peers by that roster.
func (r routes) identity() *fleet.Identity {
	if r.job != nil {
		return r.job.cfg.Identity
	}
	return r.standby
}

// A port is an open listener. Its connections end with ctx.
type port struct {
	net.Listener
	asked  string // the address as it was given to Listen
	ctx    context.Context
	cancel context.CancelFunc
}

// NewHost returns a Host whose port is closed.
func NewHost(n Network) (*Host, error) {
	dialer, err := n.Dialer()
	if err != nil {
		return nil, err
	}
	h := &Host{network: n, dialer: dialer, upload: limiter(n.Upload), download: limiter(n.Download), admission: newAdmission(), pace: newPace()}
	// Every peer completes these handshakes, even with nothing to say.
	hangUp := func(context.Context, Remote, net.Conn) {}
	h.routes.services = map[string]Service{StatusProtocol: hangUp, NudgeProtocol: hangUp}
	return h, nil
}

// Handle has serve answer the calls that ask for an ALPN name, whenever the port is open.
func (h *Host) Handle(alpn string, serve Service) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.routes.services = maps.Clone(h.routes.services)
	h.routes.services[alpn] = serve
}

// Stay keeps the port open between jobs, and answers as id then. It may be called again with a newer key or roster.
// If the port cannot be opened, the next Stay or Join tries again.
func (h *Host) Stay(id *fleet.Identity) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.routes.standby = id
	return h.updatePort()
}

// ErrJoined refuses a second job on a Host. A TLS hello does not name its job, so two could not be told apart.
var ErrJoined = errors.New("this peer's port already carries a job")

// Join adds a job to the host, and opens the port if need be. No link is accepted until Start.
func (h *Host) Join(cfg Config) (*Mesh, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed {
		return nil, net.ErrClosed
	} else if h.routes.job != nil {
		return nil, ErrJoined
	}
	m := newMesh(h, cfg)
	h.routes.job = m
	if err := h.updatePort(); err != nil {
		m.cancel()
		h.dropJob()
		return nil, err
	}
	h.pace.forgetMembers()
	return m, nil
}

// leave undoes Join.
func (h *Host) leave(m *Mesh) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.routes.job == m {
		h.dropJob()
	}
}

func (h *Host) dropJob() {
	h.routes.job = nil
	_ = h.updatePort() // the next Stay or Join reports a port that stays taken
}

// updatePort opens, moves or closes the port to suit the routes. The lock is held.
func (h *Host) updatePort() error {
	var addr string
	if id := h.routes.identity(); id != nil && !h.closed {
		_, number, _ := net.SplitHostPort(id.Peer(id.Self).Addr)
		addr = cmp.Or(h.network.Listen, ":"+number)
	}
	if h.port != nil && h.port.asked != addr {
		h.port.cancel()
		h.port.Close()
		h.port = nil
	}
	if h.port != nil || addr == "" {
		return nil
	}
	listener, err := h.network.transport().Listen(addr)
	if err != nil {
		return fmt.Errorf("%w; stop whatever holds that port, or give this peer another in the roster", err)
	}
	p := &port{Listener: listener, asked: addr}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	h.port = p
	h.workers.Go(func() { h.acceptAll(p) })
	return nil
}

// Close closes the port for good, and returns once every Service has. A job must be closed first.
func (h *Host) Close() {
	h.mu.Lock()
	h.closed = true
	_ = h.updatePort() // it can only close
	h.mu.Unlock()
	h.workers.Wait()
}

// whileMember ends a socket when the peer's key is removed from the roster. It reports false if the key has been already.
func (h *Host) whileMember(peer fleet.Peer, s *socket) bool {
	if h.network.Membership == nil {
		return true
	}
	membership := h.network.Membership(peer.Key)
	untie := context.AfterFunc(membership, s.cancel)
	context.AfterFunc(s.ctx, func() { untie() })
	return membership.Err() == nil
}
