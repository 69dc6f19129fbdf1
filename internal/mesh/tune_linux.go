package mesh

import (
	"cmp"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A rawSocket is the descriptor under a connection, if it has one of its own.
type rawSocket struct{ conn syscall.RawConn }

// tune is best effort: a link works without it.
func tune(conn net.Conn) (r rawSocket) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		r.conn, _ = tcp.SyscallConn()
	}
	r.limitUnsent(batchSize)
	return r
}

// limitUnsent has pieces wait in our queue, not the kernel's, so that requests can overtake them.
func (r rawSocket) limitUnsent(bytes int) { r.set(unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) }

// limitBuffers stops the kernel from growing a socket's buffers to megabytes. It doubles the sizes.
func (r rawSocket) limitBuffers(send, receive int) {
	r.set(unix.SOL_SOCKET, unix.SO_SNDBUF, send)
	r.set(unix.SOL_SOCKET, unix.SO_RCVBUF, receive)
}

// awaitRoom returns once the kernel would take a write, or would fail it.
func (r rawSocket) awaitRoom() error {
	if r.conn == nil {
		return nil
	}
	return r.conn.Write(func(fd uintptr) bool {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
		return ready > 0 || err != nil
	})
}

// unsent is the bytes that wait in the kernel for TCP to send them, or 0 if that is not known.
func (r rawSocket) unsent() (bytes int) {
	r.control(func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQNSD) })
	return bytes
}

// roundTrip returns TCP's shortest round trip, and how much longer it is now. Both are 0 if they are not known.
func (r rawSocket) roundTrip() (shortest, queueing time.Duration) {
	r.control(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Min_rtt > 0 && info.Rtt >= info.Min_rtt {
			shortest, queueing = time.Duration(info.Min_rtt)*time.Microsecond, time.Duration(info.Rtt-info.Min_rtt)*time.Microsecond
		}
	})
	return shortest, queueing
}

// control runs f, unless there is no descriptor or it has been closed.
func (r rawSocket) control(f func(fd int)) {
	if r.conn != nil {
		_ = r.conn.Control(func(fd uintptr) { f(int(fd)) })
	}
}

func (r rawSocket) set(level, option, value int) (ok bool) {
	r.control(func(fd int) { ok = unix.SetsockoptInt(fd, level, option, value) == nil })
	return ok
}

// suppressWakeups keeps arriving packets from waking this process, or lets them again.
func (r rawSocket) suppressWakeups(on bool) bool {
	least := 1
	if on {
		least = 48 << 10
	}
	return r.set(unix.SOL_SOCKET, unix.SO_RCVLOWAT, least)
}

// readExpecting is Read for a caller who knows that so many bytes are on their way. If it must wait, it is woken
// once for all of them. least is the socket's low-water mark, which it keeps up to date.
func (r rawSocket) readExpecting(b []byte, bytes int, least *int) (n int, err error) {
	waitErr := r.conn.Read(func(fd uintptr) bool {
		for n, err = unix.Read(int(fd), b); err == unix.EINTR; {
			n, err = unix.Read(int(fd), b)
		}
		if err == unix.EAGAIN && bytes != *least {
			*least = bytes
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, max(bytes, 1))
		}
		return err != unix.EAGAIN
	})
	if err = cmp.Or(waitErr, err); n == 0 && err == nil {
		err = io.EOF
	}
	return max(n, 0), err
}

func (r rawSocket) usable() bool { return r.conn != nil }

// readReady reads what has arrived, without waiting, and reports whether more may come.
func (r rawSocket) readReady(b []byte) (n int, open bool) {
	r.control(func(fd int) {
		got, err := unix.Read(fd, b)
		n, open = max(got, 0), got > 0 || err == unix.EAGAIN || err == unix.EINTR
	})
	return n, open
}
