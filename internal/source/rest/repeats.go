package rest

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// HTTP/1.1 ties an answer to its request only by their order on the connection. If a broken server sends an answer twice,
// the copy passes for the next request's answer, and every answer after that belongs to the request before.
//
// The first wrong answer is always such a copy. So an answer is not believed if the same connection has already brought one
// like it for another request. The connection is closed, and the request is made again on another.
//
// Identical files would be paid for twice that way. So a read that no seal or hash will judge avoids any connection
// that has carried the same range of another file with the same ETag. See journal/repeated-answers.md.

const (
	// comparedBytes is how much of their bodies two answers must share, to be alike.
	comparedBytes = readBufferBytes
	// maxAnswers bounds what is remembered of one connection, which is then closed. nginx closes it there too.
	maxAnswers = 1000
)

// ErrRepeated is for a range whose answer was not believed. The range may have been billed. It can be asked for again at once.
var ErrRepeated = errors.New("the vault's answer is the same as its answer to another request; asking again on another connection")

// A repeatGuard is a transport that never takes one request's answer for another's.
type repeatGuard struct {
	kept   *pool
	single *http.Transport // makes a connection for each request
	// writing carries writes, whose answers are all alike, and whose bodies cannot be sent twice. Their callers read back what they wrote.
	writing *pool
	quotas  quotas
	client  client
	// These have the subjects of requests with no range.
	asked         subjectSet
	recurring     subjectSet // each has cost a kept connection by being made again, as a poll is, and goes by single from then on
	unfitForLanes subjectSet
	lookalikes    lookalikeHeads
}

func guardRepeats(tuned *http.Transport) *repeatGuard {
	g, t := new(repeatGuard), tuned.Clone()
	g.client.dial, t.DialContext = t.DialContext, g.client.DialContext
	g.kept, g.single, g.writing = &pool{current: t.Clone()}, t.Clone(), &pool{current: t.Clone()}
	g.client.closeIdle = func() {
		g.kept.closeIdle()
		g.writing.closeIdle()
	}
	g.single.DisableKeepAlives = true
	g.lookalikes.busy = make(chan struct{}, lookalikeLanes)
	g.kept.current.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := t.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &keptConn{Conn: conn}, nil
	}
	return g
}

type readKey struct{}

type read struct {
	file   dataset.File
	sealed bool
}

// ForRead says which file the requests under ctx read, and whether a seal will judge their bytes.
func ForRead(ctx context.Context, f dataset.File, sealed bool) context.Context {
	return context.WithValue(ctx, readKey{}, read{f, sealed})
}

func (g *repeatGuard) RoundTrip(r *http.Request) (*http.Response, error) {
	if resp := g.quotas.refusal(r); resp != nil {
		return resp, nil
	}
	g.client.used.Store(int64(backend.Now()))
	resp, err := g.send(r)
	if err == nil {
		g.quotas.note(r.URL.Host, resp)
	}
	return resp, err
}

// send chooses the kind of connection for a request.
func (g *repeatGuard) send(r *http.Request) (*http.Response, error) {
	if writes(r) {
		transport := g.writing.take()
		resp, err := transport.RoundTrip(r)
		if err != nil {
			g.writing.failed(r.Context(), transport)
		}
		return resp, err
	} else if rangeOf(r) == "" {
		subject := subjectOf(r, dataset.File{}, http.StatusOK)
		switch confirmsAgain := g.asked.add(subject) && r.Context().Value(confirmationKey{}) != nil; {
		case confirmsAgain && !g.unfitForLanes.has(subject):
			return g.sendOnLane(r, subject, otherVersion)
		case !g.unfitForLanes.has(subject) && g.lookalikes.needLane(r):
			return g.sendLookalike(r, subject)
		case confirmsAgain || g.recurring.has(subject):
			return g.single.RoundTrip(r)
		}
	}
	read, _ := r.Context().Value(readKey{}).(read)
	resp, err := g.sendKept(r, read)
	if err != ErrRepeated {
		return resp, err
	} else if resp.StatusCode == http.StatusOK && g.lookalikes.needLane(r) {
		return g.sendLookalike(r, subjectOf(r, dataset.File{}, http.StatusOK))
	} else if rangeOf(r) == "" || resp.StatusCode/100 != 2 || resp.ContentLength == 0 { // such an answer costs no chunk
		return g.single.RoundTrip(r)
	}
	return nil, err
}

// sendKept sends a request on a connection that may be kept. With ErrRepeated it returns the answer too, closed.
func (g *repeatGuard) sendKept(r *http.Request, read read) (*http.Response, error) {
	e := &exchange{fingerprint: fingerprint{subject: subjectOf(r, read.file, http.StatusOK), foreseen: read.foresee(r)}}
	asked := request{r.Method, subjectOf(r, dataset.File{}, http.StatusOK)}
	unranged, transport, reused := rangeOf(r) == "", g.kept.take(), false
	e.onFailure = func() {
		if reused {
			g.kept.failed(r.Context(), transport)
		}
	}
	var traced *http.Request
	traced = r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		reused = info.Reused
		if e.begin(keptConnOf(info.Conn)); unranged && slices.Contains(e.conn.asked, asked) {
			g.recurring.add(asked.subject)
			e.conn.drop()
		} else if e.foreseen != 0 && slices.ContainsFunc(e.conn.answers, e.mayResemble) {
			e.conn.drop()
		} else if max(len(e.conn.answers), len(e.conn.asked)) >= maxAnswers {
			traced.Close = true
		}
		if unranged {
			e.conn.asked = append(e.conn.asked, asked)
		}
	}}))
	resp, err := transport.RoundTrip(traced)
	if err != nil {
		e.onFailure()
		e.abandon()
		return nil, err
	}
	if e.conn.dropped.Load() { // so the request was never sent, and this is what net/http had buffered
		e.abandon()
		resp.Body.Close()
		return g.single.RoundTrip(r)
	}
	if e.follow(resp); resp.StatusCode/100 != 2 {
		e.subject, e.foreseen = subjectOf(r, read.file, resp.StatusCode), 0
	} else if r.Method == http.MethodHead {
		g.lookalikes.note(e.head, e.subject)
	}
	repeated, err := e.repeats(resp)
	if passing := mayPass(resp); passing || repeated {
		// A refusal that may pass suits any request, and so would hide that the answers are out of step.
		if e.conn.dropped.Store(true); !passing && !read.mayTake(resp) {
			err = ErrRepeated
		}
	} else if resp.StatusCode == http.StatusRequestedRangeNotSatisfiable && read.file.Size > 0 {
		e.conn.dropped.Store(true) // the read is repeated past any cache, and a like answer on this connection would have to be asked for once more
	}
	if err != nil {
		if e.Close(); err != ErrRepeated {
			resp = nil
		}
		return resp, err
	}
	if e.judged = true; e.complete {
		e.end()
	}
	if resp.Body != http.NoBody {
		resp.Body = struct {
			io.Reader
			io.Closer
		}{io.MultiReader(bytes.NewReader(e.start), e), e}
	}
	return resp, nil
}

// foresee returns a hash of all that is known of a read's answer beforehand, or 0 if no version is, or if its bytes will be judged.
func (r read) foresee(request *http.Request) uint32 {
	if !backend.Pinned(r.file) || r.sealed || r.file.Checksum.Trusted() {
		return 0
	}
	return 1 | uint32(maphash.Comparable(fingerprintSeed, [...]string{r.file.Version, contentRangeFor(request, fmt.Sprint(r.file.Size))}))
}

// mayTake reports whether an answer that is like another is the right range, and may be this file's. If it is not, the seal or the hash will show that.
// A small file is compared whole, so its answer cannot be like that for a file with another hash.
func (r read) mayTake(resp *http.Response) bool {
	comparedWhole := resp.ContentLength == r.file.Size && r.file.Size <= comparedBytes
	return (r.sealed || r.file.Checksum.Trusted() && !comparedWhole) && resp.Header.Get("Content-Range") == contentRangeFor(resp.Request, fmt.Sprint(r.file.Size))
}

var fingerprintSeed = maphash.MakeSeed()

// subjectOf is the same for all the requests that an answer with this status would suit.
func subjectOf(r *http.Request, f dataset.File, status int) uint32 {
	s := struct{ host, path, query, byteRange, caching, version string }{
		r.URL.Host, r.URL.Path, WithoutCacheBuster(r.URL).RawQuery, rangeOf(r), r.Header.Get("Cache-Control"), f.Version}
	switch {
	case status/100 == 3: // a redirect is for the whole URL
		s.byteRange, s.caching, s.version = "", "", ""
	case status/100 == 2 && backend.Pinned(f) && VersionIsUnique(f): // which names the same bytes under any URL
		s.host, s.path, s.query = "", "", ""
	case status/100 == 2 && f.Checksum.Trusted(): // as does a hash
		s.host, s.path, s.query = "", "", f.Checksum.Sum()
	}
	return uint32(maphash.Comparable(fingerprintSeed, s))
}

// A fingerprint is the hashes by which one request and its answer are remembered.
type fingerprint struct {
	subject, foreseen uint32
	head, body        uint32 // of the headers that describe the answer, and of the start of its body
}

// mayResemble reports whether only their bytes could tell the answers to two reads of different files apart.
func (f *fingerprint) mayResemble(other fingerprint) bool {
	return f.foreseen == other.foreseen && f.subject != other.subject
}

type request struct {
	method  string
	subject uint32
}

// A keptConn is a connection that may carry many requests.
type keptConn struct {
	net.Conn
	// turn is held from before a request is written until its answer is in answers. net/http may hand the connection on sooner.
	turn    sync.Mutex
	answers []fingerprint
	asked   []request   // with no range. A copy of the answer would pass for a new one, so none is asked again here
	dropped atomic.Bool // it is to carry no more requests, though the last answer may still be arriving
}

// keptConnOf returns the keptConn beneath any TLS, or nil.
func keptConnOf(conn net.Conn) *keptConn {
	if secure, ok := conn.(*tls.Conn); ok {
		return keptConnOf(secure.NetConn())
	}
	kept, _ := conn.(*keptConn)
	return kept
}

func (c *keptConn) drop() {
	c.dropped.Store(true)
	if tcp, ok := socketOf(c.Conn); ok {
		tcp.SetLinger(0) // which frees the port at once, as there may be thousands of these a second
	}
	c.Close()
}

// Dropped reports whether a connection that a request was given has been given up. net/http then sends the request on another.
func Dropped(conn net.Conn) bool {
	kept := keptConnOf(conn)
	return kept != nil && kept.dropped.Load()
}

// An exchange is one request's turn on a keptConn. It stands in for the answer's body, which it hashes on the way.
type exchange struct {
	conn      *keptConn
	hasTurn   atomic.Bool
	onFailure func() // is called if the request fails, or its answer falls silent
	fingerprint

	content  io.ReadCloser
	start    []byte // of content, which was read to judge it
	hash     maphash.Hash
	hashed   int
	complete bool // the hash is. That is so before net/http hands the connection on, whatever the caller has read
	judged   bool
}

func (e *exchange) begin(conn *keptConn) {
	e.abandon() // net/http moves on to another connection if one fails
	conn.turn.Lock()
	if e.conn = conn; conn.dropped.Load() {
		conn.drop()
	}
	e.hasTurn.Store(true)
}

// abandon ends a turn whose answer cannot be remembered, and with it the connection.
func (e *exchange) abandon() {
	if e.hasTurn.Swap(false) {
		e.conn.drop()
		e.conn.turn.Unlock()
	}
}

// end remembers the answer, and lets the next request have the connection.
func (e *exchange) end() {
	if e.hasTurn.Swap(false) {
		if e.body = uint32(e.hash.Sum64()); !slices.Contains(e.conn.answers, e.fingerprint) {
			e.conn.answers = append(e.conn.answers, e.fingerprint)
		}
		e.conn.turn.Unlock()
	}
}

// follow takes an answer's headers.
func (e *exchange) follow(resp *http.Response) {
	e.head = headOf(resp)
	e.content, e.complete = resp.Body, resp.Body == http.NoBody
	e.hash.SetSeed(fingerprintSeed)
}

// repeats reports whether the answer is like one that the connection has brought for another subject.
// It waits for the start of the body only if the headers cannot tell.
func (e *exchange) repeats(resp *http.Response) (bool, error) {
	if !slices.ContainsFunc(e.conn.answers, func(a fingerprint) bool { return a.head == e.head }) {
		return false, nil
	}
	alike := func(a fingerprint) bool { return a.head == e.head && a.subject != e.subject }
	if resp.StatusCode != http.StatusPartialContent { // which no HEAD gets, as none has a range
		if err := e.peek(len(statusLine)); err != nil || beginsAnswer(e.start) {
			return beginsAnswer(e.start), err
		}
	}
	if !slices.ContainsFunc(e.conn.answers, alike) {
		return false, nil
	}
	err := e.peek(comparedBytes)
	e.body = uint32(e.hash.Sum64())
	return resp.Request.Method == http.MethodHead || slices.ContainsFunc(e.conn.answers, func(a fingerprint) bool { return alike(a) && a.body == e.body }), err
}

// peek puts the first n bytes of the body in start, or all if it has fewer.
func (e *exchange) peek(n int) error {
	more, err := io.ReadAll(io.LimitReader(e, int64(n-len(e.start))))
	e.start = append(e.start, more...)
	return err
}

const statusLine = "HTTP/1."

// beginsAnswer reports whether a body looks like the next answer. It would, if the answer to a HEAD were taken for that to a GET.
func beginsAnswer(body []byte) bool {
	return len(body) > 0 && strings.HasPrefix(statusLine, string(body[:min(len(body), len(statusLine))]))
}

func (e *exchange) Read(p []byte) (int, error) {
	n, err := e.content.Read(p)
	if errors.Is(err, backend.ErrSilent) {
		e.onFailure()
	}
	if !e.complete {
		compared, _ := e.hash.Write(p[:min(n, comparedBytes-e.hashed)])
		e.hashed += compared
		if e.complete = e.hashed == comparedBytes || err == io.EOF; e.complete && e.judged {
			e.end()
		}
	}
	return n, err
}

func (e *exchange) Close() error {
	e.abandon()
	return e.content.Close()
}
