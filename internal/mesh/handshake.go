package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"slices"

	"mete/internal/fleet"
)

const (
	// maxHandshakeBytes is over twice what a peer sends. TLS itself would take 256 KiB of
	// certificates, and parse them into far more, before anyone could ask whose key they hold.
	maxHandshakeBytes = 2 << 10
	// maxRecordBytes holds the longest TLS record. Even after the handshake, TLS would gather
	// 256 KiB of a further certificate before it found it out of place.
	maxRecordBytes = 17 << 10
	// A visitor puts at most this much in a record, and a host takes none of over twice as much.
	// TLS keeps a buffer of twice the longest record for good, and it would be most of a visit's cost.
	visitorRecordBytes = 1 << 10

	recordHead = 5 // bytes, of which the last two are the length of the rest
)

var errLongHandshake = errors.New("its handshake is far longer than a peer's; check that the address is that of a mete peer")

// Handshake secures conn, and reads little from it until the other end has
// proved who it is. side is tls.Client or tls.Server.
func Handshake(ctx context.Context, side func(net.Conn, *tls.Config) *tls.Conn, conn net.Conn, config *tls.Config) (*tls.Conn, error) {
	c := &limitedConn{Conn: conn, left: maxHandshakeBytes, strict: true}
	if slices.Contains(config.NextProtos, FollowerProtocol) {
		allowChain(c)
	}
	secure := side(c, config)
	err := secure.HandshakeContext(ctx)
	if err == nil {
		c.left, c.strict = math.MaxInt, false
	}
	return secure, err
}

// allowChain makes room in a handshake for a follower's certificates. conn is the one that Handshake gave to TLS.
func allowChain(conn net.Conn) { conn.(*limitedConn).left += fleet.MaxChainBytes }

// A limitedConn yields only so many bytes.
type limitedConn struct {
	net.Conn
	left    int
	failure error // of a recordReader's last Read

	// While strict, it yields nothing beyond the current record, and refuses one that is longer
	// than what is left. TLS makes room for a record as soon as it has seen its length.
	strict bool
	head   []byte // of the next record, so far
	body   int    // bytes still to come of the current record
}

func (c *limitedConn) Read(b []byte) (int, error) {
	if c.left == 0 {
		return 0, errLongHandshake
	}
	b = b[:min(len(b), c.left)]
	if c.strict && c.body > 0 {
		b = b[:min(len(b), c.body)]
	} else if c.strict {
		b = b[:min(len(b), recordHead-len(c.head))]
	}
	n, err := c.Conn.Read(b)
	c.left -= n
	switch {
	case !c.strict:
	case c.body > 0:
		c.body -= n
	default:
		if c.head = append(c.head, b[:n]...); len(c.head) == recordHead {
			c.body, c.head = recordLength(c.head), c.head[:0]
		}
		if c.body > c.left {
			return 0, errLongHandshake
		}
	}
	return n, err
}

func recordLength(head []byte) int { return int(binary.BigEndian.Uint16(head[recordHead-2:])) }

// A recordReader reads a connection from Handshake, and lets TLS take in one record for each Read.
type recordReader struct {
	secure  *tls.Conn
	visitor bool // is at the other end
}

func (r recordReader) Read(b []byte) (int, error) {
	c := r.secure.NetConn().(*limitedConn)
	if c.left, c.strict = maxRecordBytes, r.visitor; r.visitor {
		c.left = 2 * visitorRecordBytes
	}
	n, err := r.secure.Read(b)
	c.failure = err
	return n, err
}

// A visitorWriter writes to TLS in records that a host will take.
type visitorWriter struct{ secure io.Writer }

func (w visitorWriter) Write(b []byte) (n int, err error) {
	for record := range slices.Chunk(b, visitorRecordBytes) {
		written, err := w.secure.Write(record)
		if n += written; err != nil {
			return n, err
		}
	}
	return n, nil
}
