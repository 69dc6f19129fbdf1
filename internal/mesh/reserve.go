package mesh

import (
	"cmp"
	"time"
)

// Reserve binds the port of a node with no roster until a job joins, the Host closes or the limit passes. It answers no call.
// Callers then take the node for a paused one, which they wait for. A closed port would tell them that it has left.
func (h *Host) Reserve(limit time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	address := cmp.Or(h.network.Listen, h.joinPort())
	if address == "" || h.closed || h.unreserve != nil {
		return
	}
	listener, err := h.network.transport().Listen(address)
	if err != nil { // Join reports a port that stays taken
		return
	}
	expiry := time.AfterFunc(limit, func() { listener.Close() })
	h.unreserve = func() {
		expiry.Stop()
		listener.Close()
	}
}

// endReservation frees the port for its real listener. The lock is held.
func (p *process) endReservation() {
	if p.unreserve != nil {
		p.unreserve()
		p.unreserve = nil
	}
}
