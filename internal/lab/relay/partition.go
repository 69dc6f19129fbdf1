package relay

import (
	"context"
	"sync"
)

// A Direction says which traffic a cut stops.
type Direction int

const (
	Outgoing Direction = 1 << iota // the hosts still hear the others
	Incoming                       // the others still hear the hosts
	BothWays = Outgoing | Incoming
)

// Cut parts hosts from all others. They still reach each other. Connections
// across the cut stall and lose nothing, as TCP would go on resending. Cuts add up.
func (n *Network) Cut(hosts []*Host, stops Direction) {
	c := cut{inside: map[*Host]bool{}, stops: stops}
	for _, h := range hosts {
		c.inside[h] = true
	}
	n.cuts.mu.Lock()
	defer n.cuts.mu.Unlock()
	n.cuts.list = append(n.cuts.list, c)
}

// Heal returns hosts to the far side of every cut that parted them.
func (n *Network) Heal(hosts []*Host) {
	n.cuts.mu.Lock()
	defer n.cuts.mu.Unlock()
	for _, c := range n.cuts.list {
		for _, h := range hosts {
			delete(c.inside, h)
		}
	}
	close(n.cuts.changed)
	n.cuts.changed = make(chan struct{})
}

type cut struct {
	inside map[*Host]bool
	stops  Direction
}

type partitions struct {
	mu      sync.RWMutex
	list    []cut
	changed chan struct{} // closed and replaced by each Heal
}

// blocked returns nil if bytes can pass, and otherwise a channel that is closed when that may have changed.
func (p *partitions) blocked(from, to *Host) <-chan struct{} {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, c := range p.list {
		leaves, enters := c.inside[from] && !c.inside[to], c.inside[to] && !c.inside[from]
		if leaves && c.stops&Outgoing != 0 || enters && c.stops&Incoming != 0 {
			return p.changed
		}
	}
	return nil
}

func (p *partitions) await(ctx context.Context, from, to *Host) error {
	for changed := p.blocked(from, to); changed != nil; changed = p.blocked(from, to) {
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
