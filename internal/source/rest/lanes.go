package rest

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"mete/internal/source/backend"
)

// A request that confirms reads is the same each time, and so is its answer. A stale copy of that answer would pass for a new one.
// A new connection for each would rule that out, but a NAT has few ports to give.
//
// So such a request goes on a lane: a connection that carries one request at a time. It is followed there by a twin, whose condition
// cannot hold. If the first answer was a copy, the real one is still on its way, and comes where the twin's answer should.
// See journal/real-clouds.md.

// maxLaneAnswer bounds the body that is held back until the twin is answered.
const maxLaneAnswer = 1 << 20

// A condition is a header that makes a twin, with the status that a sound server then gives.
type condition struct {
	header, value string
	status        int
}

var (
	otherVersion = condition{"If-Match", `"mete-never"`, http.StatusPreconditionFailed}
	noVersion    = condition{"If-None-Match", "*", http.StatusNotModified} // for nginx, which hangs up after a 412
)

type confirmationKey struct{}

// ForConfirmation says that the requests under ctx confirm a read, and so are likely to be made again and again.
func ForConfirmation(ctx context.Context) context.Context {
	return context.WithValue(ctx, confirmationKey{}, true)
}

// A subjectSet holds the subjects of some recent requests. It may forget any.
type subjectSet [1024]atomic.Uint32

func (s *subjectSet) has(subject uint32) bool { return s[subject%uint32(len(s))].Load() == subject }

// add reports whether the subject was there already.
func (s *subjectSet) add(subject uint32) bool {
	return s[subject%uint32(len(s))].Swap(subject) == subject
}

// sendOnLane sends a request that has been made before. If a lane cannot show that the answer is new, it asks again on a new connection.
func (g *repeatGuard) sendOnLane(r *http.Request, subject uint32, c condition) (*http.Response, error) {
	from := g.kept.take()
	lane := g.kept.takeLane()
	answer, err := exchangeOn(lane, r)
	twin := answer
	if err == nil && answer.reused && answer.is(http.StatusOK) {
		unmet := r.Clone(r.Context())
		unmet.Header.Set(c.header, c.value)
		twin, err = exchangeOn(lane, unmet)
	}
	if err == nil && answer.is(http.StatusOK) && (!answer.reused || twin.conn == answer.conn && twin.is(c.status)) {
		g.kept.putLane(lane, from)
		return answer.Response, nil
	}
	lane.CloseIdleConnections()
	switch {
	case err != nil:
		if answer.reused {
			g.kept.failed(r.Context(), from)
		}
		return nil, err
	case twin.whole && mayPass(twin.Response): // which confirms nothing, however old it is
		twin.Request = r
		return twin.Response, nil
	case twin.conn == answer.conn: // the server ignores conditions, or redirects, or is out of step
		g.unfitForLanes.add(subject)
	}
	if answer.whole && !answer.reused {
		return answer.Response, nil
	}
	return g.single.RoundTrip(r)
}

// mayPass reports whether an answer is a refusal that is worth another attempt.
func mayPass(resp *http.Response) bool {
	return resp.StatusCode >= http.StatusBadRequest && !backend.Fatal(backend.Refused(resp))
}

// A laneAnswer has been read into memory, as far as maxLaneAnswer allows.
type laneAnswer struct {
	*http.Response
	whole  bool
	conn   net.Conn
	reused bool // conn had brought other answers
}

func (a laneAnswer) is(status int) bool { return a.whole && a.StatusCode == status }

func exchangeOn(lane *http.Transport, r *http.Request) (a laneAnswer, err error) {
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { a.conn, a.reused = info.Conn, info.Reused }}
	if a.Response, err = lane.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), trace))); err != nil {
		return a, err
	}
	defer a.Body.Close()
	body, err := io.ReadAll(io.LimitReader(backend.Heard(r.Context(), a.Body), maxLaneAnswer+1))
	a.Body, a.whole = io.NopCloser(bytes.NewReader(body)), len(body) <= maxLaneAnswer
	return a, err
}
