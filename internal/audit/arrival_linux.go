package audit

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// sinceArrival asks the kernel how long ago a connection last received data.
func sinceArrival(c net.Conn) (since time.Duration) {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return 0
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				since = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return since
}
