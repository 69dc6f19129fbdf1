package rest

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"mete/internal/source/backend"
)

// headStart is how long one address is tried alone, as in RFC 8305.
const headStart = 250 * time.Millisecond

// A dialer tries a name's addresses side by side. A net.Dialer tries those of one family in
// turn, so one that drops packets would cost minutes. No attempt is ended for being slow.
type dialer struct {
	lookUp func(ctx context.Context, host string) ([]string, error)
	dial   func(ctx context.Context, network, address string) (net.Conn, error)
	// overtaken has the addresses that lost to a later one when they were last tried. They are tried last.
	overtaken sync.Map
}

func newDialer() *dialer {
	// A request's watchdog decides when to give up. The timeout only ends what that leaves behind.
	return &dialer{lookUp: net.DefaultResolver.LookupHost, dial: (&net.Dialer{Timeout: backend.MaxIdleTimeout}).DialContext}
}

func (d *dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, named := netip.ParseAddr(host); err != nil || named == nil {
		return d.dial(ctx, network, address)
	}
	hosts, err := d.lookUp(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	var prompt, late []string
	for _, host := range alternate(hosts) {
		address := net.JoinHostPort(host, port)
		if _, was := d.overtaken.Load(address); was {
			late = append(late, address)
		} else {
			prompt = append(prompt, address)
		}
	}
	return d.race(ctx, network, append(prompt, late...))
}

// alternate moves the first address of the other family up to second place, as a whole family may be unreachable.
func alternate(hosts []string) []string {
	if at := slices.IndexFunc(hosts, func(h string) bool { return strings.Contains(h, ":") != strings.Contains(hosts[0], ":") }); at > 1 {
		return slices.Concat(hosts[:1], hosts[at:at+1], hosts[1:at], hosts[at+1:])
	}
	return hosts
}

// race returns the first connection that is made. Each attempt begins when another fails, or the last has had its head start.
func (d *dialer) race(ctx context.Context, network string, addresses []string) (net.Conn, error) {
	type outcome struct {
		nth  int
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	var first error
	for begun, failed := 0, 0; failed < len(addresses); {
		var next <-chan time.Time
		if nth := begun; nth < len(addresses) {
			begun, next = begun+1, time.After(headStart)
			go func() {
				conn, err := d.dial(ctx, network, addresses[nth])
				select {
				case outcomes <- outcome{nth, conn, err}:
				case <-ctx.Done():
					if err == nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-next:
		case o := <-outcomes:
			if o.err == nil {
				for _, address := range addresses[:o.nth] {
					d.overtaken.Store(address, true)
				}
				d.overtaken.Delete(addresses[o.nth])
				return o.conn, nil
			}
			failed, first = failed+1, cmp.Or(first, o.err)
		}
	}
	return nil, cmp.Or(first, errors.New("the vault's name has no address"))
}
