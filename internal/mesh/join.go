package mesh

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"mete/internal/fleet"
)

const lookupTimeout = 5 * time.Second

// A Resolver is a Transport that can list the addresses of a name.
type Resolver interface {
	LookupHost(ctx context.Context, host string) ([]string, error)
}

func (tcp) LookupHost(ctx context.Context, host string) ([]string, error) {
	return net.DefaultResolver.LookupHost(ctx, host)
}

// LookUpJoin is Network.JoinAddresses, and lets members answer at those addresses from now on.
func (m *Mesh) LookUpJoin(ctx context.Context) (addresses []string, trouble error) {
	addresses, trouble = m.cfg.JoinAddresses(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.joinAddresses = addresses
	return addresses, trouble
}

// errRelayed fails a call to a follower's address that a member has answered.
var errRelayed = errors.New("a member answers at an address that only a follower gave")

// relayed reports whether a member has answered a call at an address that neither the roster nor --join gives.
// A follower that passes calls on to a member could slow or cut them, and the member would be blamed.
func (m *Mesh) relayed(c Call) bool {
	if !c.hearsay || c.Callee.Index == fleet.NoMember || c.Address == c.id.Address(c.Callee.Index) {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return !slices.Contains(m.joinAddresses, c.Address)
}

// JoinAddresses looks up the names to join, each of which stands for all of its addresses. The list is sorted.
// A name that cannot be looked up is listed as it is, since a proxy may know it, or a later dial.
func (n Network) JoinAddresses(ctx context.Context) (addresses []string, trouble error) {
	resolver, _ := n.transport().(Resolver)
	for _, name := range n.Join {
		host, port, _ := net.SplitHostPort(name)
		hosts := []string{host}
		if resolver != nil {
			ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
			if found, err := resolver.LookupHost(ctx, host); err == nil {
				hosts = found
			} else if n.Proxy == "" {
				trouble = errors.Join(trouble, err)
			}
			cancel()
		}
		for _, host := range hosts {
			addresses = append(addresses, net.JoinHostPort(host, port))
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses), trouble
}
