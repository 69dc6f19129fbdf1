package rest

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

// An http.Transport passes each request through two more goroutines, and keeps buffers for each connection. For a tree of
// small files that costs as much as the system calls do. So during a burst of requests, this file writes each request and reads
// its answer on the caller's goroutine. net/http still formats and parses them, and takes over again at any sign of trouble.

const (
	// A burst begins with so many answers in so short a time.
	burstAnswers, burstTime = 128, 200 * time.Millisecond
	// burstIdle is how long a connection is kept unused. Nothing watches it meanwhile, so it must go before a server would close it.
	burstIdle = 500 * time.Millisecond
	// burstRest is how long net/http carries all requests after a connection has failed.
	burstRest = time.Minute
)

// A burstTransport is an http.Transport that is quicker in bursts.
type burstTransport struct {
	*http.Transport

	mu      sync.Mutex
	origin  origin    // that gave the last answer, or is in a burst
	answers int       // from there, in a row
	since   time.Time // when the first of those came. After a failure it lies in the future
	idle    []*burstConn
	pruning bool
}

type origin struct{ scheme, host string }

type burstConn struct {
	net.Conn
	origin origin
	used   time.Time // when its last answer ended
}

var errNotCarried = errors.New("the request is left to net/http")

func (t *burstTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	to := origin{r.URL.Scheme, r.URL.Host}
	if r.Body != nil && r.Body != http.NoBody || r.Method != http.MethodGet && r.Method != http.MethodHead {
		return t.Transport.RoundTrip(r)
	}
	if c, bursting := t.take(to); bursting {
		resp, err := t.exchange(c, r)
		if err != nil && r.Context().Err() != nil {
			return nil, context.Cause(r.Context())
		} else if err != nil {
			t.rest()
		}
		if err != errNotCarried {
			return resp, err
		}
	}
	resp, err := t.Transport.RoundTrip(r)
	if err == nil && !resp.Close && t.beginsBurst(to, r) {
		t.CloseIdleConnections() // as the server may limit their number
	}
	return resp, err
}

// beginsBurst counts an answer that net/http has brought.
func (t *burstTransport) beginsBurst(from origin, r *http.Request) bool {
	if t.Proxy != nil {
		if proxy, err := t.Proxy(r); proxy != nil || err != nil {
			return false
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	age := time.Since(t.since)
	if age < 0 || t.answers == burstAnswers {
		return false
	} else if age > burstTime || from != t.origin {
		t.origin, t.answers, t.since = from, 0, time.Now()
	}
	t.answers++
	return t.answers == burstAnswers
}

// take reports whether there is a burst to an origin, and returns an idle connection to it, if there is one.
func (t *burstTransport) take(to origin) (c *burstConn, bursting bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	bursting = t.answers == burstAnswers && t.origin == to
	if last := len(t.idle) - 1; bursting && last >= 0 && t.idle[last].origin == to && time.Since(t.idle[last].used) < burstIdle {
		c, t.idle = t.idle[last], t.idle[:last]
	}
	return c, bursting
}

func (t *burstTransport) keep(c *burstConn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c.used, t.idle = time.Now(), append(t.idle, c)
	if !t.pruning {
		t.pruning = true
		time.AfterFunc(burstIdle, t.prune)
	}
}

// prune closes the connections that have lain idle. With the last of them the burst ends.
func (t *burstTransport) prune() {
	t.mu.Lock()
	defer t.mu.Unlock()
	had := len(t.idle)
	for ; len(t.idle) > 0 && time.Since(t.idle[0].used) >= burstIdle; t.idle = t.idle[1:] {
		t.idle[0].abort()
	}
	if t.pruning = len(t.idle) > 0; t.pruning {
		time.AfterFunc(burstIdle, t.prune)
	} else if had > 0 {
		t.answers = 0
	}
}

func (t *burstTransport) rest() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.answers, t.since = 0, time.Now().Add(burstRest)
}

// abort closes the socket. Unlike the Close of a TLS connection, it never waits.
func (c *burstConn) abort() {
	if secure, ok := c.Conn.(*tls.Conn); ok {
		secure.NetConn().Close()
	} else {
		c.Close()
	}
}

func (t *burstTransport) dial(ctx context.Context, u *url.URL) (*burstConn, error) {
	port := "80"
	if u.Scheme == "https" {
		port = "443"
	}
	conn, err := t.DialContext(ctx, "tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), port)))
	if err == nil && u.Scheme == "https" {
		config := cmp.Or(t.TLSClientConfig.Clone(), new(tls.Config))
		config.ServerName = cmp.Or(config.ServerName, u.Hostname())
		secure := tls.Client(conn, config)
		if err = secure.HandshakeContext(ctx); err != nil {
			conn.Close()
		}
		conn = secure
	}
	return &burstConn{Conn: conn, origin: origin{u.Scheme, u.Host}}, err
}

// burstBuffers belong to a connection only while it has a request.
type burstBuffers struct {
	limit  io.LimitedReader
	reader *bufio.Reader
	writer *bufio.Writer
}

var spareBuffers = sync.Pool{New: func() any {
	return &burstBuffers{reader: bufio.NewReaderSize(nil, readBufferBytes), writer: bufio.NewWriter(nil)}
}}

// exchange sends a request, on a new connection if c is nil. It calls the hooks of a trace by which reads are billed, just as net/http
// does. And as there, a request is sent again if a kept connection ends before any of the answer; errNotCarried asks for that.
func (t *burstTransport) exchange(c *burstConn, r *http.Request) (resp *http.Response, err error) {
	ctx, reused := r.Context(), c != nil
	trace := cmp.Or(httptrace.ContextClientTrace(ctx), &httptrace.ClientTrace{})
	if trace.GetConn != nil {
		trace.GetConn(r.URL.Host)
	}
	if !reused {
		if c, err = t.dial(ctx, r.URL); err != nil {
			return nil, errNotCarried
		}
	}
	if trace.GotConn != nil && ctx.Err() == nil {
		trace.GotConn(httptrace.GotConnInfo{Conn: c.Conn, Reused: reused})
	}
	body := &burstBody{transport: t, ctx: ctx, conn: c, buffers: spareBuffers.Get().(*burstBuffers), unwatch: context.AfterFunc(ctx, c.abort)}
	defer func() {
		if err != nil {
			body.Close()
		}
	}()
	if err = ctx.Err(); err != nil {
		return nil, err
	} else if err = body.buffers.send(c, r); err != nil && reused {
		return nil, errNotCarried
	} else if err != nil {
		return nil, err
	} else if trace.GotFirstResponseByte != nil {
		trace.GotFirstResponseByte()
	}
	for resp == nil || resp.StatusCode/100 == 1 && resp.StatusCode != http.StatusSwitchingProtocols {
		if resp, err = http.ReadResponse(body.buffers.reader, r); err != nil {
			return nil, err
		}
	}
	body.buffers.limit.N, body.content, body.reusable = math.MaxInt64, resp.Body, !resp.Close && !r.Close && resp.StatusCode >= http.StatusOK
	if resp.Body == http.NoBody {
		body.finish()
	} else {
		resp.Body = body
	}
	return resp, nil
}

// send writes a request, and waits for the first byte of its answer.
func (b *burstBuffers) send(c *burstConn, r *http.Request) error {
	b.limit = io.LimitedReader{R: c.Conn, N: maxHeaderBytes}
	b.reader.Reset(&b.limit)
	b.writer.Reset(c.Conn)
	if err := r.Write(b.writer); err != nil {
		return err
	} else if err := b.writer.Flush(); err != nil {
		return err
	}
	_, err := b.reader.Peek(1)
	return err
}

// A burstBody gives its connection back once it has been read to the end.
type burstBody struct {
	transport *burstTransport
	ctx       context.Context
	conn      *burstConn
	buffers   *burstBuffers
	unwatch   func() bool
	content   io.Reader
	reusable  bool
	ended     atomic.Bool
}

func (b *burstBody) Read(p []byte) (int, error) {
	n, err := b.content.Read(p)
	if err == io.EOF {
		b.finish()
	} else if err != nil && b.ctx.Err() != nil {
		err = context.Cause(b.ctx)
	}
	return n, err
}

// finish follows the last byte of the answer. Any byte after that would pass for the next answer.
func (b *burstBody) finish() {
	if b.content = http.NoBody; b.ended.Swap(true) {
		return
	} else if b.unwatch() && b.reusable && b.buffers.reader.Buffered() == 0 {
		b.transport.keep(b.conn)
	} else {
		b.conn.abort()
	}
	spareBuffers.Put(b.buffers)
}

func (b *burstBody) Close() error {
	if !b.ended.Swap(true) {
		b.unwatch()
		b.conn.abort()
	}
	return nil
}
