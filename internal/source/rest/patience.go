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
// A request whose answer is far slower to begin than usual is first made once more, at once.
// It is not for reads of chunks, whose caller watches them.
type PatientClient struct {
	Client     Doer
	longestGap atomic.Int64 // the longest silence that ended in an answer
	stragglers backend.Stragglers
	allowed    sync.Map // a time.Duration for each request that was given up, until it is answered
}

func (p *PatientClient) Do(req *http.Request) (*http.Response, error) {
	NoCache(req.Header) // any request but a read is about which version there is now
	resp, err := p.send(req, false)
	if errors.Is(err, backend.ErrStraggler) {
		return p.send(req, true)
	}
	return resp, err
}

// send makes one attempt. repeat says that the first was a straggler.
func (p *PatientClient) send(req *http.Request, repeat bool) (*http.Response, error) {
	name, limit := req.Method+" "+WithoutCacheBuster(req.URL).String(), max(FirstPatience, 3*time.Duration(p.longestGap.Load()))
	if allowed, ok := p.allowed.Load(name); ok {
		limit = max(limit, allowed.(time.Duration))
	}
	ctx, cancel := context.WithCancelCause(req.Context())
	dog := backend.Watch(ctx, limit, &p.longestGap, cancel)
	end := func() {
		dog.Stop()
		if errors.Is(context.Cause(ctx), backend.ErrSilent) {
			p.allowed.Store(name, 2*limit)
		} else if ctx.Err() == nil {
			p.allowed.Delete(name)
		}
		cancel(nil)
	}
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
func WithoutCacheBuster(u *url.URL) *url.URL {
	plain := *u
	plain.RawQuery = strings.Join(slices.DeleteFunc(strings.Split(u.RawQuery, "&"), func(p string) bool { return strings.HasPrefix(p, CacheBuster) }), "&")
	return &plain
}
