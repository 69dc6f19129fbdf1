package mesh

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A socket lies under TLS. It gathers records, which hold 16 KiB at most, into
// fewer system calls, and keeps to the operator's limits.
type socket struct {
	net.Conn
	raw  rawSocket
	mesh *Mesh
	ctx  context.Context // the link's, once there is one
	born time.Time
	in   *bufio.Reader // nil until the handshake is over, so that strangers cost little

	received, sent atomic.Int64 // since the beat last looked
	burst          atomic.Int64 // see burstFor

	mu  sync.Mutex // TLS may also write while it reads
	out *[]byte    // what has been gathered; nil outside gather
}

// Buffers for sending are shared among links, so they stay in the processor's cache.
var plaintexts, ciphertexts = sync.Pool{New: newBuffer}, sync.Pool{New: newBuffer}

func newBuffer() any { return new([]byte) }

// burstFor returns how much to hand the kernel at once, on a link that has just
// sent so much. Long writes are cheaper, but requests queue behind them.
func burstFor(sent int64, elapsed time.Duration) int {
	const delay = 25 * time.Millisecond
	batches := float64(sent) / elapsed.Seconds() * delay.Seconds() / batchSize
	return int(min(max(batches, 1), 4)) * batchSize
}

func (s *socket) setBurst(bytes int) {
	if s.burst.Swap(int64(bytes)) != int64(bytes) {
		s.raw.limitUnsent(bytes)
	}
}

func (m *Mesh) newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn, raw: tune(conn), mesh: m, ctx: m.ctx}
	s.burst.Store(batchSize)
	return s
}

func (s *socket) Read(b []byte) (int, error) {
	if s.in == nil {
		return s.Conn.Read(b)
	}
	n, err := s.in.Read(b)
	if err == nil {
		err = wait(s.ctx, s.mesh.download, n)
	}
	return n, err
}

func (s *socket) onBeat() bool {
	return s.mesh.beat.on.Load() && time.Since(s.born) > s.mesh.beat.grace
}

// paced reads a socket at the mesh's beat, while there is one.
type paced struct {
	*socket
	round   *round // the one that this reader is in, if any
	muffled bool
	drained bool
}

func (p *paced) Read(b []byte) (n int, err error) {
	for n == 0 && p.follow() {
		if p.drained {
			p.round.leave()
			p.round = p.mesh.beat.await()
		}
		var open bool
		n, open = p.raw.readReady(b)
		if !open {
			break // Read will say why
		}
		p.drained = true
	}
	if n == 0 {
		p.round.leave()
		p.round = nil
		n, err = p.Conn.Read(b)
	}
	p.drained = n < len(b)
	p.received.Add(int64(n))
	return n, err
}

// follow reports whether to read at the beat, and has packets wake this process only if not.
func (p *paced) follow() bool {
	if on := p.onBeat(); on != p.muffled {
		p.muffled = p.raw.muffle(on) && on
	}
	return p.muffled
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		return s.Conn.Write(b)
	}
	*s.out = append(*s.out, b...)
	if len(*s.out) < int(s.burst.Load()) {
		return len(b), nil
	}
	return len(b), s.flush()
}

// gather sends all that write produces in as few calls as it can.
func (s *socket) gather(write func() error) error {
	out := ciphertexts.Get().(*[]byte)
	defer ciphertexts.Put(out)
	*out = (*out)[:0]
	s.mu.Lock()
	s.out = out
	s.mu.Unlock()
	err := write()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		err = s.flush()
	}
	s.out = nil
	return err
}

func (s *socket) flush() error {
	out := *s.out
	*s.out = out[:0]
	if err := wait(s.ctx, s.mesh.upload, len(out)); err != nil || len(out) == 0 {
		return err
	}
	n, err := s.Conn.Write(out)
	s.sent.Add(int64(n))
	return err
}

func wait(ctx context.Context, limit *rate.Limiter, n int) error {
	for limit != nil && n > 0 {
		step := min(n, limit.Burst())
		if err := limit.WaitN(ctx, step); err != nil {
			return err
		}
		n -= step
	}
	return nil
}
