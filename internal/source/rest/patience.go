package rest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/source/backend"
)

// FirstPatience is how long a request that reads no chunk may at first stay silent.
const FirstPatience = 30 * time.Second

// grace is how long such a request may take before it can count as far slower than usual. Folders differ more than ranges do.
const grace = time.Second

// A PatientClient gives up on a request only when it has gone silent, and allows the same
// request twice as long the next time. So no vault is too slow, and no listing too long.
// A read whose answer is far slower to begin than usual is first made once more, at once. A write never is.
// It is not for reads of chunks, whose caller watches them.
type PatientClient struct {
	Client     Doer
	longestGap atomic.Int64 // the longest silence that ended in an answer
	stragglers backend.Stragglers
	allowed    sync.Map // a time.Duration for each request that was given up, until it is answered
}

func (p *PatientClient) Do(req *http.Request) (*http.Response, error) {
	if writes(req) {
		return p.write(req)
	}
	NoCache(req.Header) // any request but a read is about which version there is now
	resp, err := p.send(req, false)
	if errors.Is(err, backend.ErrStraggler) {
		return p.send(req, true)
	}
	return resp, err
}

// writes reports whether a request may change what the vault holds.
func writes(req *http.Request) bool {
	return req.Method != "" && req.Method != http.MethodGet && req.Method != http.MethodHead
}

// watch gives a request its watchdog, which allows it extra silence. The caller must call end when the request is over.
func (p *PatientClient) watch(req *http.Request, extra time.Duration) (ctx context.Context, cancel context.CancelCauseFunc, dog *backend.Watchdog, end func()) {
	// A new upload of the same object is the same request, or a store that is slow to join parts might never be waited for.
	name := req.Method + " " + without(req.URL, CacheBuster, "uploadId=").String()
	limit := max(FirstPatience+extra, 3*time.Duration(p.longestGap.Load()))
	if allowed, ok := p.allowed.Load(name); ok {
		limit = max(limit, allowed.(time.Duration))
	}
	ctx, cancel = context.WithCancelCause(req.Context())
	dog = backend.Watch(ctx, limit, &p.longestGap, cancel)
	return ctx, cancel, dog, func() {
		dog.Stop()
		if errors.Is(context.Cause(ctx), backend.ErrSilent) {
			p.allowed.Store(name, 2*limit)
		} else if ctx.Err() == nil {
			p.allowed.Delete(name)
		}
		cancel(nil)
	}
}

// Sockets and proxies take up to about bufferedBytes at once, and nothing shows those bytes moving on. A write
// is at first allowed the silence that they need at slowLink, which is in bytes a second.
const bufferedBytes, slowLink = 8 << 20, 128 << 10

// write makes one attempt. Each byte that is sent counts as a sign of life.
func (p *PatientClient) write(req *http.Request) (*http.Response, error) {
	ctx, _, dog, end := p.watch(req, time.Duration(min(max(req.ContentLength, 0), bufferedBytes)/slowLink)*time.Second)
	heard := func(body io.ReadCloser) io.ReadCloser {
		if body == nil || body == http.NoBody {
			return body
		}
		return patientBody{dog.Reader(body), body, func() {}}
	}
	watched := req.WithContext(ctx)
	if watched.Body = heard(req.Body); req.GetBody != nil {
		watched.GetBody = func() (io.ReadCloser, error) {
			body, err := req.GetBody()
			return heard(body), err
		}
	}
	resp, err := p.Client.Do(watched)
	if err != nil {
		end()
		return nil, err
	}
	dog.Hear()
	resp.Body = patientBody{dog.Reader(resp.Body), resp.Body, end}
	return resp, nil
}

// send makes one attempt at a read. repeat says that the first was a straggler.
func (p *PatientClient) send(req *http.Request, repeat bool) (*http.Response, error) {
	ctx, cancel, dog, end := p.watch(req, 0)
	// A large folder may always be slow to list, so there is one repeat at most. A request with a range may be billed.
	mayRepeat := !repeat && rangeOf(req) == "" && (req.Body == nil || req.Body == http.NoBody)
	var decided atomic.Bool // by the answer, or by giving it up
	began, timed := time.Now(), p.stragglers.Begin(dog, backend.Request{Repeat: repeat, Grace: grace, MayBeSlow: req.Method != http.MethodHead}, func(_ time.Duration, cause error) bool {
		if !mayRepeat || decided.Swap(true) {
			return false
		}
		cancel(cause)
		return true
	})
	resp, err := p.Client.Do(req.WithContext(backend.WithWatchdog(ctx, dog)))
	if decided.Swap(true) {
		if err == nil {
			resp.Body.Close()
		}
		err = backend.ErrStraggler
	}
	outcome := err
	if err == nil && resp.StatusCode >= http.StatusBadRequest && !backend.Fatal(backend.Refused(resp)) {
		outcome = backend.Refused(resp)
	}
	if p.stragglers.End(timed, time.Since(began), outcome); err != nil {
		end()
		return nil, err
	}
	dog.Hear()
	resp.Body = patientBody{dog.Reader(resp.Body), resp.Body, end}
	return resp, nil
}

type patientBody struct {
	io.Reader
	body io.Closer
	end  func()
}

func (b patientBody) Close() error {
	defer b.end()
	return b.body.Close()
}

// NoCache has caches on the way ask the vault. They may otherwise answer from memory for days.
func NoCache(h http.Header) { h.Set("Cache-Control", "no-cache") }

// CacheBuster begins a query parameter that is new in each request, and so is no part of the request's identity.
const CacheBuster = "mete-fresh="

// EchoHeader is in every answer of 'mete vault', and holds the Echo of the URL that was asked for.
const EchoHeader = "Mete-Fresh"

// Echo returns a short hash of a URL's cache-busting parameter, which may be absent.
func Echo(u *url.URL) string {
	return fmt.Sprintf("%.8x", backend.SumOf(u.Query().Get(strings.TrimSuffix(CacheBuster, "="))))
}

// WithoutCacheBuster returns u without that parameter.
func WithoutCacheBuster(u *url.URL) *url.URL { return without(u, CacheBuster) }

// without returns u without the parameters that begin in any of these ways.
func without(u *url.URL, starts ...string) *url.URL {
	plain := *u
	plain.RawQuery = strings.Join(slices.DeleteFunc(strings.Split(u.RawQuery, "&"), func(p string) bool {
		return slices.ContainsFunc(starts, func(start string) bool { return strings.HasPrefix(p, start) })
	}), "&")
	return &plain
}
