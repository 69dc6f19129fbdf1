package web

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// If a file changes and keeps its ETag, a cache goes on serving the old bytes, even after it has asked the vault whether they are current.
// So once a hash, a seal or the fleet has contradicted a read, the job's further reads go under a URL that only this job uses.
// So they do once a read has been answered with another version than the job's. And if a HEAD's answer cannot be current, that file takes a detour.
// All nodes use the same URL, because a cache may fetch the whole file for each URL that is new to it.

const jobParameter = "mete-job="

type doubtKey struct{}

// A Doubt says whether one job's reads must get past what caches hold.
type Doubt struct {
	job      string
	raised   atomic.Bool
	versions bool            // see WithBypass
	outdated hashSet[string] // the paths that have another version past the cache, which would fetch it for each request
	refuted  atomic.Bool     // the plain URL has given wrong bytes, and not just another version
	answered atomic.Bool     // the server is known to answer the query
	failing  atomic.Int64    // since when it has not, in Unix nanoseconds
	failed   atomic.Bool     // it still had not after queryPatience
}

// queryPatience is how long the query may fail in ways that usually pass, before a server that has never answered it is asked without.
const queryPatience = 10 * time.Second

// WithDoubt returns a context for the reads of the job with this ID, and their Doubt, which has not been raised.
func WithDoubt(ctx context.Context, job string) (context.Context, *Doubt) {
	d := &Doubt{job: job}
	return context.WithValue(ctx, doubtKey{}, d), d
}

// Raise says that some read has been contradicted.
func (d *Doubt) Raise() {
	d.refuted.Store(true)
	d.raised.Store(true)
}

// WithBypass returns a context whose reads, and whose HEADs for the versions of files, all go under the URLs that have this key.
func WithBypass(ctx context.Context, key string) context.Context {
	ctx, d := WithDoubt(ctx, key)
	d.versions = true
	d.Raise()
	return ctx
}

// doubtIn returns the Doubt of a context, if that has been raised.
func (s *Server) doubtIn(ctx context.Context) *Doubt {
	if d, _ := ctx.Value(doubtKey{}).(*Doubt); d != nil && d.raised.Load() && !s.options.TrustCache {
		return d
	}
	return nil
}

// raiseDoubt raises the Doubt of a context, and reports whether there is one to go by.
func (s *Server) raiseDoubt(ctx context.Context) bool {
	if d, _ := ctx.Value(doubtKey{}).(*Doubt); d != nil {
		d.raised.Store(true)
	}
	return s.doubtIn(ctx) != nil
}

// A detour is the way past a cache by which one version of a file was found.
type detour struct {
	version string
	doubt   *Doubt
}

// doubtFor returns the Doubt that every request about this version of a file goes by, or nil.
func (s *Server) doubtFor(ctx context.Context, f dataset.File) *Doubt {
	if d := s.doubtIn(ctx); d != nil {
		return d
	} else if known, ok := s.caches.detours.Load(f.Name); ok && known.(detour).version == f.Version {
		return known.(detour).doubt
	}
	return nil
}

// headAround repeats a HEAD whose answer cannot be current, under a URL that is made from the ETag which shows that. If fits
// accepts the new answer, it is returned, and the file's other requests go the same way. Otherwise the answer is nil.
func (s *Server) headAround(ctx context.Context, f dataset.File, o backend.StatOptions, etag string, fits func(dataset.File, http.Header) bool) (dataset.File, *http.Response, error) {
	if s.options.TrustCache || o.PastCaches || o.OnlyPastCaches {
		return f, nil, nil
	}
	ctx = WithBypass(ctx, fmt.Sprintf("%.8x", backend.SumOf(etag)))
	f, resp, err := s.headOnce(ctx, f, o)
	if err != nil && !backend.Fatal(err) {
		return f, nil, err
	} else if err != nil || !fits(f, resp.Header) {
		return f, nil, nil
	}
	s.caches.detours.Store(f.Name, detour{f.Version, s.doubtIn(ctx)})
	return f, resp, nil
}

// askAfter sends a request that follows the one which gave a file's version.
func (s *Server) askAfter(ctx context.Context, method string, f dataset.File, header http.Header) (*http.Response, error) {
	return s.doubtFor(ctx, f).send(ctx, s.locate(f), func(u *url.URL) (*http.Response, error) { return s.do(ctx, method, u, header) })
}

// sendRead sends the GET for a range.
func (s *Server) sendRead(ctx context.Context, d *Doubt, u *url.URL, header http.Header) (*http.Response, error) {
	return d.send(ctx, u, func(u *url.URL) (*http.Response, error) {
		return s.sendBy(ctx, rest.Shortcutting{Client: &s.clock}, http.MethodGet, u, header.Clone())
	})
}

// send has ask request u with the job's parameter, unless d is nil. If the server refuses that, or never answers it, the plain URL has to do.
func (d *Doubt) send(ctx context.Context, u *url.URL, ask func(*url.URL) (*http.Response, error)) (*http.Response, error) {
	if d == nil || d.outdated.has(u.Path) || d.givenUp() {
		return ask(u)
	}
	resp, err := ask(withParameter(u, jobParameter+d.job))
	if err == nil {
		served := *resp.Request.URL
		served.RawQuery = strings.Join(slices.DeleteFunc(strings.Split(served.RawQuery, "&"), func(p string) bool { return p == jobParameter+d.job }), "&")
		resp.Request = resp.Request.WithContext(ctx) // a copy, as the transport may still hold the request
		resp.Request.URL = &served
		d.answered.Store(true)
		return resp, nil
	}
	if _, refused := errors.AsType[*backend.Refusal](err); !refused || backend.Busy(err) {
		now := time.Now().UnixNano()
		if d.failing.CompareAndSwap(0, now); now-d.failing.Load() >= int64(queryPatience) {
			d.failed.Store(true)
		}
		return resp, err
	} else if backend.RefusedWith(err, http.StatusRequestedRangeNotSatisfiable) { // that is an answer about the file, and not about the query
		return resp, err
	} else if backend.RefusedWith(err, http.StatusPreconditionFailed) {
		d.outdated.add(u.Path)
	}
	return ask(u)
}

// givenUp reports whether the query has only ever failed, for long enough. The plain URL then ends the job, with the
// change that raised the doubt. If that URL has given wrong bytes instead, the query is waited for, as the vault may be down.
func (d *Doubt) givenUp() bool {
	return d.failed.Load() && !d.answered.Load() && !d.refuted.Load()
}
