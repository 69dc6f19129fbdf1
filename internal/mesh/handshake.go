package mesh

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"

	"mete/internal/fleet"
	"mete/internal/mesh/record"
)

const (
	// maxHandshakeBytes is over twice what a peer sends. TLS itself would take 256 KiB of
	// certificates, and parse them into far more, before anyone could ask whose key they hold.
	maxHandshakeBytes = 2 << 10
	// A visitor puts at most this much in a record, and a host takes none of over twice as much.
	// A buffer for the longest record would be most of a visit's cost.
	visitorRecordBytes = 1 << 10
)

var errLongHandshake = errors.New("its handshake is far longer than a peer's; check that the address is that of a mete peer")

// Handshake secures conn, and reads little from it until the other end has
// proved who it is. side is tls.Client or tls.Server.
func Handshake(ctx context.Context, side func(net.Conn, *tls.Config) *tls.Conn, conn net.Conn, config *tls.Config) (*tls.Conn, error) {
	c := &limitedConn{Conn: conn, left: maxHandshakeBytes}
	if slices.Contains(config.NextProtos, FollowerProtocol) {
		allowChain(c)
	}
	secure := side(c, config)
	err := secure.HandshakeContext(ctx)
	c.free = err == nil
	return secure, err
}

// secure is Handshake for a socket that may come to carry a link, by way of takeOver.
func (s *socket) secure(ctx context.Context, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*tls.Conn, error) {
	return Handshake(ctx, side, s, s.secrets.Capture(config))
}

// takeOver has the socket itself seal and open the records from now on. It follows secure at once.
func (s *socket) takeOver(secure *tls.Conn, dialed bool) (err error) {
	state := secure.ConnectionState()
	secure.NetConn().(*limitedConn).Conn = nil // a write by crypto/tls would repeat a nonce, so it had better panic
	if s.records, s.sealer, err = s.secrets.TakeOver(state.CipherSuite, dialed); err == nil {
		s.name, s.recordBytes = nameOf(state), record.MaxContent
		s.records.From(s, 2*visitorRecordBytes)
	}
	return err
}

// allowChain makes room in a handshake for a follower's certificates. conn is the one that Handshake gave to TLS.
func allowChain(conn net.Conn) { conn.(*limitedConn).left += fleet.MaxChainBytes }

// A limitedConn yields only so many bytes, until it is free. It yields nothing beyond the current record,
// and refuses one that is longer than what is left. TLS makes room for a record as soon as it has seen its length.
type limitedConn struct {
	net.Conn
	free bool
	left int
	head []byte // of the next record, so far
	body int    // bytes still to come of the current record
}

func (c *limitedConn) Read(b []byte) (int, error) {
	if c.free {
		return c.Conn.Read(b)
	} else if c.left == 0 {
		return 0, errLongHandshake
	}
	n, err := c.Conn.Read(b[:min(len(b), c.left, cmp.Or(c.body, record.HeadBytes-len(c.head)))])
	if c.left -= n; c.body > 0 {
		c.body -= n
	} else if c.head = append(c.head, b[:n]...); len(c.head) == record.HeadBytes {
		if c.body, c.head = record.BodyBytes(c.head), c.head[:0]; c.body > c.left {
			return 0, errLongHandshake
		}
	}
	return n, err
}
