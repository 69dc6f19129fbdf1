package relay

// The server's half of SOCKS5 (RFC 1928), as far as a CONNECT with a user name
// (RFC 1929). The libraries for it copy the bytes themselves, which is the part
// that the relay must do.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strconv"
)

const (
	socksVersion     = 5
	socksByPassword  = 2
	socksAuthVersion = 1
	socksConnect     = 1

	socksIPv4 = 1
	socksName = 3

	socksConnected  = 0
	socksNotAllowed = 2
	socksRefused    = 5
)

var errNotSocks = errors.New("not a SOCKS5 CONNECT with a user name")

// readDial learns who is dialling, and whom. Passwords are not checked: the
// relay leads only to its own hosts.
func readDial(conn io.ReadWriter) (user, addr string, err error) {
	take := func(n int) []byte { // zeros after an error
		b := make([]byte, n)
		if err == nil {
			_, err = io.ReadFull(conn, b)
		}
		return b
	}
	counted := func() []byte { return take(int(take(1)[0])) }

	if take(1)[0] != socksVersion || bytes.IndexByte(counted(), socksByPassword) < 0 {
		return "", "", errNotSocks
	}
	conn.Write([]byte{socksVersion, socksByPassword})
	take(1)
	user = string(counted())
	counted()
	conn.Write([]byte{socksAuthVersion, 0})

	var host string
	switch head := take(4); {
	case head[1] == socksConnect && head[3] == socksIPv4:
		host = net.IP(take(net.IPv4len)).String()
	case head[1] == socksConnect && head[3] == socksName:
		host = string(counted())
	default:
		return "", "", errNotSocks
	}
	port := binary.BigEndian.Uint16(take(2))
	return user, net.JoinHostPort(host, strconv.Itoa(int(port))), err
}

// answerDial ignores errors: the next read finds a caller that has gone.
func answerDial(conn io.Writer, status byte) {
	conn.Write([]byte{socksVersion, status, 0, socksIPv4, 0, 0, 0, 0, 0, 0})
}
