package sourcetest

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"mete/internal/source"
	"mete/internal/source/web"
)

type RoundTripper func(*http.Request) (*http.Response, error)

func (f RoundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// InMemory returns a source that needs no socket, and so can run on the fake clock. Bodies flow as they are written.
func InMemory(t *testing.T, path string, h http.HandlerFunc) source.Source {
	return InMemoryWith(t, path, source.Options{}, h)
}

func InMemoryWith(t *testing.T, path string, o source.Options, h http.HandlerFunc) source.Source {
	return InMemoryAt(t, "http://vault"+path, o, h)
}

func InMemoryAt(t *testing.T, url string, o source.Options, h http.HandlerFunc) source.Source {
	return WebOver(t, MemoryTransport(h), url, o)
}

// A WebSource is a source whose backend a test can reach.
type WebSource struct {
	source.Source
	Server *web.Server
}

func WebOver(t *testing.T, transport http.RoundTripper, rawURL string, o source.Options) source.Source {
	u, err := url.Parse(rawURL)
	Must(t, err)
	server, err := web.NewOver(transport, u, o)
	Must(t, err)
	return WebSource{source.Over(server), server}
}

// MemoryTransport uses no sockets, so it works on a fake clock.
func MemoryTransport(h http.HandlerFunc) http.RoundTripper {
	return RoundTripper(func(r *http.Request) (*http.Response, error) {
		out, in := io.Pipe()
		w := &flowing{ResponseRecorder: httptest.NewRecorder(), body: in, begun: make(chan *http.Response, 1)}
		go func() {
			h(w, r)
			w.WriteHeader(http.StatusOK)
			in.CloseWithError(r.Context().Err())
		}()
		select {
		case <-r.Context().Done():
			out.Close()
			return nil, r.Context().Err()
		case resp := <-w.begun:
			resp.Request, resp.Body = r, out
			return resp, nil
		}
	})
}

type flowing struct {
	*httptest.ResponseRecorder
	body  io.Writer
	begun chan *http.Response
	sent  bool
}

func (w *flowing) WriteHeader(status int) {
	if !w.sent {
		w.sent = true
		w.ResponseRecorder.WriteHeader(status)
		w.begun <- w.Result()
	}
}

func (w *flowing) Write(b []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	return w.body.Write(b)
}

func (w *flowing) WriteString(s string) (int, error) { return w.Write([]byte(s)) }

func HttpTime(unix int64) string { return time.Unix(unix, 0).UTC().Format(http.TimeFormat) }

// AsNginx sets the headers that nginx gives a file.
func AsNginx(w http.ResponseWriter, size int, mtime int64) {
	w.Header().Set("ETag", fmt.Sprintf(`"%x-%x"`, mtime, size))
	w.Header().Set("Last-Modified", HttpTime(mtime))
	w.Header().Set("Content-Length", fmt.Sprint(size))
}
