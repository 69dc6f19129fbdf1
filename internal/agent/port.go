package agent

import (
	"context"
	"net"
	"reflect"
	"sync"
	"sync/atomic"

	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/node"
	"mete/internal/nudge"
)

// A hint is a nudge that was heard.
type hint struct {
	from  string // the caller's key
	flags nudge.Flags
	page  int
	tags  *nudge.Tags // in which page is an index
}

// A port sends and takes the agent's nudges. They come in by way of the node while one
// runs, and otherwise by a listener that does nothing else but answer for the agent's status.
type port struct {
	hints  chan hint
	orders chan struct{} // from a caller with this agent's own key, who is its operator
	tags   atomic.Pointer[nudge.Tags]
	calls  sync.WaitGroup
	status func(net.Conn)

	mu   sync.Mutex
	peer node.Config // as last loaded
	idle *mesh.Mesh
	lent bool // to a node
}

func newPort(status func(net.Conn)) *port {
	p := &port{hints: make(chan hint), orders: make(chan struct{}, 1), status: status}
	p.tags.Store(nudge.TagsOf(nil))
	return p
}

// use takes note of the roster and the key.
func (p *port) use(peer node.Config) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !reflect.DeepEqual(peer.Roster, p.peer.Roster) || !peer.Key.Equal(p.peer.Key) {
		p.stopListening()
	}
	p.peer = peer
	p.listen()
}

// lend has start make a node, which takes the port until it has stopped.
func (p *port) lend(cfg node.Config, start func(node.Config) (*node.Node, func(), error)) (*node.Node, func(), error) {
	p.setLent(true)
	cfg.Nudge = p.answerer(cfg)
	n, stopped, err := start(cfg)
	if err != nil {
		p.setLent(false)
		return nil, nil, err
	}
	return n, func() {
		stopped()
		p.setLent(false)
	}, nil
}

func (p *port) setLent(lent bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopListening()
	p.lent = lent
	p.listen()
}

// listen may fail in silence: nudges only save time, and a node will say what is wrong.
func (p *port) listen() {
	if p.lent || p.idle != nil {
		return
	}
	id, err := fleet.NewIdentity(p.peer.Roster, p.peer.Key)
	if err != nil {
		return
	}
	if p.idle, err = mesh.Listen(mesh.Config{Network: p.peer.Network, Roster: p.peer.Roster, Identity: id, Status: p.status, Nudge: p.answerer(p.peer)}); err == nil {
		p.idle.Start()
	}
}

func (p *port) stopListening() {
	if p.idle != nil {
		p.idle.Close()
		p.idle = nil
	}
}

// close returns once the calls have ended, as they do with their context.
func (p *port) close() {
	p.setLent(true)
	p.calls.Wait()
}

// answerer's callers wait for the agent in their seats at the door, so none can crowd another out.
func (p *port) answerer(cfg node.Config) func(context.Context, int, net.Conn) {
	return func(ctx context.Context, peer int, conn net.Conn) {
		key := cfg.Roster.Peers[peer].Key
		h := hint{from: string(key), tags: p.tags.Load()}
		var err error
		if h.page, h.flags, err = nudge.Hear(conn, h.tags); err != nil || h.page == nudge.None && h.flags == 0 {
			return
		}
		if h.flags&nudge.Ordered != 0 && key.Equal(cfg.Key.Public()) {
			poke(p.orders)
			return
		}
		select {
		case p.hints <- h:
		case <-ctx.Done():
		}
	}
}

// tell nudges so many peers, and does not wait.
func (p *port) tell(ctx context.Context, count int, flags nudge.Flags) {
	p.mu.Lock()
	peer, tags := p.peer, p.tags.Load()
	p.mu.Unlock()
	if id, err := fleet.NewIdentity(peer.Roster, peer.Key); err == nil {
		caller := nudge.Caller{Roster: peer.Roster, Identity: id, Proxy: peer.Network.Proxy}
		p.calls.Go(func() { caller.Spread(ctx, count, tags, flags) })
	}
}
