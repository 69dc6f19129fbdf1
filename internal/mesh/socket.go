package mesh

import (
	"bufio"
	"context"
	"net"
	"sync"

	"golang.org/x/time/rate"
)

// A socket lies under TLS. It gathers records, which hold 16 KiB at most, into
// fewer system calls, and keeps to the operator's limits.
type socket struct {
	net.Conn
	mesh *Mesh
	in   *bufio.Reader // nil until the handshake is over, so that strangers cost little

	mu     sync.Mutex // TLS may also write while it reads
	corked bool
	out    []byte
}

func (m *Mesh) newSocket(conn net.Conn) *socket {
	tune(conn)
	return &socket{Conn: conn, mesh: m}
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

// A paced socket is read at the mesh's beat for as long as it is busy.
type paced struct {
	conn    net.Conn
	beat    *beat
	busy    bool
	drained bool
}

func (p *paced) Read(b []byte) (n int, err error) {
	if p.busy {
		if p.drained {
			p.beat.wait()
		}
		n = readReady(p.conn, b)
		if beating := p.beat.count(n); n == 0 || !beating {
			p.busy = false
			muffle(p.conn, false)
		}
	}
	if n == 0 {
		n, err = p.conn.Read(b)
		p.busy = p.beat.count(n) && n >= bulkRead && muffle(p.conn, true)
	}
	p.drained = n < len(b)
	return n, err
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
	_, err := s.Conn.Write(out)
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
