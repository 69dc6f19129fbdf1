package mesh

import (
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"testing"

	"mete/internal/wire"
)

// halfway begins a handshake with host, and returns once that has answered the hello.
// finish goes on, and reports whether the connection was still there.
func halfway(t *testing.T, host *end, config *tls.Config) (finish func() bool) {
	conn, err := net.Dial("tcp", host.addr().String())
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	answered, resume, alive := make(chan struct{}), make(chan struct{}), make(chan bool, 1)
	secure := tls.Client(&slowConn{Conn: conn, before: func(writes int, _ net.Conn) {
		if writes == 1 {
			close(answered)
			select {
			case <-resume:
			case <-t.Context().Done():
			}
		}
	}}, config)
	go func() {
		secure.Write(wire.AppendFrame(nil, &wire.Widen{}))
		io.Copy(io.Discard, secure)
		alive <- false
	}()
	next(t, answered)
	return func() bool {
		close(resume)
		select {
		case <-host.messages:
			return true
		case <-alive:
			return false
		}
	}
}

func TestNobodyElseCanOustAVisitorFromItsSeat(t *testing.T) {
	ends := newEnds(t, 3)
	host, honest, liar := ends[0], ends[1].cfg.Identity, ends[2].cfg.Identity
	withToken := func(token []byte) *tls.Config {
		config := liar.Client(0)
		config.NextProtos = []string{VisitProtocol, string(token)}
		return config
	}
	const future = 1 << 62
	overheard := honest.Token(0, VisitProtocol, 1)
	forged := honest.Token(0, VisitProtocol, 1)
	forged[32] = 0x7f // the stamp
	for name, config := range map[string]func() *tls.Config{
		"a liar's own tokens":         func() *tls.Config { return Client(liar, 0, VisitProtocol) },
		"no token":                    func() *tls.Config { return liar.Client(0) },
		"an earlier token":            func() *tls.Config { return withToken(overheard) },
		"one with its stamp changed":  func() *tls.Config { return withToken(forged) },
		"one made for the liar":       func() *tls.Config { return withToken(honest.Token(2, VisitProtocol, future)) },
		"one made for the swarm":      func() *tls.Config { return withToken(honest.Token(0, SwarmProtocol, future)) },
		"its own calls for the swarm": func() *tls.Config { return Client(honest, 0, SwarmProtocol) },
	} {
		t.Run(name, func(t *testing.T) {
			host.host.admission.mu.Lock()
			host.host.admission.unknown.size = 1
			host.host.admission.mu.Unlock()
			finish := halfway(t, host, Client(honest, 0, VisitProtocol))
			for range 4 {
				halfway(t, host, config())
			}
			if !finish() {
				t.Fatal("the visitor was evicted")
			}
			next(t, host.up)
		})
	}
}

func TestAMemberHasOneSeat(t *testing.T) {
	ends := newEnds(t, 2)
	host, member := ends[0], ends[1].cfg.Identity
	var finishes []func() bool
	for range 2 * maxHandshakes {
		finishes = append(finishes, halfway(t, host, Client(member, 0, VisitProtocol)))
	}
	if !finishes[len(finishes)-1]() {
		t.Error("its latest call was evicted")
	}
	alive := 0
	for _, finish := range finishes[:len(finishes)-1] {
		if finish() {
			alive++
			next(t, host.up).Close()
			next(t, host.down)
		}
	}
	if alive != maxHandshakes {
		t.Errorf("%d earlier calls were kept", alive)
	}
}

func TestAFloodOustsMostlyItself(t *testing.T) {
	const size, rounds = 100, 1000
	crowded, quiet := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	// Of those from the flood's address, a third outlast one poolful. The oldest never would.
	for from, least := range map[netip.Addr]int{crowded: rounds / 5, quiet: rounds} {
		r, stayed := newPool(size), 0
		for range rounds {
			slow := &caller{from: from}
			r.add(slow)
			for range size {
				r.add(&caller{from: crowded})
			}
			if slow.pool != nil {
				stayed++
				r.remove(slow)
			}
		}
		if stayed < least || len(r.from) != 1 || len(r.callers) > size {
			t.Errorf("from %v, %d of %d stayed; the pool has %d, from %v", from, stayed, rounds, len(r.callers), r.from)
		}
	}
}
