package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"
)

// A member is its key, but the fleet must wait for the process at the member's address. A copy of a machine that runs
// elsewhere has the key alone, and must not speak for it. Members call only roster addresses, so a process that has had
// one call is the right one. Any other calls its own address before it says that it has finished.
//
// Only a sign of another process holds it back. A router may well refuse or drop a call that comes from inside.
const (
	twinConnect = 2 * time.Second // leaves time for the calls that wait for it
	twinAnswer  = 5 * time.Second // and between tries
)

type standing struct {
	checking sync.Once
	clear    context.Context // ends once this process may speak for its key
	admit    context.CancelFunc
}

// Call is Visit, for the roll call. It waits, within its limit, while another process seems to have this peer's address.
func (m *Mesh) Call(peer int, limit time.Duration) {
	m.standing.checking.Do(func() { m.workers.Go(m.lookForTwin) })
	m.workers.Go(func() {
		began := time.Now()
		select {
		case <-m.standing.clear.Done():
			left := limit - time.Since(began)
			m.dial(peer, true, left, left)
		case <-time.After(limit):
			m.cfg.Handler.DialFailed(peer, true, errTwin)
		}
	})
}

var errTwin = errors.New("another process may have this peer's key and address")

// lookForTwin returns once there is none. One that was found is gone only when its port refuses: it may since have frozen.
func (m *Mesh) lookForTwin() {
	defer m.standing.admit()
	for found := false; m.standing.clear.Err() == nil; {
		twin, err := m.callSelf()
		if !twin && (!found || m.cfg.Refused(err)) {
			return
		}
		select {
		case <-m.standing.clear.Done(): // that call was to this very process
			return
		case <-time.After(twinAnswer):
		}
		if !found && m.cfg.Twin != nil {
			m.cfg.Twin()
		}
		found = true
	}
}

// callSelf reports whether something at this peer's address has its key, or picks up and says nothing, as a paused process does.
func (m *Mesh) callSelf() (twin bool, err error) {
	id := m.cfg.Identity
	ctx, cancel := context.WithTimeout(m.standing.clear, twinAnswer)
	defer cancel()
	connecting, stop := context.WithTimeout(ctx, twinConnect)
	defer stop()
	conn, err := m.dialer.DialContext(connecting, "tcp", m.cfg.Roster.Peers[id.Self].Addr)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	_, err = Handshake(ctx, tls.Client, conn, Client(id, id.Self, StatusProtocol))
	return err == nil || ctx.Err() != nil, err
}
