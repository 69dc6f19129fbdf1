package rest

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mete/internal/faketime"
	"mete/internal/source/backend"
)

// A pipeServer answers over connections in memory.
type pipeServer struct {
	// answer returns what to send for a connection's next request, given all that it has sent there before.
	answer      func(r *http.Request, earlier [][]byte) []byte
	connections atomic.Int64
	forgotten   atomic.Int64 // so many of the first connections have fallen silent
}

func (s *pipeServer) transport(t *testing.T) http.RoundTripper {
	tuned := new(http.Transport)
	Tune(tuned, backend.Options{Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		t.Cleanup(func() { server.Close() })
		go s.serve(server, s.connections.Add(1))
		return client, nil
	}})
	return Counted(tuned, backend.Options{})
}

func (s *pipeServer) serve(conn net.Conn, nth int64) {
	var sent [][]byte
	for requests := bufio.NewReader(conn); ; {
		r, err := http.ReadRequest(requests)
		if err != nil {
			return
		} else if nth > s.forgotten.Load() {
			sent = append(sent, s.answer(r, sent))
			conn.Write(sent[len(sent)-1])
		}
	}
}

func answerWith(r *http.Request, etag string) []byte {
	w, answer := httptest.NewRecorder(), new(bytes.Buffer)
	w.Header().Set("ETag", etag)
	http.ServeContent(w, r, "", time.Time{}, strings.NewReader("data"))
	resp := w.Result()
	resp.Request, resp.ContentLength = r, max(resp.ContentLength, 0)
	resp.Write(answer)
	return answer.Bytes()
}

func TestConfirmationsKeepTheirConnectionAndTakeNoStaleAnswer(t *testing.T) {
	t.Parallel()
	const rounds = 20
	for what, c := range map[string]struct {
		stale            func(earlier [][]byte) []byte // what is sent once, ahead of the first answer about the new version
		ignoresCondition bool
		connections      int64
	}{
		"a sound server":            {connections: 2},
		"a copy of the first":       {stale: func(earlier [][]byte) []byte { return earlier[0] }, connections: rounds},
		"a copy of the last answer": {stale: func(earlier [][]byte) []byte { return earlier[len(earlier)-2] }, connections: rounds},
		"a copy of the last twin":   {stale: func(earlier [][]byte) []byte { return earlier[len(earlier)-1] }, connections: rounds},
		"no conditions, and a copy": {stale: func(earlier [][]byte) []byte { return earlier[0] }, ignoresCondition: true, connections: rounds},
	} {
		faketime.Test(t, func(t *testing.T) {
			var round atomic.Int64
			version := func() string { return fmt.Sprintf(`"%t"`, round.Load() >= rounds/2) }
			var delayed []byte
			server := &pipeServer{answer: func(r *http.Request, earlier [][]byte) (answer []byte) {
				if c.ignoresCondition {
					r.Header.Del("If-Match")
				}
				switch answer = answerWith(r, version()); {
				case len(earlier) == 0:
					delayed = nil
				case delayed != nil:
					answer, delayed = delayed, answer
				case c.stale != nil && round.Load() == rounds/2:
					answer, delayed = c.stale(earlier), answer
				}
				return answer
			}}
			transport := server.transport(t)
			for ; round.Load() < rounds; round.Add(1) {
				if got, err := ask(ForConfirmation(t.Context()), transport, "HEAD a"); err != nil || !strings.HasPrefix(got, "200") || !strings.Contains(got, version()) {
					t.Errorf("%s: in round %d the answer is %s (%v)", what, round.Load(), got, err)
				}
			}
			if made := server.connections.Load(); made > c.connections {
				t.Errorf("%s: %d connections were made", what, made)
			}
		})
	}
}

func TestOneSilentConnectionRetiresAllThatWereKept(t *testing.T) {
	t.Parallel()
	for _, mayRepeat := range []bool{true, false} {
		faketime.Test(t, func(t *testing.T) {
			server := &pipeServer{answer: func(r *http.Request, _ [][]byte) []byte {
				time.Sleep(time.Second)
				return answerWith(r, `"`+r.URL.Path+`"`)
			}}
			client := &PatientClient{Client: &http.Client{Transport: server.transport(t)}}
			head := func(name string) error {
				r, _ := http.NewRequestWithContext(t.Context(), http.MethodHead, "http://vault/"+name, nil)
				if !mayRepeat && name == "a" {
					r.Header.Set("Range", "bytes=0-0")
				}
				resp, err := client.Do(r)
				if err == nil {
					resp.Body.Close()
				}
				return err
			}
			for n := range 8 {
				go head(fmt.Sprint(n))
			}
			time.Sleep(2 * time.Second)
			synctest.Wait()
			server.forgotten.Store(server.connections.Load())
			first, began := head("a"), time.Now()
			if second := head("b"); mayRepeat && first != nil || !mayRepeat && !errors.Is(first, backend.ErrSilent) || second != nil || time.Since(began) > time.Second {
				t.Errorf("the first request gave %v, and the second %v after %v", first, second, time.Since(began))
			}
		})
	}
}
