package mesh

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"
)

const lookupTimeout = 5 * time.Second

// A Resolver is a Transport that can list the addresses of a name.
type Resolver interface {
	LookupHost(ctx context.Context, host string) ([]string, error)
}

func (tcp) LookupHost(ctx context.Context, host string) ([]string, error) {
	return net.DefaultResolver.LookupHost(ctx, host)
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
