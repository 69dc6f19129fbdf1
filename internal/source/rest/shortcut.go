package rest

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/source/backend"
)

const (
	// shortcutLife is how long a redirect is reused, so that a hub can still move its readers to another mirror.
	shortcutLife = 5 * time.Minute
	// maxDuds is how many shortcuts in a row may fail on their first use, before the vault's redirects are taken to be good only once.
	maxDuds = 3
	// scoutPatience is how long a read waits for another to find out where their file is.
	scoutPatience = 5 * time.Second
)

// Shortcuts remember where one job's reads were redirected, so that later ranges of a file spare the redirecting
// server. They must not outlast the job, or they would lead to an old release. The zero value is ready.
type Shortcuts struct {
	known sync.Map // a *shortcut for each URL that was asked for
	duds  atomic.Int64
	// redirects says that the vault has redirected some read. Only then is one read of a file worth waiting for.
	redirects atomic.Bool
	scouts    sync.Map // for each URL that a read is asking the vault for, a channel that is closed once it has its answer
}

type shortcut struct {
	to       *url.URL       // nil if the file was not redirected
	redirect *http.Response // the last on the way, whose headers may describe the file
	etag     string
	size     string
	expires  time.Time
	worked   atomic.Bool
}

type shortcutsKey struct{}

type shortcutUse struct {
	*Shortcuts
	onUse func()
}

// WithShortcuts lets a Shortcutting client use s for the reads under ctx. It calls onUse for each that takes one.
func WithShortcuts(ctx context.Context, s *Shortcuts, onUse func()) context.Context {
	return context.WithValue(ctx, shortcutsKey{}, shortcutUse{s, onUse})
}

// A Shortcutting client asks for a range where the last range of the same URL was found.
// Anything but a sound answer from there ends the shortcut, and says nothing about the vault.
type Shortcutting struct{ Client Doer }

var errShortcut = errors.New("the URL that the vault redirected to has failed; asking the vault again")

func (c Shortcutting) Do(req *http.Request) (*http.Response, error) {
	s, ok := req.Context().Value(shortcutsKey{}).(shortcutUse)
	if !ok || s.duds.Load() >= maxDuds {
		return c.Client.Do(req)
	}
	name := req.URL.String()
	if req.Header.Get("Cache-Control") == "" {
		if s.redirects.Load() && s.find(name) == nil {
			answered, err := s.scout(req.Context(), name)
			if err != nil {
				return nil, backend.Mark(err, backend.ErrNotSent)
			}
			defer answered()
		}
		if way := s.find(name); way != nil && way.to != nil {
			if resp, err := c.take(req, s, name, way); resp != nil || err != nil {
				return resp, err
			}
		}
	}
	resp, err := c.Client.Do(req)
	if err != nil || resp.StatusCode != http.StatusPartialContent {
		return resp, err
	}
	way := &shortcut{expires: time.Now().Add(shortcutLife)}
	if _, way.size, _ = strings.Cut(resp.Header.Get("Content-Range"), "/"); resp.Request.Response != nil {
		way.to, way.redirect, way.etag = resp.Request.URL, resp.Request.Response, resp.Header.Get("ETag")
		s.redirects.Store(true)
	}
	if s.redirects.Load() && way.size != strconv.FormatInt(resp.ContentLength, 10) { // a whole file is not asked for again
		s.known.Store(name, way)
	}
	return resp, nil
}

func (s *Shortcuts) find(name string) *shortcut {
	if known, _ := s.known.Load(name); known != nil && time.Now().Before(known.(*shortcut).expires) {
		return known.(*shortcut)
	}
	return nil
}

// scout lets one read of a file learn where that is, before the others ask the vault too. A vault may count each redirect against a limit.
// The first caller goes ahead, and calls answered once it has its answer. The others wait a while for that.
func (s *Shortcuts) scout(ctx context.Context, name string) (answered func(), err error) {
	done := make(chan struct{})
	first, waits := s.scouts.LoadOrStore(name, done)
	if !waits {
		return func() {
			s.scouts.Delete(name)
			close(done)
		}, nil
	}
	select {
	case <-first.(chan struct{}):
	case <-time.After(scoutPatience):
	case <-ctx.Done():
	}
	return func() {}, context.Cause(ctx)
}

// take sends a request by a shortcut. It returns nothing if that is refused, which costs no chunk, so that the vault can be asked at once.
func (c Shortcutting) take(req *http.Request, s shortcutUse, name string, way *shortcut) (*http.Response, error) {
	end := func() {
		if s.known.CompareAndDelete(name, way) && !way.worked.Load() {
			s.duds.Add(1)
		}
	}
	direct := req.Clone(req.Context())
	direct.URL, direct.Host, direct.Response = way.to, "", way.redirect
	if err := CheckRedirect(direct, []*http.Request{req}); err != nil { // which takes the secrets out
		return nil, err
	}
	resp, err := c.Client.Do(direct)
	if err != nil {
		if end(); backend.Fatal(TransportError(err)) {
			err = errShortcut
		}
		return nil, err
	}
	if resp.StatusCode != http.StatusPartialContent || resp.Request.URL.String() != way.to.String() ||
		resp.Header.Get("ETag") != way.etag || !beginsRange(resp.Header.Get("Content-Range"), req, way.size) {
		end()
		if resp.Body.Close(); resp.StatusCode >= http.StatusBadRequest {
			return nil, nil
		}
		return nil, errShortcut
	}
	way.worked.Store(true)
	s.duds.Store(0)
	s.onUse()
	resp.Body = shortcutBody{resp.Body, end}
	return resp, nil
}

type shortcutBody struct {
	io.ReadCloser
	onError func()
}

func (b shortcutBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil && err != io.EOF {
		b.onError()
	}
	return n, err
}
