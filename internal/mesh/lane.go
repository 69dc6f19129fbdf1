package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"time"

	"mete/internal/fleet"
	"mete/internal/wire"
)

// One connection may carry far less than the path could: clouds cap each flow, loss slows one on a long
// path, and one core encrypts only so fast. So whoever dialled a link may add lanes to it; widen.go says when.
//
// A lane is a further connection that carries whole pieces in both directions, and nothing else. Whichever
// connection is free takes the link's next piece. Its caller sends the link's name, and the callee answers with a byte.
// Then each piece is a fence and a frame. The fence says how many bytes of messages had been queued before the piece,
// and the receiver waits for those, so that no piece overtakes a message. An empty frame ends a direction.
//
// A lane that fails ends its link, as it may have taken a piece with it.

const maxLanes = 7 // of one link

// A linkName is known only to the two ends of a link.
type linkName [16]byte

func nameOf(secure *tls.Conn) (name linkName) {
	state := secure.ConnectionState()
	secret, _ := state.ExportKeyingMaterial("EXPERIMENTAL mete link", nil, len(name)) // TLS 1.3 has no reason to fail
	copy(name[:], secret)
	return name
}

type lane struct {
	link    *Link
	socket  *socket
	secure  *tls.Conn
	sending context.Context // ends when it is to take no more pieces
	retire  context.CancelFunc
}

// laneQuota is how many lanes a mesh dials, and how many it accepts. Each may hold a frame in memory.
func laneQuota(budget, longest int) int { return min(budget/longest/3, 2*maxLanes) }

// dialLane adds a lane to a link that this side dialled. It returns nil if it could not.
func (l *Link) dialLane() *lane {
	m := l.mesh
	if !m.lanesOut.TryAcquire(1) {
		return nil
	}
	to := Member(l.Peer)
	if l.Address != "" {
		to = At(l.Address)
	}
	call := NewCall(m.cfg.Identity, to, LaneProtocol)
	call.expect(l.Remote) // whatever comes on a lane counts as the word of the link's other end
	s, secure, err := m.connect(l.socket.ctx, call, handshakeTimeout/4, handshakeTimeout/2)
	if err == nil {
		limit := time.AfterFunc(handshakeTimeout/2, s.cancel)
		if _, err = secure.Write(l.name[:]); err == nil {
			_, err = io.ReadFull(recordReader{secure: secure}, make([]byte, 1))
		}
		if limit.Stop() && err == nil {
			if n := l.attach(s, secure); n != nil {
				go func() {
					defer m.lanesOut.Release(1)
					n.run()
				}()
				return n
			}
		}
		s.hangUp()
	}
	m.lanesOut.Release(1)
	return nil
}

// acceptLane joins a call to the link that it names, if the same node dialled that. It returns when the lane has ended.
func (m *Mesh) acceptLane(c *caller, secure *tls.Conn, from fleet.Node) {
	var name linkName
	limit := time.AfterFunc(handshakeTimeout, c.cancel)
	if _, err := io.ReadFull(recordReader{secure: secure}, name[:]); !limit.Stop() || err != nil {
		return
	}
	links := m.beat.all()
	at := slices.IndexFunc(links, func(l *Link) bool { return l.name == name && !l.Dialed && l.Remote.Name == from.Name })
	if at < 0 || !m.lanesIn.TryAcquire(1) {
		return
	}
	defer m.lanesIn.Release(1)
	if from.Index == fleet.NoMember && m.cfg.Identity.Self != fleet.NoMember {
		if !m.followersLanes.TryAcquire(1) {
			return
		}
		defer m.followersLanes.Release(1)
	}
	if n := links[at].attach(c.socket, secure); n != nil {
		m.host.admission.leave(c)
		_, _ = secure.Write([]byte{1}) // the lane's reader meets any error too
		n.run()
	}
}

// attach returns a lane that must be run, or nil if the link is full or closing.
func (l *Link) attach(s *socket, secure *tls.Conn) *lane {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closing || len(l.lanes) == maxLanes {
		return nil
	}
	s.mesh, s.traffic = l.mesh, &l.traffic
	s.readAhead(l.mesh.readAhead())
	n := &lane{link: l, socket: s, secure: secure}
	n.sending, n.retire = context.WithCancel(s.ctx)
	l.lanes = append(l.lanes, n)
	l.working.Add(1)
	return n
}

// Lanes is how many connections the link has beside its first.
func (l *Link) Lanes() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.lanes)
}

// sockets returns the link's first connection, and those of its lanes.
func (l *Link) sockets() []*socket {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := []*socket{l.socket}
	for _, n := range l.lanes {
		all = append(all, n.socket)
	}
	return all
}

// run returns once both directions have ended.
func (n *lane) run() {
	l := n.link
	defer l.working.Done()
	defer context.AfterFunc(l.socket.ctx, n.socket.cancel)()
	l.lanesChanged()
	var both sync.WaitGroup
	for _, direction := range []func() error{n.write, n.read} {
		both.Go(func() {
			if direction() != nil {
				l.Close()
				n.socket.cancel()
			}
			n.retire()
		})
	}
	both.Wait()
	n.socket.hangUp()
	l.mu.Lock()
	l.lanes = slices.DeleteFunc(l.lanes, func(other *lane) bool { return other == n })
	l.mu.Unlock()
	l.lanesChanged()
}

func (l *Link) lanesChanged() {
	if tell := l.mesh.cfg.LanesChanged; tell != nil {
		l.telling.Lock() // so that the last call sees the last count
		defer l.telling.Unlock()
		tell(l)
	}
}

func (n *lane) write() error {
	w := writer{link: n.link, socket: n.socket, secure: n.secure, onLane: true}
	woken := make(chan struct{}, 1)
	w.turn = turn{link: n.link, wake: woken}
	for {
		if err := n.socket.raw.awaitRoom(); err != nil {
			return err
		}
		piece, ok := n.nextPiece()
		if !ok {
			_, err := n.secure.Write([]byte{0, 0})
			return err
		}
		w.begin(piece)
		for w.offset < w.piece.size {
			size := int(n.socket.burst.Load())
			slice := w.paced(min(size, w.piece.size-w.offset))
			if slice == 0 {
				select {
				case <-woken:
					continue
				case <-n.socket.ctx.Done():
					return n.socket.ctx.Err()
				}
			}
			batch := getBatch(size)
			*batch = w.appendSlice(*batch, slice, size)
			if err := n.socket.send(n.secure, batch, size); err != nil {
				return err
			}
		}
	}
}

// nextPiece waits for a piece in the link's queue. It reports false once the lane is retired.
func (n *lane) nextPiece() (queuedPiece, bool) {
	for l := n.link; n.sending.Err() == nil; {
		l.mu.Lock()
		piece, found := l.takePiece()
		l.mu.Unlock()
		if found {
			return piece, true
		}
		select {
		case <-l.piecesWait:
		case <-n.sending.Done():
		}
	}
	return queuedPiece{}, false
}

func (n *lane) read() error {
	l := n.link
	frames := frameReader{from: recordReader{secure: n.secure}, intake: l.mesh.pieces, workers: l,
		trickle: func() { l.mesh.cfg.Handler.Trickle(l, 0) }}
	for {
		fence, err := binary.ReadUvarint(&frames)
		if err != nil {
			return err
		}
		size, err := frames.size()
		if err != nil || size == 0 {
			return err
		}
		if err := l.delivered.await(n.socket.ctx, fence); err != nil {
			return err
		}
		if err := frames.piece(n.socket.ctx, size); err != nil {
			return err
		}
	}
}

// carriesPiece reports whether a frame is one of those that fences do not count.
func carriesPiece(m wire.Message) bool {
	switch m.(type) {
	case *wire.Piece, *wire.Recipe, *wire.Part:
		return true
	}
	return false
}

// A watermark is a count that others can wait for.
type watermark struct {
	mu    sync.Mutex
	level uint64
	risen chan struct{} // nil unless somebody waits
}

func (w *watermark) add(n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.level += uint64(n); w.risen != nil {
		close(w.risen)
		w.risen = nil
	}
}

func (w *watermark) await(ctx context.Context, level uint64) error {
	for {
		w.mu.Lock()
		reached := w.level >= level
		if !reached && w.risen == nil {
			w.risen = make(chan struct{})
		}
		risen := w.risen
		w.mu.Unlock()
		if reached {
			return nil
		}
		select {
		case <-risen:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
