package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"sync/atomic"
	"time"
)

// A twin is a second process with this peer's key, as after a machine is cloned. The fleet must wait for the process at
// the roster address, so a clone that runs elsewhere must not report that member done. Members dial only roster addresses,
// so a process that has received one call is the right one. Until then, before it calls a member, it asks that member to
// probe the address. It cannot probe for itself, because its host name may resolve to the loopback on its own machine.
//
// Only evidence of another process holds a peer back, since a firewall may refuse or drop every call to a sound member.
const (
	twinConnect = 2 * time.Second // leaves time for the call that waits for it
	twinAnswer  = 3 * time.Second // so that a first call can hear of it
	twinRest    = 5 * time.Second // between tries
	// A member that finds no sign of a twin may only be cut off from it, so that answer permits a call to that member alone.
	// After this many such answers the rest are not asked, as each probe can take twinConnect.
	enoughAsked = 8
)

// An observation is what a member found at an address. It is the one byte of TwinProtocol.
type observation byte

const (
	noSign   observation = iota
	vacant               // the port refuses
	occupied             // something has the key, or picks up and says nothing, as a paused process does
)

// An identityCheck tracks whether this process is the one at its key's roster address.
type identityCheck struct {
	passed context.Context // ends once this process may speak for its key
	pass   context.CancelFunc
	twin   atomic.Bool  // a twin has been found
	asked  atomic.Int32 // answers of noSign
}

// Call is Visit, for termination detection. It waits, within its limit, while another process seems to have this peer's address.
func (m *Mesh) Call(peer int, limit time.Duration) {
	m.workers.Go(func() {
		began := time.Now()
		if err := m.awaitIdentityCheck(peer, limit); err != nil {
			m.cfg.Handler.DialFailed(peer, true, err)
			return
		}
		left := limit - time.Since(began)
		m.dial(peer, true, left, left)
	})
}

var errTwin = errors.New("another process may have this peer's key and address")

// awaitIdentityCheck returns nil once this process may speak to a member.
// A twin that was found is gone only when its port refuses: it may since have frozen.
func (m *Mesh) awaitIdentityCheck(peer int, limit time.Duration) error {
	s := &m.identityCheck
	ctx, cancel := context.WithTimeout(s.passed, limit)
	defer cancel()
	for ctx.Err() == nil {
		seen, err := m.askForTwin(ctx, peer)
		switch {
		case s.passed.Err() != nil: // a call has reached this very process
			return nil
		case err != nil:
			return err
		case seen == vacant || seen == noSign && !s.twin.Load():
			if seen == vacant || s.asked.Add(1) >= enoughAsked {
				s.pass()
			}
			return nil
		case !s.twin.Swap(true) && m.cfg.Twin != nil:
			m.cfg.Twin()
		}
		select {
		case <-ctx.Done():
		case <-time.After(twinRest):
		}
	}
	if s.passed.Err() != nil {
		return nil
	}
	return errTwin
}

// askForTwin has a member try this peer's address.
func (m *Mesh) askForTwin(ctx context.Context, peer int) (observation, error) {
	var answer [1]byte
	err := Request(ctx, m.host.dialer, m.cfg.Roster.Peers[peer].Addr, Client(m.cfg.Identity, peer, TwinProtocol), func(secure *tls.Conn) error {
		_, err := io.ReadFull(recordReader{secure: secure}, answer[:])
		return err
	})
	return observation(answer[0]), err
}

// probe dials a member's address, at its request.
func (m *Mesh) probe(ctx context.Context, peer int) observation {
	ctx, cancel := context.WithTimeout(ctx, twinAnswer)
	defer cancel()
	connecting, stop := context.WithTimeout(ctx, twinConnect)
	defer stop()
	conn, err := m.host.dialer.DialContext(connecting, "tcp", m.cfg.Roster.Peers[peer].Addr)
	if err != nil && m.cfg.Refused(err) {
		return vacant
	} else if err != nil {
		return noSign
	}
	defer conn.Close()
	if _, err = Handshake(ctx, tls.Client, conn, Client(m.cfg.Identity, peer, StatusProtocol)); err == nil || ctx.Err() != nil {
		return occupied
	}
	return noSign
}
