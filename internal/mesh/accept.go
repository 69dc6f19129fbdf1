package mesh

// An inbound connection passes through these steps, on one goroutine:
//
//	hello -> its dataset's Host -> admission control -> pacing -> TLS handshake -> a Service, or the job

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"slices"
	"time"

	"mete/internal/fleet"
)

func (p *process) acceptAll(port *port) {
	for port.ctx.Err() == nil {
		conn, err := port.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // most likely out of descriptors, for now
			select {
			case <-port.ctx.Done():
			case <-time.After(50 * time.Millisecond):
			}
			continue
		}
		c := p.admission.arrive(newSocket(port.ctx, conn))
		p.workers.Go(func() { p.accept(c) })
	}
}

// A call is a caller whose hello is being answered.
type call struct {
	*caller
	routes
	host  *Host // nil until the hello has been routed
	route Route
	untie func() bool // from the host's life
	open  *fleet.Node // who the caller is, if it came under FollowerProtocol
}

// accept sets no time limit on the handshake: a visitor's own may have grown to hours, and admission control bounds slow callers.
func (p *process) accept(caller *caller) {
	c := &call{caller: caller}
	defer c.hangUp()
	defer p.admission.leave(caller)
	if c.hello = readHello(c.Conn); c.hello == nil {
		return
	}
	secure, err := Handshake(c.ctx, tls.Server, c.socket, &tls.Config{
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return p.answer(c, hello) }})
	if c.host == nil {
		return
	}
	defer c.host.calls.Done()
	defer c.untie()
	if err != nil {
		return
	}
	id, from := c.identity(), c.open
	if peer, known := id.PeerOf(secure.ConnectionState()); known {
		from = new(id.Member(peer))
	}
	if from == nil || !id.WhileAdmitted(c.ctx, *from, c.cancel) {
		return
	}
	purpose := secure.ConnectionState().NegotiatedProtocol
	if serve := c.services[purpose]; serve != nil {
		limit := time.AfterFunc(handshakeTimeout, c.cancel)
		defer limit.Stop()
		detach := func() net.Conn {
			limit.Stop()
			p.admission.leave(caller)
			return c.Conn
		}
		serve(c.ctx, Remote{Node: *from, Self: from.Index == id.Self && id.Self != fleet.NoMember, Route: c.route, detach: detach}, secure)
		secure.Close()
	} else if !from.Viewer && c.host.addWorker(c.job) {
		defer c.job.workers.Done()
		c.job.accept(caller, secure, *from, purpose)
	}
}

// answer returns the TLS settings for one caller. It applies admission control before any costly cryptography.
func (p *process) answer(c *call, hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if c.host, c.routes, c.route = p.route(hello); c.host == nil {
		return &tls.Config{SessionTicketsDisabled: true}, nil // with no certificate, which ends the handshake as LacksDataset expects
	}
	c.untie = context.AfterFunc(c.host.life, c.cancel)
	id, names := c.identity(), hello.SupportedProtos
	config, pace, token := id.Server(), p.pace, tokenOf(id, hello)
	if token != nil { // a member has a slot for each dataset
		token.member += c.host.name
	}
	if slices.Contains(names, FollowerProtocol) {
		config, c.open = id.OpenServer(c.RemoteAddr().String())
	}
	if c.open != nil && id.AdmitsOthers() {
		allowChain(hello.Conn)
		pace = p.openPace
		p.admission.greetFollower(c.caller)
	} else {
		p.admission.greet(c.caller, token)
	}
	if c.job != nil {
		config.NextProtos = []string{SwarmProtocol, VisitProtocol, LaneProtocol}
		if len(names) == 0 || c.services[names[0]] == nil {
			if err := c.job.awaitStart(c.ctx); err != nil {
				return nil, err
			}
		}
	}
	config.NextProtos = slices.AppendSeq(config.NextProtos, maps.Keys(c.services))
	return config, pace.await(c.ctx, token)
}

// addWorker counts the calling goroutine among m's workers, unless m is nil or has left.
func (h *Host) addWorker(m *Mesh) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if m == nil || h.routes.job != m {
		return false
	}
	m.workers.Add(1)
	return true
}
