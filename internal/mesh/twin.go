package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"sync/atomic"
	"time"
)

// A member is its key, but the fleet must wait for the process at the member's address. A copy of a machine that runs
// elsewhere has the key alone, and must not speak for it. Members call only roster addresses, so a process that has had
// one call is the right one. Any other asks the member that it is about to call to try that address first. It cannot
// do so itself, since its own name may lead to itself on its machine alone.
//
// Only a sign of another process holds it back. A firewall may well refuse or drop every call to a sound member.
const (
	twinConnect = 2 * time.Second // leaves time for the call that waits for it
	twinAnswer  = 3 * time.Second // so that a first call can hear of it
	twinRest    = 5 * time.Second // between tries
	// One member that finds no sign may only be cut off from the original, so it alone is called on that.
	// After so many the rest are not asked, as each can take twinConnect.
	enoughAsked = 8
)

// A sighting is what a member found at an address. It is the one byte of TwinProtocol.
type sighting byte

const (
	noSign   sighting = iota
	vacant            // the port refuses
	occupied          // something has the key, or picks up and says nothing, as a paused process does
)

type standing struct {
	clear context.Context // ends once this process may speak for its key
	admit context.CancelFunc
	twin  atomic.Bool  // one has been found
	asked atomic.Int32 // times that no sign of one was
}

// Call is Visit, for the roll call. It waits, within its limit, while another process seems to have this peer's address.
func (m *Mesh) Call(peer int, limit time.Duration) {
	m.workers.Go(func() {
		began := time.Now()
		if err := m.awaitStanding(peer, limit); err != nil {
			m.cfg.Handler.DialFailed(peer, true, err)
			return
		}
		left := limit - time.Since(began)
		m.dial(peer, true, left, left)
	})
}

var errTwin = errors.New("another process may have this peer's key and address")

// awaitStanding returns nil once this process may speak to a member.
// A twin that was found is gone only when its port refuses: it may since have frozen.
func (m *Mesh) awaitStanding(peer int, limit time.Duration) error {
	s := &m.standing
	ctx, cancel := context.WithTimeout(s.clear, limit)
	defer cancel()
	for ctx.Err() == nil {
		seen, err := m.askForTwin(ctx, peer)
		switch {
		case s.clear.Err() != nil: // a call has reached this very process
			return nil
		case err != nil:
			return err
		case seen == vacant || seen == noSign && !s.twin.Load():
			if seen == vacant || s.asked.Add(1) >= enoughAsked {
				s.admit()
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
	if s.clear.Err() != nil {
		return nil
	}
	return errTwin
}

// askForTwin has a member try this peer's address.
func (m *Mesh) askForTwin(ctx context.Context, peer int) (sighting, error) {
	var answer [1]byte
	err := Request(ctx, m.host.dialer, m.cfg.Roster.Peers[peer].Addr, Client(m.cfg.Identity, peer, TwinProtocol), func(secure *tls.Conn) error {
		_, err := io.ReadFull(recordReader{secure: secure}, answer[:])
		return err
	})
	return sighting(answer[0]), err
}

// lookAt tries a member's address, at its request.
func (m *Mesh) lookAt(ctx context.Context, peer int) sighting {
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
