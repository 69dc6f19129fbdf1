package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"mete/internal/mesh"
	"mete/internal/status"
)

// tryAddresses fails if an address in the flags can never be listened on. One that is in use passes,
// since the run that this one will replace may have it.
func (p *peerFlags) tryAddresses(ctx context.Context) error {
	try := func(flag, address string, listen func(string) (net.Listener, error)) error {
		if address == "" {
			return nil
		}
		listener, err := listen(address)
		if err == nil {
			return listener.Close()
		} else if errors.Is(err, syscall.EADDRINUSE) {
			return nil
		}
		return fmt.Errorf("%s: %w", flag, err)
	}
	network := systemOf(ctx).Transport
	if network == nil {
		network = mesh.TCP
	}
	return errors.Join(try("--listen", p.listen, network.Listen), try("--metrics", p.metrics, status.Listen))
}
