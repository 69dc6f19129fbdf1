package relay

// One direction of a connection is a pipeline of two goroutines:
//
//	socket → sender's uplink → the wire (delay, partitions) → receiver's downlink → socket
//
// A stream waits for a link with one packet at a time, so the streams of a busy
// link take turns. The wire holds what the delay needs and a few packets more;
// beyond that the sender's writes block, as they would on a real link.

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	packetTime = 20 * time.Millisecond // a packet is what its link carries in this time ...
	minPacket  = 4 << 10               // ... within these bounds
	maxPacket  = 256 << 10

	burstPackets = 4 // lets a link make up for a late wake-up
	queuePackets = 3

	unlimited = 10e9 / 8 // bytes a second, to size the buffers of links with no limit

	// closeGrace is how long one direction of a connection may outlast the other.
	closeGrace = 2 * time.Second
)

// A link is one direction of a host's connection to the network.
type link struct {
	rate       float64 // bytes a second
	packetSize int
	limiter    *rate.Limiter // nil if there is no limit
	carried    atomic.Int64
}

func newLink(bytesPerSecond float64) *link {
	if bytesPerSecond == 0 {
		return &link{rate: unlimited, packetSize: maxPacket}
	}
	size := max(int(bytesPerSecond*packetTime.Seconds()), minPacket)
	return &link{
		rate:       bytesPerSecond,
		packetSize: min(size, maxPacket),
		limiter:    rate.NewLimiter(rate.Limit(bytesPerSecond), burstPackets*size),
	}
}

// carry waits until the link has passed n bytes, at most a packet.
func (l *link) carry(n int) {
	if l.limiter != nil {
		now := time.Now()
		time.Sleep(l.limiter.ReserveN(now, n).DelayFrom(now))
	}
	l.carried.Add(int64(n))
}

type packet struct {
	data    []byte // nil ends the stream
	arrives time.Time
}

type stream struct {
	network    *Network
	src, dst   conn
	from, to   *Host
	delay      time.Duration
	packetSize int
	wire       chan packet
	room       *semaphore.Weighted // bytes that the wire can still take
}

func (n *Network) newStream(src, dst conn, from, to *Host, delay time.Duration) *stream {
	size := min(from.up.packetSize, to.down.packetSize)
	window := int(min(from.up.rate, to.down.rate)*delay.Seconds()) + queuePackets*size
	if socket, ok := src.(*net.TCPConn); ok {
		socket.SetReadBuffer(max(2*size, socketBuffer))
	}
	if socket, ok := dst.(*net.TCPConn); ok {
		socket.SetWriteBuffer(max(2*size, socketBuffer))
	}
	return &stream{
		network: n, src: src, dst: dst, from: from, to: to, delay: delay, packetSize: size,
		wire: make(chan packet, window/size+32), // small messages are packets too
		room: semaphore.NewWeighted(int64(window)),
	}
}

// run returns when the sender's last byte has arrived, or the receiver is gone.
func (s *stream) run(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go s.send(ctx)
	s.deliver(ctx)
	// The other direction must end soon too, even if a paused host never closes
	// it: each dial to such a host would otherwise hold two open files.
	end := time.Now().Add(s.delay + closeGrace)
	s.dst.SetReadDeadline(end)
	s.src.SetWriteDeadline(end)
}

func (s *stream) send(ctx context.Context) {
	buffer := make([]byte, s.packetSize)
	for ended := false; !ended; {
		var p packet
		n, _ := s.src.Read(buffer)
		ended = n == 0
		if !ended {
			if s.room.Acquire(ctx, int64(n)) != nil {
				return
			}
			s.from.up.carry(n)
			p.data = bytes.Clone(buffer[:n])
		}
		p.arrives = time.Now().Add(s.delay)
		select {
		case s.wire <- p:
		case <-ctx.Done():
			return
		}
	}
}

func (s *stream) deliver(ctx context.Context) {
	for {
		var p packet
		select {
		case p = <-s.wire:
		case <-ctx.Done():
			return
		}
		time.Sleep(time.Until(p.arrives))
		if s.network.cuts.await(ctx, s.from, s.to) != nil {
			return
		}
		if p.data == nil {
			s.dst.CloseWrite()
			return
		}
		s.to.down.carry(len(p.data))
		if s.from.Region != s.to.Region {
			s.network.crossed.Add(int64(len(p.data)))
			s.to.imported.Add(int64(len(p.data)))
		} else if s.from.Zone != s.to.Zone {
			s.network.betweenZones.Add(int64(len(p.data)))
		}
		if _, err := s.dst.Write(p.data); err != nil {
			return
		}
		s.room.Release(int64(len(p.data)))
	}
}

const (
	segmentSize  = 8960
	socketBuffer = 32 << 10
)

// smallSegments makes a loopback socket look like jumbo Ethernet. The kernel sizes
// the far end's send buffer in segments, and with loopback's 64 KiB ones a
// host could write megabytes before it felt its link.
func smallSegments(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// Where the system refuses these, the buffers are only larger.
		syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentSize)
		syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, socketBuffer)
	})
}
