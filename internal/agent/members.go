package agent

import (
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"mete/internal/fleet"
)

// members follows which keys are on the roster now. A job keeps the roster that it began
// with until there is a newer job, and that may wait for the vault for hours. Who may
// connect must not.
type members struct {
	read func() (*fleet.Roster, error)

	mu    sync.Mutex      // held across read, so that an older roster never follows a newer
	seats map[string]seat // by key
}

// A seat on the roster lasts as long as its context.
type seat struct {
	ctx context.Context
	end context.CancelFunc
}

func newSeat() seat {
	ctx, end := context.WithCancel(context.Background())
	return seat{ctx, end}
}

// follow reads the roster on a clock of its own, until ctx ends.
func (m *members) follow(ctx context.Context, every time.Duration) {
	for tick := time.Tick(every); ; m.refresh() {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}

// refresh keeps the last roster if it can read none.
func (m *members) refresh() {
	m.mu.Lock()
	defer m.mu.Unlock()
	roster, err := m.read()
	if err != nil {
		return
	}
	gone := m.seats
	m.seats = map[string]seat{}
	for _, p := range roster.Peers {
		s, ok := gone[string(p.Key)]
		if !ok {
			s = newSeat()
		}
		m.seats[string(p.Key)] = s
		delete(gone, string(p.Key))
	}
	for _, s := range gone {
		s.end()
	}
}

// membership is mesh.Network.Membership.
func (m *members) membership(key ed25519.PublicKey) context.Context {
	m.mu.Lock()
	defer m.mu.Unlock()
	s, ok := m.seats[string(key)]
	if !ok {
		s = newSeat()
		s.end()
	}
	return s.ctx
}
