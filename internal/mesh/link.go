package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/wire"
)

const (
	batchSize = 128 << 10 // bytes of pieces in one write, before messages get their turn
	// A neighbour that lets more than this pile up is not reading, and is cut off.
	maxQueuedBytes  = 4 << 20
	maxQueuedPieces = 4096
	maxQueuedInAll  = 16 << 20    // beyond this, the stalest long queue is cut off
	lastWords       = time.Second // for what was queued before Close
	maxLingering    = 64          // closed links at their last words; one more cuts off the oldest
)

// A Link is a connection to one peer. Its methods never block.
type Link struct {
	ID     uint64
	Peer   int
	Dialed bool // by this side
	Visit  bool // it was made by a Visit, of this side or the other

	mesh   *Mesh
	socket *socket
	secure *tls.Conn
	cancel context.CancelFunc // closes the socket, and ends its waits for the operator's limits
	wake   chan struct{}
	held   atomic.Bool // a Flush waits for the beat

	mu       sync.Mutex
	messages []byte    // framed; the queue is long if they are more than one batch
	taken    int       // bytes cut from the front of messages, which its array may still hold
	moved    time.Time // when the queue became long, or the writer last took from it since
	pieces   []queuedPiece
	closing  bool
}

type queuedPiece struct {
	index, size int
	check       wire.Check
}

// Send queues a message until the next Flush.
func (l *Link) Send(m wire.Message) {
	l.mu.Lock()
	if !l.closing {
		wasLong := l.long()
		l.setQueue(wire.AppendFrame(l.messages, m))
		if l.long() && !wasLong {
			l.moved = time.Now()
		}
		l.checkBounds()
	}
	l.mu.Unlock()
	for l.mesh.queued.Load() > maxQueuedInAll {
		stalest := l.mesh.stalest()
		if stalest == nil {
			break
		}
		stalest.cutOff()
	}
}

// hosting reports whether the other end is a visitor.
func (l *Link) hosting() bool { return l.Visit && !l.Dialed }

func (l *Link) long() bool { return len(l.messages) > batchSize }

func (l *Link) setQueue(messages []byte) {
	l.mesh.queued.Add(int64(len(messages) - len(l.messages)))
	l.messages = messages
}

// stalest returns the link whose long queue has stood still for longest, if any.
// Length would be a poor guide: many liars can each ask for less than one honest peer does.
func (m *Mesh) stalest() (stalest *Link) {
	var since time.Time
	for _, l := range m.beat.all() {
		l.mu.Lock()
		if l.long() && (stalest == nil || l.moved.Before(since)) {
			stalest, since = l, l.moved
		}
		l.mu.Unlock()
	}
	return stalest
}

// Serve queues a piece until the next Flush. It is read from disk when its turn comes.
func (l *Link) Serve(piece, size int, check wire.Check) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closing {
		l.pieces = append(l.pieces, queuedPiece{piece, size, check})
		l.checkBounds()
	}
}

func (l *Link) checkBounds() {
	if len(l.messages) > maxQueuedBytes || len(l.pieces) > maxQueuedPieces {
		l.cutOffLocked()
	}
}

// cutOff ends the link at once, and drops what is queued.
func (l *Link) cutOff() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cutOffLocked()
}

func (l *Link) cutOffLocked() {
	l.closing, l.pieces = true, nil
	l.setQueue(nil)
	l.cancel()
}

// Flush starts sending what is queued, at once or with the next beat.
func (l *Link) Flush() {
	l.held.Store(true) // first, in case the beat is just ending
	if !l.socket.onBeat() && l.held.Swap(false) {
		l.rouse()
	}
}

func (l *Link) rouse() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Close ends the link, after a brief try at the messages that are queued.
func (l *Link) Close() {
	l.mu.Lock()
	if l.long() {
		l.cutOffLocked() // too much for last words
	}
	lingers := !l.closing
	if lingers {
		l.closing, l.pieces = true, nil
		l.socket.SetDeadline(time.Now().Add(lastWords))
	}
	l.mu.Unlock()
	l.rouse()
	if lingers {
		l.mesh.linger(l)
	}
}

// linger bounds the closed links that still hold their buffers. A caller leaves one behind each time it calls again.
func (m *Mesh) linger(l *Link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lingering = append(m.lingering, l)
	if len(m.lingering) > maxLingering {
		m.lingering[0].cutOff()
		m.lingering = slices.Delete(m.lingering, 0, 1)
	}
}

func (m *Mesh) forget(l *Link) {
	m.beat.remove(l)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lingering = slices.DeleteFunc(m.lingering, func(other *Link) bool { return other == l })
}

// run returns when the link has ended.
func (m *Mesh) run(s *socket, secure *tls.Conn, l *Link) {
	l.ID, l.mesh, l.socket, l.secure, l.wake = m.lastID.Add(1), m, s, secure, make(chan struct{}, 1)
	in := &paced{socket: s}
	s.in, s.born = bufio.NewReaderSize(in, min(max(2*m.cfg.PieceSize, 32<<10), batchSize)), time.Now()
	s.ctx, l.cancel = context.WithCancel(m.ctx)
	context.AfterFunc(s.ctx, func() { s.Close() })
	m.beat.add(l)
	defer m.forget(l)

	var writer sync.WaitGroup
	writer.Go(func() {
		l.write()
		s.Close()
	})
	m.cfg.Handler.Up(l)
	l.read()
	in.round.leave()
	l.cutOff()
	l.rouse()
	writer.Wait()
	m.cfg.Handler.Down(l)
}

func (l *Link) write() {
	var pieces []queuedPiece
	for range l.wake {
		for idle := false; !idle; {
			var closing bool
			var err error
			out := plaintexts.Get().(*[]byte)
			*out, pieces, closing = l.next((*out)[:0], pieces[:0])
			*out = l.appendPieces(*out, pieces)
			idle = len(*out) == 0
			if !idle {
				err = l.socket.gather(func() error {
					_, err := l.secure.Write(*out)
					return err
				})
			}
			plaintexts.Put(out)
			if err != nil || closing {
				return
			}
		}
	}
}

// appendPieces reads each piece from disk straight into its frame.
func (l *Link) appendPieces(out []byte, pieces []queuedPiece) []byte {
	for _, p := range pieces {
		start := len(out)
		out = wire.AppendPieceHead(out, p.index, p.check, p.size)
		out = slices.Grow(out, p.size)[:len(out)+p.size]
		if !l.mesh.cfg.Handler.ReadPiece(p.index, 0, out[len(out)-p.size:]) {
			out = wire.AppendFrame(out[:start], &wire.Lost{Piece: p.index})
		}
	}
	return out
}

// next takes a batch of the queued messages and, if that is all of them, one of the queued pieces.
func (l *Link) next(out []byte, pieces []queuedPiece) ([]byte, []queuedPiece, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.long() {
		out = append(out, l.messages[:batchSize]...)
		l.setQueue(l.messages[batchSize:])
		l.taken, l.moved = l.taken+batchSize, time.Now()
		if l.taken >= len(l.messages) {
			l.messages, l.taken = slices.Clone(l.messages), 0 // or a short tail would keep a long array alive
		}
		return out, pieces, false
	}
	out = append(out, l.messages...)
	l.setQueue(l.messages[:0])
	if cap(l.messages) > batchSize {
		l.messages = nil
	}
	n := 0
	for size := 0; n < len(l.pieces) && size < batchSize; n++ {
		size += l.pieces[n].size
	}
	pieces = append(pieces, l.pieces[:n]...)
	l.pieces = slices.Delete(l.pieces, 0, n)
	return out, pieces, l.closing
}

func (l *Link) read() {
	handler := l.mesh.cfg.Handler
	frames := frameReader{from: l.secure, limit: max(wire.MaxControl, l.mesh.cfg.PieceSize+64), trickle: func() { handler.Trickle(l) }}
	if l.hosting() {
		frames.limit = l.mesh.cfg.MaxPoll
	}
	for {
		body, err := frames.next()
		if err != nil {
			return
		}
		m, err := wire.Decode(body)
		if err != nil {
			return
		}
		handler.Message(l, m)
	}
}

// A frameReader splits a stream into frames, in one buffer that it reuses.
type frameReader struct {
	from    io.Reader
	limit   int
	trickle func() // called about once a second while a frame is coming in
	buf     []byte
	one     [1]byte
}

func (r *frameReader) ReadByte() (byte, error) {
	_, err := io.ReadFull(r.from, r.one[:])
	return r.one[0], err
}

func (r *frameReader) next() ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if size > uint64(r.limit) {
		return nil, fmt.Errorf("%w: a frame of %d bytes", wire.ErrMalformed, size)
	}
	r.buf = slices.Grow(r.buf[:0], int(size))[:size]
	var since time.Time
	for got := 0; got < len(r.buf); {
		n, err := r.from.Read(r.buf[got:])
		got += n
		if got == len(r.buf) {
			break
		}
		if err != nil {
			return nil, err
		}
		if since.IsZero() {
			since = time.Now()
		} else if time.Since(since) > time.Second {
			since = time.Now()
			r.trickle()
		}
	}
	return r.buf, nil
}
