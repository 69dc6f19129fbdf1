package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
)

const (
	// maxHandshakeBytes is over twice what a peer sends. TLS itself would take 256 KiB of
	// certificates, and parse them into far more, before anyone could ask whose key they hold.
	maxHandshakeBytes = 2 << 10
	// maxRecordBytes holds the longest TLS record. Even after the handshake, TLS would gather
	// 256 KiB of a further certificate before it found it out of place.
	maxRecordBytes = 17 << 10
)

var errLongHandshake = errors.New("its handshake is far longer than a peer's; check that the address is that of a mete peer")

// Handshake secures conn, and reads little from it until the other end has
// proved who it is. side is tls.Client or tls.Server.
func Handshake(ctx context.Context, side func(net.Conn, *tls.Config) *tls.Conn, conn net.Conn, config *tls.Config) (*tls.Conn, error) {
	c := &rationed{Conn: conn, left: maxHandshakeBytes}
	secure := side(c, config)
	err := secure.HandshakeContext(ctx)
	if err == nil {
		c.left = math.MaxInt
	}
	return secure, err
}

// A rationed connection yields only so many bytes.
type rationed struct {
	net.Conn
	left int
}

func (c *rationed) Read(b []byte) (int, error) {
	if c.left == 0 {
		return 0, errLongHandshake
	}
	n, err := c.Conn.Read(b[:min(len(b), c.left)])
	c.left -= n
	return n, err
}

// A recordReader reads a connection from Handshake, and lets TLS take in one record for each Read.
type recordReader struct{ secure *tls.Conn }

func (r recordReader) Read(b []byte) (int, error) {
	r.secure.NetConn().(*rationed).left = maxRecordBytes
	return r.secure.Read(b)
}
