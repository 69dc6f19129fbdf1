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
	born time.Time
	in   *bufio.Reader // nil until the handshake is over, so that strangers cost little

	received, sent atomic.Int64 // since the beat last looked

	mu     sync.Mutex // TLS may also write while it reads
	corked bool
	out    []byte
}

func (m *Mesh) newSocket(conn net.Conn) *socket {
	return &socket{Conn: conn, raw: tune(conn), mesh: m}
}

func (s *socket) Read(b []byte) (int, error) {
	if s.in == nil {
		return s.Conn.Read(b)
	}
	n, err := s.in.Read(b)
	if err == nil {
		err = wait(s.mesh.ctx, s.mesh.download, n)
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
		if n, open = p.raw.readReady(b); !open {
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
	if !s.corked {
		return s.Conn.Write(b)
	}
	s.out = append(s.out, b...)
	if len(s.out) < batchSize {
		return len(b), nil
	}
	return len(b), s.flush()
}

// gather sends all that write produces in as few calls as it can.
func (s *socket) gather(write func() error) error {
	s.mu.Lock()
	s.corked = true
	s.mu.Unlock()
	err := write()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = false
	if err != nil {
		return err
	}
	return s.flush()
}

func (s *socket) flush() error {
	out := s.out
	s.out = s.out[:0]
	if err := wait(s.mesh.ctx, s.mesh.upload, len(out)); err != nil || len(out) == 0 {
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
