package mesh

import (
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mete/internal/wire"
)

// A countedDisk counts the bytes that are read from it.
type countedDisk struct {
	*end
	read atomic.Int64
}

func (d *countedDisk) ReadPiece(_, _ int, buf []byte) bool {
	d.read.Add(int64(len(buf)))
	return true
}

func TestAStuckVisitorHoldsNoBatchAndLittleOfTheKernel(t *testing.T) {
	disk := &countedDisk{}
	ends := newEndsWith(t, 2, func(e *end, cfg *Config) {
		if disk.end == nil {
			disk.end, cfg.Handler = e, disk
		}
	})
	deaf, err := tls.Dial("tcp", ends[0].addr().String(), Client(ends[1].cfg.Identity, 0, VisitProtocol))
	must(t, err)
	defer deaf.Close()
	in := next(t, ends[0].up)
	in.Serve(1, 1<<30, wire.Check{})
	in.Flush()

	var ready, sendBuffer int
	for start, quiet := time.Now(), 0; quiet < 10; time.Sleep(10 * time.Millisecond) {
		in.socket.raw.control(func(fd int) {
			ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
			sendBuffer, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
		})
		inHand := disk.read.Load() - in.socket.sent.Load()
		if quiet++; ready > 0 || inHand > 0 {
			quiet = 0
		}
		if time.Since(start) > 30*time.Second {
			t.Fatalf("the writer holds %d bytes", inHand)
		}
	}
	if sendBuffer > 512<<10 {
		t.Errorf("the kernel would keep %d bytes", sendBuffer)
	}
}
