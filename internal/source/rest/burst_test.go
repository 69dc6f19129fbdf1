package rest

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mete/internal/source/backend"
)

// rawAnswers are sent as they stand, by path. The server then hangs up.
var rawAnswers = map[string]string{
	"/hang-up":   "",
	"/cut":       "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\ncut",
	"/unsized":   "HTTP/1.1 200 OK\r\n\r\nup to the end",
	"/closing":   "HTTP/1.1 404 Not Found\r\nConnection: close\r\nContent-Length: 2\r\n\r\nno",
	"/surplus":   "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\naHTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nwrong",
	"/malformed": "nonsense\r\n\r\n",
	"/endless":   "HTTP/1.1 200 OK\r\nX: " + strings.Repeat("x", 2*maxHeaderBytes) + "\r\n\r\n",
}

// serveOddly holds a stalled answer until the test is over. If that ended when the client gave up, the client might still see its end.
func serveOddly(w http.ResponseWriter, r *http.Request, over <-chan struct{}) {
	if raw, ok := rawAnswers[r.URL.Path]; ok {
		conn, _, _ := w.(http.Hijacker).Hijack()
		io.WriteString(conn, raw)
		conn.Close()
		return
	} else if r.URL.Path == "/hinted" {
		w.WriteHeader(http.StatusEarlyHints)
	}
	if io.WriteString(w, r.URL.Path); r.URL.Path != "/plain" {
		w.(http.Flusher).Flush()
	}
	if r.URL.Path == "/stalled" && r.Method == http.MethodGet {
		<-over
	}
}

// An outcome is all that a caller learns from one request, with the hooks by which it is billed.
type outcome struct {
	hooks, body     string
	status          int
	failed, givenUp bool
}

func ask(transport http.RoundTripper, method, url string) (o outcome) {
	errGivenUp := errors.New("given up")
	ctx, giveUp := context.WithCancelCause(context.Background())
	defer giveUp(nil)
	var mu sync.Mutex
	note := func(hook string) { mu.Lock(); defer mu.Unlock(); o.hooks += hook }
	trace := &httptrace.ClientTrace{GetConn: func(string) { note("get ") }, GotConn: func(httptrace.GotConnInfo) { note("got ") }, GotFirstResponseByte: func() { note("byte ") }}
	req, _ := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), method, url, nil)
	resp, err := transport.RoundTrip(req)
	if err == nil {
		defer resp.Body.Close()
		var body []byte
		if strings.HasSuffix(url, "/stalled") {
			io.CopyN(io.Discard, resp.Body, int64(len("/stalled")))
			giveUp(errGivenUp)
		}
		body, err = io.ReadAll(resp.Body)
		o.status, o.body = resp.StatusCode, string(body)
	}
	o.failed, o.givenUp = err != nil, errors.Is(err, errGivenUp)
	return o
}

func TestInABurstEachRequestFaresAsWithNetHTTP(t *testing.T) {
	t.Parallel()
	paths := []string{"/plain", "/chunked", "/hinted", "/stalled"}
	for path := range rawAnswers {
		paths = append(paths, path)
	}
	for _, start := range []func(http.Handler) *httptest.Server{httptest.NewServer, httptest.NewTLSServer} {
		server := start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serveOddly(w, r, t.Context().Done()) }))
		t.Cleanup(server.Close)
		tuned := func() *http.Transport {
			transport := &http.Transport{TLSClientConfig: server.Client().Transport.(*http.Transport).TLSClientConfig}
			Tune(transport, backend.Options{})
			return transport
		}
		scheme, host, _ := strings.Cut(server.URL, "://")
		for _, path := range paths {
			for _, method := range []string{http.MethodGet, http.MethodHead} {
				burst := &burstTransport{Transport: tuned(), origin: origin{scheme, host}, answers: burstAnswers}
				if got, want := ask(burst, method, server.URL+path), ask(tuned(), method, server.URL+path); got != want {
					t.Errorf("%s %s%s: %+v, not %+v", method, server.URL, path, got, want)
				}
				if next := ask(burst, http.MethodGet, server.URL+"/plain"); next.body != "/plain" {
					t.Errorf("after %s %s%s: %+v", method, server.URL, path, next)
				}
			}
		}
	}
}

func TestABurstBeginsEndsAndRestsAfterAFailure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var servers []net.Conn
		tuned := new(http.Transport)
		defer tuned.CloseIdleConnections()
		Tune(tuned, backend.Options{Dial: func(context.Context, string, string) (net.Conn, error) {
			client, server := net.Pipe()
			servers = append(servers, server)
			go func() {
				for requests := bufio.NewReader(server); ; io.WriteString(server, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok") {
					if _, err := http.ReadRequest(requests); err != nil {
						return
					}
				}
			}()
			return client, nil
		}})
		burst := &burstTransport{Transport: tuned}
		expect := func(when string, requests, connections int) {
			for range requests {
				if o := ask(burst, http.MethodGet, "http://vault/"); o.body != "ok" {
					t.Fatalf("%s: %+v", when, o)
				}
				synctest.Wait()
			}
			if len(servers) != connections {
				t.Fatalf("%s, %d connections have been made, not %d", when, len(servers), connections)
			}
		}
		expect("before a burst", burstAnswers, 1)
		expect("in a burst", burstAnswers, 2)
		time.Sleep(3 * burstIdle)
		expect("after a pause", burstAnswers, 3)
		expect("in the next burst", 1, 4)
		servers[3].Close()
		if o := ask(burst, http.MethodGet, "http://vault/"); o.hooks != "get got get got byte " {
			t.Errorf("a request that was sent twice, and may be billed twice, shows as %q", o.hooks)
		}
		expect("after a failure", 2*burstAnswers, 5)
	})
}
