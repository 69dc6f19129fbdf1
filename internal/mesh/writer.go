package mesh

import (
	"io"

	"mete/internal/wire"
)

// A writer sends what is queued on a link, one batch at a time. Pieces are read from
// disk in slices, straight into the batch, so a link never holds more than that.
type writer struct {
	link *Link

	piece  queuedPiece // the latest to be begun; messages wait until it has ended
	offset int         // of its next slice
	lost   bool        // the disk failed on one of its slices

	recipe *io.SectionReader // goes in its place, if not nil
}

func (w *writer) run() {
	l := w.link
	var secure io.Writer = l.secure
	if l.Visit && l.Dialed {
		secure = visitorWriter{secure}
	}
	for range l.wake {
		for more := true; more; {
			// A visitor that does not read should hold no batch either.
			if l.hosting() && l.socket.raw.awaitRoom() != nil {
				return
			}
			size := int(l.socket.burst.Load())
			plain := getBatch(size)
			var closed bool
			*plain, closed = w.fill(*plain, size)
			more = len(*plain) > 0
			if err := l.socket.send(secure, plain, size); err != nil || closed {
				return
			}
		}
	}
}

// fill appends about size bytes to out, or all that is queued.
// It reports whether they are the last words of a closed link.
func (w *writer) fill(out []byte, size int) (_ []byte, closed bool) {
	for len(out) < size {
		start := len(out)
		if w.offset == w.piece.size {
			var piece queuedPiece
			var found bool
			if out, piece, found, closed = w.link.next(out, size); !found {
				return out, closed
			}
			*w, start = writer{link: w.link, piece: piece}, len(out)
			out = w.begin(out)
		}
		n := min(w.piece.size-w.offset, max(size-len(out), 1))
		out = out[:len(out)+n]
		slice := out[len(out)-n:]
		w.lost = w.lost || !w.read(slice)
		switch {
		case w.lost && w.offset == 0 && w.recipe == nil:
			out, n = wire.AppendFrame(out[:start], &wire.Lost{Piece: w.piece.index}), w.piece.size
		case w.lost:
			// The frame's length has been sent. The piece will fail its check, as a rotten one
			// does, or one that was replaced half-way, and the link carries on.
			clear(slice)
		}
		w.offset += n
	}
	return out, false
}

// begin appends the head of the piece's frame.
func (w *writer) begin(out []byte) []byte {
	p := &w.piece
	if encode := w.link.mesh.cfg.Encode; encode != nil {
		w.recipe = encode(w.link, p.index, p.check)
	}
	if w.recipe == nil {
		return wire.AppendPieceHead(out, p.index, p.check, p.size)
	}
	p.size = int(w.recipe.Size())
	return wire.AppendRecipeHead(out, p.index, p.check, p.size)
}

func (w *writer) read(slice []byte) bool {
	if w.recipe == nil {
		return w.link.mesh.cfg.Handler.ReadPiece(w.piece.index, w.offset, slice)
	}
	_, err := io.ReadFull(w.recipe, slice)
	return err == nil
}
