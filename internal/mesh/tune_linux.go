package mesh

import (
	"cmp"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// control runs f on a connection's descriptor, and reports whether it succeeded.
func control(conn net.Conn, f func(fd int) error) bool {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return false
	}
	raw, err := tcp.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) { err = f(int(fd)) }) == nil && err == nil
}

// tune is best effort: a link works without it.
func tune(conn net.Conn) {
	control(conn, func(fd int) error {
		unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, cmp.Or(os.Getenv("X_CC"), "cubic"))
		// Pieces wait in our queue, not the kernel's, so that requests can overtake them.
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, batchSize)
	})
}

// muffle keeps arriving packets from waking this process, or lets them again.
func muffle(conn net.Conn, on bool) bool {
	least := 1
	if on {
		least = 48 << 10
	}
	return control(conn, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, least) })
}

// readReady reads what has arrived, without waiting. An error is left for the next Read to find.
func readReady(conn net.Conn, b []byte) (n int) {
	control(conn, func(fd int) (err error) {
		n, err = unix.Read(fd, b)
		return err
	})
	return max(n, 0)
}
