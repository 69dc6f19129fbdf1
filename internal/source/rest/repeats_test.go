package rest

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mete/internal/dataset"
	"mete/internal/faketime"
	"mete/internal/source/backend"
)

// lookalikes serves files that differ only in their bytes, which are their first letters, and folders that differ only in their listings.
func lookalikes(w http.ResponseWriter, r *http.Request) {
	switch name := r.URL.Path[1:]; {
	case name == "missing":
		http.NotFound(w, r)
	case name == "moved":
		http.Redirect(w, r, "/a", http.StatusFound)
	case strings.HasSuffix(name, "/"):
		w.Header().Set("Content-Length", fmt.Sprint(len(name)))
		io.WriteString(w, name)
	case strings.HasPrefix(name, "long"):
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(make([]byte, 4*comparedBytes)))
	default:
		w.Header().Set("ETag", `"5f5e1000-64"`)
		http.ServeContent(w, r, "", time.Unix(1.6e9, 0), strings.NewReader(strings.Repeat(name[:1], 100)))
	}
}

// A stutterer serves lookalikes. It sends the first answer of its first connection again, just before the answer numbered again.
type stutterer struct {
	again, connections int
	traffic            backend.Traffic
}

func (s *stutterer) transport(t *testing.T) http.RoundTripper {
	tuned := new(http.Transport)
	Tune(tuned, backend.Options{Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		t.Cleanup(func() { server.Close() })
		go stutter(server, s.again)
		s.connections, s.again = s.connections+1, 0
		return client, nil
	}})
	return Counted(tuned, backend.Options{Traffic: &s.traffic})
}

func stutter(conn net.Conn, again int) {
	var first []byte
	for n, requests := 0, bufio.NewReader(conn); ; n++ {
		r, err := http.ReadRequest(requests)
		if err != nil {
			return
		}
		w, answer := httptest.NewRecorder(), new(bytes.Buffer)
		lookalikes(w, r)
		resp := w.Result()
		if resp.Request = r; resp.ContentLength < 0 {
			resp.TransferEncoding = []string{"chunked"}
		}
		if n == again {
			answer.Write(first)
		}
		if resp.Write(answer); n == 0 {
			first = answer.Bytes()
		}
		conn.Write(answer.Bytes())
	}
}

// ask makes a request such as "GET a bytes=0-9", and describes the answer.
func ask(ctx context.Context, transport http.RoundTripper, request string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute) // as a watchdog would, if the body never comes
	defer cancel()
	words := strings.Fields(request)
	r, _ := http.NewRequestWithContext(ctx, words[0], "http://vault/"+words[1], nil)
	r.Header["Range"] = words[2:]
	resp, err := transport.RoundTrip(r)
	if err != nil {
		return "", err
	}
	defer synctest.Wait() // until the connection is idle
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return fmt.Sprintf("%d %v %q", resp.StatusCode, resp.Header, body), err
}

func TestAnAnswerThatIsSentTwiceIsNeverTakenForAnother(t *testing.T) {
	t.Parallel()
	requests := []string{"GET a bytes=0-99", "GET b bytes=0-99", "GET a bytes=5-9", "GET a", "HEAD a", "HEAD b", "GET c/", "GET d/", "HEAD c/", "HEAD missing", "GET missing", "GET moved"}
	for _, between := range [][]string{nil, {"GET e/", "GET f bytes=0-99"}} {
		for _, first := range requests {
			for _, next := range requests {
				faketime.Test(t, func(t *testing.T) {
					broken := (&stutterer{again: 1 + len(between)}).transport(t)
					for _, request := range append(append([]string{first}, between...), next, "GET g bytes=0-99") {
						want, _ := ask(t.Context(), new(stutterer).transport(t), request)
						got, err := ask(t.Context(), broken, request)
						if err != nil {
							got, err = ask(t.Context(), broken, request)
						}
						if got != want || err != nil {
							t.Errorf("the answer to %s came again before that to %s, and %s got %s (%v), not %s", first, next, request, got, err, want)
						}
					}
				})
			}
		}
	}
}

func TestWhatLookalikesCostOnASoundServer(t *testing.T) {
	t.Parallel()
	byTime, byHash := dataset.File{Size: 100, Version: `"5f5e1000-64"`}, dataset.File{Size: 100, Version: `"9b2cf535f27731c974343645a3985328"`}
	for what, c := range map[string]struct {
		names       string
		file        dataset.File
		sealed      bool
		connections int
	}{
		"different files, and seal": {names: "a b c d e f", file: dataset.File{Size: 100}, sealed: true, connections: 1},
		"one file":                  {names: "a a a a a a", file: byTime, connections: 1},
		"one redirect":              {names: "moved moved moved", file: byTime, connections: 1},
		"identical files":           {names: "a1 a2 a3 a4 a5 a6", file: byTime, connections: 6},
		"identical files, by hash":  {names: "a1 a2 a3 a4 a5 a6", file: byHash, connections: 1},
		"identical files, and seal": {names: "a1 a2 a3 a4 a5 a6", file: dataset.File{Size: 100}, sealed: true, connections: 3},
	} {
		faketime.Test(t, func(t *testing.T) {
			server := new(stutterer)
			transport := server.transport(t)
			ask(t.Context(), transport, "HEAD moved")
			for name := range strings.FieldsSeq(c.names) {
				if _, err := ask(ForRead(t.Context(), c.file, c.sealed), transport, "GET "+name+" bytes=0-99"); err != nil {
					t.Errorf("%s: a read was wasted: %v", what, err)
				}
			}
			if counted, sent := server.traffic.Requests.Load(), 1+len(strings.Fields(c.names)); counted != int64(sent) {
				t.Errorf("%s: %d requests were counted as %d", what, sent, counted)
			}
			if server.connections != c.connections {
				t.Errorf("%s: %d connections were made, not %d", what, server.connections, c.connections)
			}
		})
	}
}

func TestIdenticalFilesUnderASealAreReadToTheirEnds(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		transport, f := new(stutterer).transport(t), dataset.File{Size: 4 * comparedBytes}
		for _, name := range []string{"long1", "long2", "long3"} {
			if _, err := ask(ForRead(t.Context(), f, true), transport, "GET "+name+" "+RangeHeader(0, f.Size)); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

func TestAConnectionIsClosedBeforeItsAnswersFillMemory(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		server := new(stutterer)
		transport := server.transport(t)
		for n := range maxAnswers + 2 {
			if _, err := ask(t.Context(), transport, fmt.Sprintf("GET %d/", n)); err != nil {
				t.Fatal(err)
			}
		}
		if server.connections != 2 {
			t.Errorf("%d connections were made", server.connections)
		}
	})
}

// A reader takes just the bytes that it asked for, and confirms them with another request before it closes the answer.
func TestAnAnswerThatIsStillOpenHoldsUpNoOtherRequest(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		transport := new(stutterer).transport(t)
		for _, name := range []string{"a", "a", "b", "c"} {
			var conn *keptConn
			ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn = keptConnOf(info.Conn) }})
			r, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://vault/"+name, nil)
			r.Header.Set("Range", "bytes=0-4")
			resp, err := transport.RoundTrip(r)
			if err != nil {
				t.Fatal(err)
			}
			defer resp.Body.Close()
			if _, err := io.ReadFull(resp.Body, make([]byte, 5)); err != nil || !conn.turn.TryLock() {
				t.Fatalf("the connection is idle, but the answer for %s still has its turn (%v)", name, err)
			}
			conn.turn.Unlock()
		}
	})
}

// The copy would suit the same request, though the file may have changed since.
func TestAnAnswerThatIsSentTwiceDoesNotAnswerTheSameRequestAgain(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		s := &stutterer{again: 1}
		client := &http.Client{Transport: s.transport(t)}
		for range 2 {
			if _, err := client.Head("http://vault.test/a"); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		if s.connections != 2 {
			t.Error("the second request took the first one's answer")
		}
	})
}

func TestALateCopyOfAnAnswerDoesNotAnswerTheSameRequestAgain(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		s := &stutterer{again: 2}
		transport := s.transport(t)
		for _, request := range []string{"HEAD a", "GET f bytes=0-99", "HEAD a"} {
			if _, err := ask(t.Context(), transport, request); err != nil {
				t.Fatal(err)
			}
		}
		if s.connections == 1 {
			t.Error("the third request took the first one's answer")
		}
	})
}
