package fleet

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func testIdentity(t *testing.T, r *Roster, peer int) *Identity {
	t.Helper()
	id, err := NewIdentity(r, testKey(peer))
	if err != nil || id.Self != peer {
		t.Fatalf("identity of peer %d: %+v, %v", peer, id, err)
	}
	return id
}

type outcome struct {
	tls.ConnectionState
	err error
}

func handshake(client, server *tls.Config) (dialled, accepted outcome) {
	near, far := net.Pipe()
	// A pipe has no buffer, so an alert would block while the other side writes.
	buffered := func(conn net.Conn) net.Conn {
		inner, outer := net.Pipe()
		go func() { io.Copy(conn, outer); conn.Close() }()
		go func() { io.Copy(outer, conn); outer.Close() }()
		return inner
	}
	run := func(conn *tls.Conn) outcome {
		defer conn.NetConn().Close()
		err := conn.Handshake()
		return outcome{conn.ConnectionState(), err}
	}
	done := make(chan outcome)
	go func() { done <- run(tls.Server(buffered(far), server)) }()
	return run(tls.Client(buffered(near), client)), <-done
}

func TestPeersKnowEachOtherWhateverTheirClocksSay(t *testing.T) {
	r := testRoster(3)
	caller, callee := testIdentity(t, r, 1), testIdentity(t, r, 2)
	client, server := caller.Client(2), callee.Server()
	client.Time = func() time.Time { return time.Unix(-1e9, 0) }
	server.Time = func() time.Time { return time.Unix(1e12, 0) }
	dialled, accepted := handshake(client, server)
	if err := errors.Join(dialled.err, accepted.err); err != nil {
		t.Fatal(err)
	}
	if peer, ok := caller.PeerOf(dialled.ConnectionState); !ok || peer != 2 {
		t.Errorf("the caller sees peer %d, %v", peer, ok)
	}
	if peer, ok := callee.PeerOf(accepted.ConnectionState); !ok || peer != 1 {
		t.Errorf("the callee sees peer %d, %v", peer, ok)
	}
}

func TestCallersAreRefused(t *testing.T) {
	callee, stranger := testIdentity(t, testRoster(3), 0), testIdentity(t, testRoster(4), 3)
	for name, spoil := range map[string]func(*tls.Config){
		"a stranger":           func(c *tls.Config) { c.Certificates = stranger.config().Certificates },
		"no certificate":       func(c *tls.Config) { c.Certificates = nil },
		"a copied certificate": func(c *tls.Config) { c.Certificates[0].PrivateKey = testKey(3) },
		"TLS 1.2":              func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
	} {
		client := testIdentity(t, testRoster(3), 1).Client(0)
		spoil(client)
		_, accepted := handshake(client, callee.Server())
		if peer, known := callee.PeerOf(accepted.ConnectionState); accepted.err == nil || known {
			t.Errorf("%s: error %v, and taken for peer %d: %v", name, accepted.err, peer, known)
		}
	}
}

func TestImpostorsAreRefused(t *testing.T) {
	r := testRoster(3)
	caller := testIdentity(t, r, 1)
	dialled, _ := handshake(caller.Client(0), testIdentity(t, r, 2).Server())
	wantError(t, dialled.err, "does not have the key of p0")

	copied := testIdentity(t, r, 0).Server()
	copied.Certificates[0].PrivateKey = testKey(2)
	dialled, _ = handshake(caller.Client(0), copied)
	wantError(t, dialled.err, "invalid signature")
}

func TestAKeyOffTheRosterHasNoIdentity(t *testing.T) {
	_, err := NewIdentity(testRoster(3), testKey(3))
	wantError(t, err, "not on the roster")
}
