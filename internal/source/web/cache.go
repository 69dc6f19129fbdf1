package web

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// A cache before the vault may ignore Cache-Control, as nginx's does, and keep each folder's listing from another moment.
// Then two walks agree on a tree that never was. So a tree's listings are asked for with a parameter that no cache has seen.
// Files are not, but for PastCaches: such a cache would fetch the whole file for each request, even a HEAD. They are held to their listing,
// and where that cannot bear them out, noteIfCached leaves them to source.CheckCaches.
// Whatever decides the release, as a manifest or a marker does, is asked for with the parameter whether or not a cache has shown itself.

// cacheState is what a Server has learnt about the caches before it.
type cacheState struct {
	takesQuery atomic.Bool     // the server has listed something in spite of the parameter
	mindsQuery atomic.Bool     // it never has, and is not asked with the parameter again until the next walk
	slowBy     atomic.Int64    // the Age of a listing that no cache has kept; see getFresh
	answered   hashSet[string] // the paths that were ever answered with the parameter; any failure of those is an outage
	queries    sync.Map        // a *queryRecord for each path that has failed with it
	bypassNext sync.Map        // the files whose next read is to bypass caches, as the last that would have was throttled
	detours    sync.Map        // the last detour of each file that has had one, by its name

	versions hashSet[[2]string] // see noteIfCached
}

// noteIfCached records a file's name and version, if the answer that gave them may be a cache's.
func (s *Server) noteIfCached(f dataset.File, resp *http.Response) {
	if !s.options.TrustCache && mayBeCached(resp) {
		s.caches.versions.add([2]string{f.Name, f.Version})
	}
}

// foundByCache returns backend.Traits.Cached.
func (s *Server) foundByCache() func(dataset.File) bool {
	if s.options.TrustCache {
		return nil
	}
	return func(f dataset.File) bool { return s.caches.versions.has([2]string{f.Name, f.Version}) }
}

func withFresh(u *url.URL) *url.URL { return withParameter(u, rest.CacheBuster+rand.Text()) }

func withParameter(u *url.URL, parameter string) *url.URL {
	with := *u
	if with.RawQuery != "" {
		with.RawQuery += "&"
	}
	with.RawQuery += parameter
	return &with
}

// keepFresh puts the parameter back, if a redirect has dropped it.
func keepFresh(req, first *http.Request) {
	if strings.Contains(first.URL.RawQuery, rest.CacheBuster) && !strings.Contains(req.URL.RawQuery, rest.CacheBuster) {
		req.URL = withFresh(req.URL)
	}
}

// checkEcho refuses an answer that our own vault gave to another request. It repeats the parameter in
// every answer, so a cache that ignores queries is found out even if it gives no Age.
func checkEcho(resp *http.Response) error {
	asked := resp.Request.URL
	if echo := resp.Header.Get(rest.EchoHeader); echo == "" || echo == rest.Echo(asked) || !strings.Contains(asked.RawQuery, rest.CacheBuster) {
		return nil
	}
	return errQueryIgnored
}

var errQueryIgnored = backend.Mark(fmt.Errorf("%w: a cache or proxy ignores mete-fresh in the query, so two releases could be mixed; "+
	"have it pass queries on, or give --seal, or if the tree has a seal or does not change, add --trust-cache", backend.ErrUnsupported), ErrQueryFails)

// TrustCacheAdvice ends an error that may come of the parameter.
const TrustCacheAdvice = "if the server minds mete-fresh in a query, and no cache keeps its answers, add --trust-cache"

// mayBeCached reports whether an answer, or some redirect on the way to it, does not show that it is the vault's own.
// HTTP has a cache give its Age, but nginx's gives no sign.
func mayBeCached(resp *http.Response) bool {
	return resp != nil && (mayBeCache(resp.Header) || mayBeCached(resp.Request.Response))
}

func mayBeCache(h http.Header) bool {
	return h.Get("Age") != "" || slices.ContainsFunc(h.Values("Server"), nginxKin.MatchString) // a proxy may add its name
}

var nginxKin = regexp.MustCompile(`(?i)nginx|openresty|tengine|angie`)

// readEntries lists a folder. The answer to the parameter counts, unless the server may have minded that. Then the plain
// name's does, if it is the same or comes from no cache: a vault that is failing behind one looks just like a server that minds.
func (s *Server) readEntries(ctx context.Context, folder *url.URL) (entries index, resp *http.Response, err error) {
	if !s.tree || s.options.TrustCache || folder.Host != s.base.Host || folder.RawQuery != "" && folder.RawQuery != s.base.RawQuery {
		return s.getEntries(ctx, folder)
	}
	defer func() { err = s.memory.ConcludeFolder(folder, err) }()
	var fresh index
	refusal := errMinded
	if !s.caches.mindsQuery.Load() {
		resp, refusal = s.getFresh(ctx, folder, func(u *url.URL) (resp *http.Response, err error) {
			fresh, resp, err = s.getEntries(ctx, u)
			return resp, err
		})
		// A server may take the parameter for part of the name and find nothing, or for part of a query that chooses the tree.
		if refusal == nil && len(choiceIn(resp.Request.URL)) == 0 && (fresh.Len() > 0 || s.caches.takesQuery.Load()) {
			s.caches.takesQuery.Store(true)
			return fresh, resp, nil
		} else if refusal != nil && !backend.Fatal(refusal) || errors.Is(refusal, ErrQueryFails) || backend.Absent(refusal) && s.caches.takesQuery.Load() { // the folder has most likely just gone
			return nil, nil, refusal
		}
	}
	err = backend.Persist(ctx, func() (err error) { // a vault that throttles may never answer two requests in a row
		entries, resp, err = s.getEntries(ctx, folder)
		return err
	})
	switch {
	case err != nil:
		return nil, nil, err
	case refusal == nil && sameEntries(fresh, entries):
		s.caches.takesQuery.CompareAndSwap(false, fresh.Len() > 0)
	case !mayBeCached(resp):
		s.caches.mindsQuery.Store(!s.caches.takesQuery.Load())
	case refusal == nil:
		return nil, nil, backend.Contradiction(backend.CacheLife, fmt.Sprintf("%s is listed otherwise past any cache; clear the cache and run again, or %s", backend.Redact(folder.String()), TrustCacheAdvice))
	default:
		s.caches.mindsQuery.Store(false)
		return nil, nil, backend.Contradiction(0, fmt.Sprintf("%s is listed only where a cache may answer; run again once the vault is well, or %s", backend.Redact(folder.String()), TrustCacheAdvice))
	}
	return entries, resp, nil
}

var errMinded = errors.New("the server has minded the parameter")

const (
	ageRounding = 2 * time.Second
	// A slow clock is believed after so many answers, so far apart. A kept answer would by then have aged by more than the rounding.
	clockAnswers = 5
	clockPause   = 1100 * time.Millisecond
)

// getFresh has get ask for u with the parameter. It takes no answer that is older than the request.
//
// A cache reckons Age from the vault's Date, so a slow clock makes even a new answer seem old.
// But then Date is that far behind and moves on, while Age stands still.
func (s *Server) getFresh(ctx context.Context, u *url.URL, get func(*url.URL) (*http.Response, error)) (*http.Response, error) {
	var lastDate time.Time
	var least, most time.Duration // that the clock can be slow by, to go by each answer
	for n := 0; ; n++ {
		asked := time.Now()
		resp, err := get(withFresh(u))
		if err = s.judgeQuery(ctx, u, err); err != nil {
			return nil, err
		}
		seconds, _ := strconv.ParseUint(resp.Header.Get("Age"), 10, 32)
		age := time.Duration(seconds) * time.Second
		before := age - time.Since(asked) - ageRounding // how old it surely seemed before it was asked for
		if slow := time.Duration(s.caches.slowBy.Load()); before <= slow {
			s.caches.slowBy.CompareAndSwap(int64(slow), int64(min(slow, age))) // the clock may have been set
			return resp, nil
		}
		if n == 0 {
			resp.Body.Close()
			s.promptCache(ctx, u)
			continue
		} else if n == 1 {
			most = age
		}
		least, most = max(least, before), min(most, age)
		date, err := http.ParseTime(resp.Header.Get("Date"))
		slowClock := err == nil && date.After(lastDate) && time.Since(date) >= before && least <= most
		if slowClock && n == clockAnswers {
			s.caches.slowBy.Store(int64(most))
			return resp, nil
		}
		if resp.Body.Close(); !slowClock {
			return nil, backend.Contradiction(0, fmt.Sprintf("%s is served by a cache, as it was %d s ago, so the copy could be of an old release, or mix two; "+
				"have it bypass the cache, and check the vault's clock, or if the tree has a seal or does not change, add --trust-cache", backend.Redact(u.String()), seconds))
		}
		lastDate = date
		if err := backoff.Sleep(ctx, clockPause); err != nil {
			return nil, err
		}
	}
}

// promptCache has a cache that ignores the parameter ask the vault about u, if it does so for a condition that its own copy fails, as Apache's does.
// Only the Age of the next answer shows whether it has.
func (s *Server) promptCache(ctx context.Context, u *url.URL) {
	if resp, err := s.sendBy(ctx, &s.patient, http.MethodHead, withFresh(u), http.Header{"If-Match": {`"mete-fresh"`}}); err == nil {
		resp.Body.Close()
	}
}

// askWhole sends a request about all of a file. Under backend.Fresh, as for a repository's pointer, only an answer from past any cache counts.
func (s *Server) askWhole(ctx context.Context, method string, u *url.URL, conditions http.Header) (resp *http.Response, err error) {
	get := func(u *url.URL) (*http.Response, error) {
		header := conditions.Clone()
		if backend.WantsFresh(ctx) {
			rest.NoCache(header)
		}
		return s.do(ctx, method, u, header)
	}
	if !s.tree {
		return s.askAlone(ctx, u, get)
	} else if !backend.WantsFresh(ctx) || s.options.TrustCache {
		return get(u)
	}
	defer func() { err = s.memory.ConcludeFolder(u, err) }()
	if resp, err = s.getFresh(ctx, u, get); !backend.Fatal(err) || errors.Is(err, ErrQueryFails) {
		return resp, err
	} else if plain, refused := s.followUp(ctx, http.MethodHead, u, http.Header{}); refused == nil {
		plain.Body.Close()
		return nil, backend.Contradiction(0, fmt.Sprintf("%s is served only where a cache may answer; run again once the vault is well, or %s", backend.Redact(u.String()), TrustCacheAdvice))
	}
	return nil, err
}

// askAlone has ask request a single file, such as a manifest, with the parameter.
//
// A signed URL may take no parameter, and a CDN may ignore it. Their plain answers count, as a whole file
// mixes no versions. Under backend.Fresh they count only if they come from no cache.
func (s *Server) askAlone(ctx context.Context, u *url.URL, ask func(*url.URL) (*http.Response, error)) (resp *http.Response, err error) {
	if s.options.TrustCache {
		return ask(u)
	}
	resp, refusal := s.askPast(ctx, u, ask)
	if refusal == nil && servesPage(u, resp) {
		return orPlain(ctx, u, resp, ask)
	} else if !backend.Fatal(refusal) {
		return resp, refusal
	}
	resp, err = backend.Insist(ctx, func() (*http.Response, error) { return ask(u) })
	if err != nil || !backend.WantsFresh(ctx) {
		return resp, err
	} else if now := ledNow(refusal, resp); now != nil {
		resp.Body.Close()
		resp, err = backend.Insist(ctx, func() (*http.Response, error) { return ask(now) })
	}
	if err == nil && mayBeCached(resp) {
		resp.Body.Close()
		return nil, fmt.Errorf("%w; %s", refusal, TrustCacheAdvice)
	}
	return resp, err
}

// servesPage reports whether an answer is a web page that was not asked for, as far as its type and its first bytes show.
func servesPage(u *url.URL, resp *http.Response) bool {
	if !unaskedPage(u, resp.Header) {
		return false
	}
	body := bufio.NewReader(resp.Body)
	resp.Body = struct {
		io.Reader
		io.Closer
	}{body, resp.Body}
	start, err := body.Peek(64)
	if err != nil && err != io.EOF { // which the body repeats when the caller reads on
		return false
	}
	start = bytes.TrimLeft(start, " \t\r\n\ufeff")
	return len(start) == 0 || start[0] == '<'
}

// orPlain is for a page that has answered the parameter. A server may refuse a query with one, but a vault that is down
// behind a cache gives one too. So the plain name's answer replaces the page only if it is a file, and shows no sign of a cache.
func orPlain(ctx context.Context, u *url.URL, page *http.Response, ask func(*url.URL) (*http.Response, error)) (*http.Response, error) {
	plain, err := backend.Insist(ctx, func() (*http.Response, error) { return ask(u) })
	if backend.Fatal(err) {
		return page, nil
	} else if err == nil && (mayBeCached(plain) || unaskedPage(u, plain.Header)) {
		plain.Body.Close()
		return page, nil
	}
	page.Body.Close()
	return plain, err
}

// askPast has ask request u with the parameter. Under backend.Fresh it takes no answer whose Age shows that a cache has ignored that.
func (s *Server) askPast(ctx context.Context, u *url.URL, ask func(*url.URL) (*http.Response, error)) (resp *http.Response, err error) {
	if backend.WantsFresh(ctx) {
		resp, err = s.getFresh(ctx, u, ask)
		err = s.memory.ConcludeFolder(u, err)
	} else {
		resp, err = ask(withFresh(u))
		err = s.judgeQuery(ctx, u, err)
	}
	if err == nil {
		forgetFresh(ctx, resp)
	}
	return resp, err
}

// askAbout sends a HEAD. If o.PastCaches is set and the server allows, it goes by the rule of readEntries, or for a single file of askAlone.
func (s *Server) askAbout(ctx context.Context, u *url.URL, header http.Header, o backend.StatOptions) (*http.Response, error) {
	head := func(u *url.URL) (*http.Response, error) { return s.do(ctx, http.MethodHead, u, header.Clone()) }
	if o.PastCaches && !s.tree {
		return s.askAlone(ctx, u, head)
	} else if o.OnlyPastCaches && s.tree && !s.options.TrustCache {
		return s.askFresh(ctx, u, header)
	} else if o.PastCaches && s.tree && !s.options.TrustCache && s.memory.Last() == nil && !s.caches.takesQuery.Load() {
		return s.askUnlisted(ctx, u, header)
	} else if d := s.doubtIn(ctx); d != nil && d.versions && !o.PastCaches {
		return d.send(ctx, u, head)
	} else if !o.PastCaches || !s.caches.takesQuery.Load() {
		return s.do(ctx, http.MethodHead, u, header)
	}
	resp, refusal := s.askPast(ctx, u, head)
	switch {
	case refusal == nil:
		return resp, nil
	case backend.Absent(refusal):
		return nil, fmt.Errorf("%w; or %s", refusal, TrustCacheAdvice)
	case !backend.Fatal(refusal), errors.Is(refusal, ErrQueryFails):
		return nil, refusal
	}
	resp, err := s.followUp(ctx, http.MethodHead, u, header)
	if now := ledNow(refusal, resp); now != nil { // a cache may have kept the plain name's redirect, but not this one
		resp.Body.Close()
		resp, err = s.followUp(ctx, http.MethodHead, now, header)
	}
	if err == nil && mayBeCached(resp) {
		resp.Body.Close()
		return nil, refusal
	}
	return resp, err
}

// askFresh sends a HEAD with the parameter.
func (s *Server) askFresh(ctx context.Context, u *url.URL, header http.Header) (*http.Response, error) {
	resp, err := s.do(ctx, http.MethodHead, withFresh(u), header)
	if err == nil {
		forgetFresh(ctx, resp)
	}
	return resp, err
}

// askUnlisted is askAbout for a tree that is never listed, so that nothing has shown whether its server takes the parameter.
// The plain name's answer counts, unless it may be a cache's and the server answers the parameter too.
func (s *Server) askUnlisted(ctx context.Context, u *url.URL, header http.Header) (*http.Response, error) {
	plain, err := s.do(ctx, http.MethodHead, u, header.Clone())
	if err != nil || !mayBeCached(plain) {
		return plain, err
	}
	plain.Body.Close()
	switch fresh, err := backend.FollowUp(ctx, func() (*http.Response, error) { return s.askFresh(ctx, u, header) }); {
	case err == nil:
		return fresh, nil
	case backend.Absent(err) || errors.Is(err, ErrQueryFails):
		return nil, err
	case !backend.Fatal(err):
		return nil, s.judgeQuery(ctx, u, err)
	}
	return plain, nil
}

// ledNow returns the URL at which a request with the parameter was refused, less that, as at a signed URL. It is nil unless
// the plain name's answer came from the same path, and only the redirects on its way there are in doubt.
func ledNow(fresh error, plain *http.Response) *url.URL {
	r, ok := errors.AsType[*backend.Refusal](fresh)
	if !ok || r.At == nil || !mayBeCached(plain) || mayBeCache(plain.Header) || r.At.Host != plain.Request.URL.Host || r.At.Path != plain.Request.URL.Path {
		return nil
	}
	return rest.WithoutCacheBuster(r.At)
}

// forgetFresh takes the parameter out of the URL that an answer came from.
func forgetFresh(ctx context.Context, resp *http.Response) {
	resp.Request = resp.Request.WithContext(ctx) // a copy, as the transport may still hold the request
	resp.Request.URL = rest.WithoutCacheBuster(resp.Request.URL)
}
