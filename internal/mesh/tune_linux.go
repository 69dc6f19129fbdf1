package mesh

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// tune is best effort: a link works without it.
func tune(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	raw.Control(func(fd uintptr) {
		// Pieces wait in our queue, not the kernel's, so that requests can overtake them.
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, batchSize)
		if cc := os.Getenv("X_CC"); cc != "" {
			unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, cc)
		}
	})
}
