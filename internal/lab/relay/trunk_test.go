package relay

import (
	"net"
	"testing"

	"mete/internal/mesh"
)

func TestATrunkIsCountedAndTakesOneFile(t *testing.T) {
	const calls, size = 3, 1 << 20 // each way, and more than a stream's window
	n := must(New(nil))
	plain, trunked := must(n.Add("plain", 0, 0, 0)), must(n.Add("trunked", 0, 0, 0))
	go n.Serve(t.Context(), 2*calls+1)
	trunk := must(DialTrunk(t.Context(), must(mesh.Network{Proxy: n.ProxyURL(trunked)}.Dialer())))

	transports := map[*Host]mesh.Transport{plain: mesh.TCP, trunked: trunk}
	var ends [][2]net.Conn
	for from, to := range map[*Host]*Host{plain: trunked, trunked: plain} {
		port := must(transports[to].Listen(to.Addr))
		defer port.Close()
		dialer := must(mesh.Network{Proxy: n.ProxyURL(from), Transport: transports[from]}.Dialer())
		for range calls {
			ends = append(ends, [2]net.Conn{must(dialer.DialContext(t.Context(), "tcp", to.Addr)), must(port.Accept())})
		}
	}
	for _, e := range ends {
		transfer(t, e[0], e[1], size)
		e[1].Close()
	}
	if trunked.Sent() != calls*size || trunked.Received() != calls*size || n.TurnedAway() != 0 {
		t.Errorf("sent %d and received %d of %d, with %d dials turned away", trunked.Sent(), trunked.Received(), calls*size, n.TurnedAway())
	}
}
