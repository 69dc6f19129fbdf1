package mesh

// An inbound connection passes through these steps, on one goroutine:
//
//	hello -> admission control -> pacing -> TLS handshake -> a Service, or the job

import (
	"crypto/tls"
	"maps"
	"slices"
	"time"
)

func (h *Host) acceptAll(p *port) {
	for p.ctx.Err() == nil {
		conn, err := p.Accept()
		if err != nil { // most likely out of descriptors, for now
			select {
			case <-p.ctx.Done():
			case <-time.After(50 * time.Millisecond):
			}
			continue
		}
		c := h.admission.arrive(newSocket(p.ctx, conn))
		h.workers.Go(func() { h.accept(c) })
	}
}

// accept sets no time limit on the handshake: a visitor's own may have grown to hours, and admission control bounds slow callers.
func (h *Host) accept(c *caller) {
	defer c.hangUp()
	defer h.admission.leave(c)
	if c.hello = readHello(c.Conn); c.hello == nil {
		return
	}
	h.mu.Lock()
	r := h.routes
	h.mu.Unlock()
	id := r.identity()
	if id == nil {
		return
	}
	secure, err := Handshake(c.ctx, tls.Server, c.socket, h.serverConfig(c, r))
	peer, known := id.PeerOf(secure.ConnectionState())
	if err != nil || !known || !h.whileMember(id.Peer(peer), c.socket) {
		return
	}
	purpose := secure.ConnectionState().NegotiatedProtocol
	if serve := r.services[purpose]; serve != nil {
		defer time.AfterFunc(handshakeTimeout, c.cancel).Stop()
		serve(c.ctx, Remote{Peer: id.Peer(peer), Self: peer == id.Self}, secure)
		secure.Close()
	} else if h.addWorker(r.job) {
		defer r.job.workers.Done()
		r.job.accept(c, secure, peer, purpose)
	}
}

// serverConfig returns the TLS settings for one caller. They apply admission control before any costly cryptography.
func (h *Host) serverConfig(c *caller, r routes) *tls.Config {
	config := r.identity().Server()
	if r.job != nil {
		config.NextProtos = []string{SwarmProtocol, VisitProtocol}
	}
	config.NextProtos = slices.AppendSeq(config.NextProtos, maps.Keys(r.services))
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		token := tokenOf(r.identity(), hello)
		h.admission.greet(c, token)
		if r.job != nil {
			if names := hello.SupportedProtos; len(names) == 0 || r.services[names[0]] == nil {
				if err := r.job.awaitStart(c.ctx); err != nil {
					return nil, err
				}
			}
		}
		return nil, h.pace.await(c.ctx, token)
	}
	return config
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
