package mesh

import (
	"encoding/binary"
	"fmt"
	"io"

	"mete/internal/wire"
)

// A long piece sent as one frame would hold up every request and heartbeat behind it, for
// seconds on a busy link. So in the swarm the frames of long pieces form a stream of their own,
// which is cut into parts, and other frames pass between those. The receiver grants how far
// that stream may run, and so decides how its links share the way in.

// A window is the receiver's account of a stream of parts.
type window struct {
	size              int64 // how far grants run ahead of received; 0 makes none
	received, granted int64
}

// SetWindow bounds, from the next Flush, the bytes of long pieces that may be on their way here.
func (l *Link) SetWindow(bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.window.size = int64(bytes)
	l.grant()
}

// grant queues a grant if a quarter of the window is free, or up to half of a wide one, and reports whether it did.
func (l *Link) grant() bool {
	w := &l.window
	if l.closing || w.size == 0 || w.received+w.size-w.granted <= max(w.size/4, min(w.size/2-batchSize/2, maxBurst)) {
		return false
	}
	w.granted = w.received + w.size
	l.enqueue(&wire.Grant{Total: w.granted})
	return true
}

// consume moves the window on.
func (l *Link) consume(bytes int) {
	l.mu.Lock()
	l.window.received += int64(bytes)
	granted := l.grant()
	l.mu.Unlock()
	if granted {
		l.Flush()
	}
}

// A partReader reads a link's stream of parts. While it waits for the next,
// it takes the frames that come between.
type partReader struct {
	link   *Link
	frames frameReader // of the connection itself

	left        int // bytes of the current part
	begun, size int // bytes read of the frame that the parts now carry, and in it; its reader sets both
}

func (p *partReader) Read(b []byte) (int, error) {
	l := p.link
	if p.left == 0 && p.size > 0 {
		l.mesh.cfg.Handler.Trickle(l, float64(p.begun)/float64(p.size))
	}
	for p.left == 0 {
		size, err := p.frames.size()
		if err != nil {
			return 0, err
		}
		if l.hosting() && !l.awaitAllSent() {
			return 0, io.ErrClosedPipe
		}
		if err := p.frames.body(l.socket.ctx, size, p.take); err != nil {
			return 0, err
		}
	}
	l.socket.paced.expect(p.left)
	n, err := p.frames.from.Read(b[:min(len(b), p.left)])
	l.socket.paced.expect(0)
	p.left, p.begun = p.left-n, p.begun+n
	l.consume(n)
	return n, err
}

// take handles a frame that did not come in parts.
func (p *partReader) take(body []byte) error {
	m, err := wire.Decode(body)
	if err != nil {
		return err
	}
	l := p.link
	if !carriesPiece(m) {
		var length [binary.MaxVarintLen64]byte
		defer l.delivered.add(binary.PutUvarint(length[:], uint64(len(body))) + len(body))
	}
	if part, ok := m.(*wire.Part); ok && !l.Visit {
		p.left = part.Size
	} else if grant, ok := m.(*wire.Grant); ok && !l.Visit {
		l.allowed.Store(grant.Total)
		l.Flush()
	} else {
		return l.deliver(m)
	}
	return nil
}

// takeLong handles a frame that came in parts, or on a lane.
func (l *Link) takeLong(body []byte) error {
	m, err := wire.Decode(body)
	if err != nil {
		return err
	} else if !carriesPiece(m) {
		return fmt.Errorf("%w: %T in place of a piece", wire.ErrMalformed, m)
	}
	return l.deliver(m)
}

func (l *Link) deliver(m wire.Message) error {
	switch m := m.(type) {
	case *wire.Piece:
		l.notePiece(len(m.Data))
	case *wire.Part, *wire.Grant:
		return fmt.Errorf("%w: %T in a part or on a visit", wire.ErrMalformed, m)
	}
	l.mesh.cfg.Handler.Message(l, m)
	return nil
}
