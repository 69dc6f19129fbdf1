package mesh

import (
	"encoding/binary"
	"io"

	"mete/internal/wire"
)

// A writer sends what is queued on a link, one batch at a time. Pieces are read from
// disk in slices, straight into the batch, so a link never holds more than that.
// A long slice that is in memory is encrypted from there instead.
type writer struct {
	link   *Link
	socket *socket   // the link's, or a lane's
	secure io.Writer // TLS over that
	onLane bool      // where pieces go whole, each after its fence

	piece  queuedPiece // the latest to be begun; unless it goes in parts, messages wait until it has ended
	head   []byte      // of its frame, until that is sent
	offset int         // of its next slice
	lost   bool        // the disk failed on one of its slices

	delta *io.SectionReader // is sent in place of the piece, if not nil

	turn turn

	sent      int64 // bytes, in all parts
	encrypted bool  // the batch has been, and so takes no more
}

func (w *writer) run() {
	l := w.link
	w.turn = turn{link: l, wake: l.wake}
	if w.socket, w.secure = l.socket, l.secure; l.Visit && l.Dialed {
		w.secure = visitorWriter{l.secure}
	}
	for range l.wake {
		for more := true; more; {
			// A visitor that does not read should hold no batch either.
			// Nor should a full connection take pieces from the lanes.
			if (l.hosting() || l.Lanes() > 0) && l.socket.raw.awaitRoom() != nil {
				return
			}
			size := int(l.socket.burst.Load())
			plain := getBatch(size)
			var closed bool
			*plain, closed = w.fill(*plain, size)
			more = len(*plain) > 0 || w.encrypted
			if err := l.socket.send(w.secure, plain, size); err != nil || closed {
				return
			}
		}
	}
}

// fill appends about size bytes to out, or all that may be sent.
// It reports whether they are the last bytes of a closed link.
func (w *writer) fill(out []byte, size int) (_ []byte, closed bool) {
	for w.encrypted = false; len(out) < size && !w.encrypted; {
		var ready bool
		if w.offset == w.piece.size {
			var piece queuedPiece
			if out, piece, ready, closed = w.link.next(out, size); !ready {
				return out, closed
			}
			w.begin(piece)
		} else if w.inParts() || w.offset == 0 {
			if out, ready, closed = w.link.between(out, size); !ready || closed {
				return out, closed
			}
		}
		n := min(w.piece.size-w.offset, max(size-len(out), 1))
		if allowed := w.link.allowed.Load(); w.inParts() && allowed > 0 {
			if n = int(min(int64(n), allowed-w.sent)); n <= 0 {
				break
			}
		}
		if n = w.paced(n); n == 0 {
			break
		}
		out = w.appendSlice(out, n, size)
	}
	return out, false
}

func (w *writer) inParts() bool { return w.piece.size > wire.LongPiece && !w.link.Visit && !w.onLane }

func (w *writer) begin(p queuedPiece) {
	w.piece, w.offset, w.lost = p, 0, false
	w.link.notePiece(p.size)
	if w.head = w.head[:0]; w.onLane {
		w.head = binary.AppendUvarint(w.head, p.fence)
	}
	if encode := w.link.mesh.cfg.Encode; encode != nil {
		w.delta = encode(w.link, p.index, p.check)
	}
	if w.delta == nil {
		w.head = wire.AppendPieceHead(w.head, p.index, p.check, p.size)
		return
	}
	w.piece.size = int(w.delta.Size())
	w.head = wire.AppendRecipeHead(w.head, p.index, p.check, w.piece.size)
}

func (w *writer) read(slice []byte) bool {
	if w.delta == nil {
		return w.link.mesh.cfg.Handler.ReadPiece(w.piece.index, w.offset, slice)
	}
	_, err := io.ReadFull(w.delta, slice)
	return err == nil
}

// leastView is the shortest slice that is worth records of its own.
const leastView = batchSize / 2

// encryptFromMemory has the socket gather a batch and then the piece's next n bytes, if those need no copy, and reports whether it did.
func (w *writer) encryptFromMemory(batch []byte, n, size int) bool {
	view := w.link.mesh.cfg.View
	if view == nil || n < leastView || w.delta != nil || w.lost {
		return false
	}
	var err error
	w.socket.gather(size) // first, or the other end could make TLS wait, and so hold the memory
	w.encrypted = view(w.piece.index, w.offset, n, func(slice []byte) {
		if _, err = w.secure.Write(batch); err == nil {
			_, err = w.secure.Write(slice)
		}
	})
	if !w.encrypted {
		err = w.socket.flush(size) // or what TLS answers by itself could pile up while the disk is read
	}
	if err != nil {
		w.socket.hangUp() // so the send fails
	}
	return w.encrypted
}

// appendSlice adds the piece's next n bytes to a batch of some size, and whatever must go before them. It returns what is still to be encrypted.
func (w *writer) appendSlice(out []byte, n, size int) []byte {
	start, carried := len(out), len(w.head)+n
	if w.inParts() {
		out = wire.AppendFrame(out, &wire.Part{Size: carried})
	}
	out = append(out, w.head...)
	slice := out[len(out):][:n]
	if w.encryptFromMemory(out, n, size) {
		out = out[:0]
	} else {
		out, w.lost = out[:len(out)+n], w.lost || !w.read(slice)
	}
	switch {
	case w.lost && w.offset == 0 && w.delta == nil:
		w.offset = w.piece.size
		w.link.Send(&wire.Lost{Piece: w.piece.index})
		w.link.wakeWriter()
		return out[:start]
	case w.lost:
		// The frame's length has been sent. The piece will fail its check, as a rotten one
		// does, or one that was replaced half-way, and the link carries on.
		clear(slice)
	}
	if w.inParts() {
		w.sent += int64(carried)
	}
	w.head, w.offset = w.head[:0], w.offset+n
	return out
}
