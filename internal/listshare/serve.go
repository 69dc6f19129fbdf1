package listshare

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"mete/internal/dataset"
	"mete/internal/mesh"
	"mete/internal/source"
)

// A call is no part of any job:
//
//	asker:  a question
//	lister: an answer at once, and one each second for as long as it is working
//	asker:  after a ready answer, 1 byte if it wants the body
//	lister: the body

const (
	protocol = "mete-listing"

	heartbeat = time.Second
	// callTimeout is for a call's handshake and first answer.
	callTimeout = 3 * time.Second
	// silence is how long either side waits for the next answer, or for the next slice of the body.
	silence = 10 * time.Second
	// longestVote is how long a lister keeps a body for a node that waits for other listers, and how long that node waits at most.
	longestVote = 10 * time.Minute
	sliceBytes  = 32 << 10
)

// A verdict says how a lister is getting on with a question.
type verdict byte

const (
	declined verdict = iota // it makes no such listing now, or for no more nodes
	working
	ready
	unsteady // the tree changed while it was listed
	unshared // the listing is not Portable
	failed   // for any other reason, which the asker must find for itself
)

// A question names a listing, and the servers that it must come from.
type question struct{ Key, Servers dataset.Hash }

// An answer is what a lister sends, in binary.BigEndian.
type answer struct {
	Verdict  verdict
	Requests uint64       // made so far, while it is working
	Digest   dataset.Hash // of the body, once it is ready
	Size     int64        // likewise
}

// serve is the mesh.Service for protocol.
func (l *lister) serve(ctx context.Context, from mesh.Remote, conn net.Conn) {
	var q question
	if err := binary.Read(conn, binary.BigEndian, &q); err != nil || from.Viewer {
		return
	}
	send := func(a answer) bool {
		conn.SetWriteDeadline(time.Now().Add(silence))
		return binary.Write(conn, binary.BigEndian, a) == nil
	}
	w, refusal := l.joinAsAsker(q)
	if w == nil {
		send(answer{Verdict: refusal})
		return
	}
	defer w.leave()
	from.Detach()
	for ticks := time.Tick(heartbeat); send(answer{Verdict: working, Requests: l.requests.Load()}); {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		case <-w.done():
			if a := w.batch.answer(); send(a) && a.Verdict == ready {
				l.sendBody(ctx, conn, w.batch.body)
			}
			return
		}
	}
}

// answer is the last one of a batch that has ended.
func (b *batch) answer() answer {
	switch {
	case b.body != nil:
		return answer{Verdict: ready, Digest: b.body.digest, Size: b.body.size}
	case errors.Is(b.err, source.ErrUnsteady) && !source.Fatal(b.err):
		return answer{Verdict: unsteady}
	case b.err == nil && !b.listing.Portable:
		return answer{Verdict: unshared}
	}
	return answer{Verdict: failed}
}

func (l *lister) sendBody(ctx context.Context, conn net.Conn, b *body) {
	conn.SetReadDeadline(time.Now().Add(longestVote))
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		return
	}
	for from, slice := b.reader(), make([]byte, sliceBytes); ; {
		n, _ := io.ReadFull(from, slice)
		if n == 0 || l.host.AwaitUpload(ctx, n) != nil {
			return
		}
		conn.SetWriteDeadline(time.Now().Add(silence))
		if _, err := conn.Write(slice[:n]); err != nil {
			return
		}
	}
}
