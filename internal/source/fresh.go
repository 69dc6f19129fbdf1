package source

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// A cache before the vault may ignore Cache-Control, as nginx's does, and keep each folder's listing from another moment.
// Then two walks agree on a tree that never was. So a tree's listings are asked for with a parameter that no cache has seen.
// Files are not, but for PastCaches: such a cache would fetch the whole file for each request, even a HEAD. They are held to their listing.

const freshParameter = "mete-fresh="

func withFresh(u *url.URL) *url.URL {
	fresh := *u
	if fresh.RawQuery != "" {
		fresh.RawQuery += "&"
	}
	fresh.RawQuery += freshParameter + rand.Text()
	return &fresh
}

func withoutFresh(u *url.URL) *url.URL {
	plain := *u
	plain.RawQuery = strings.Join(slices.DeleteFunc(strings.Split(u.RawQuery, "&"), func(p string) bool { return strings.HasPrefix(p, freshParameter) }), "&")
	return &plain
}

// keepFresh puts the parameter back, if a redirect has dropped it.
func keepFresh(req, first *http.Request) {
	if strings.Contains(first.URL.RawQuery, freshParameter) && req.URL.RawQuery == "" {
		req.URL = withFresh(req.URL)
	}
}

// tryFresh lists the top folder with the parameter, until the server has once listed something in spite of it. It returns no entries if it must go without.
// A signature may not allow it, and a server may take it for part of the name, and find nothing. A query that chooses the tree is left alone.
func (s *httpSource) tryFresh(ctx context.Context) ([]entry, *http.Response, error) {
	if s.takesFresh.Load() || len(choiceIn(&s.base)) > 0 {
		return nil, nil, nil
	}
	entries, resp, err := s.getEntries(ctx, withFresh(s.at("")))
	if err != nil && !Fatal(err) { // it may pass, and until then only a cache would answer
		return nil, nil, fmt.Errorf("%w (asked with mete-fresh in the query)", err)
	} else if len(entries) > 0 {
		s.takesFresh.Store(true)
	}
	s.triedFresh.Store(true)
	return entries, resp, nil
}

// readTop is readFolder for the top of a walk. Each walk tries the parameter anew.
func (s *httpSource) readTop(ctx context.Context) ([]entry, *url.URL, error) {
	if entries, resp, err := s.tryFresh(ctx); err != nil {
		return nil, nil, err
	} else if len(entries) > 0 {
		return settled(ctx, entries, resp)
	}
	return s.readFolder(ctx, "")
}

// readEntries lists a folder, past any cache if the server allows.
func (s *httpSource) readEntries(ctx context.Context, folder *url.URL) ([]entry, *http.Response, error) {
	if s.tree && !s.triedFresh.Load() { // another source has walked the tree
		if _, _, err := s.tryFresh(ctx); err != nil {
			return nil, nil, err
		}
	}
	if s.takesFresh.Load() && folder.Host == s.base.Host && (folder.RawQuery == "" || folder.RawQuery == s.base.RawQuery) {
		entries, resp, err := s.getEntries(ctx, withFresh(folder))
		// A folder below the top may have other rules. But one that is not found has most likely just gone, and only a cache would still list it.
		if !Fatal(err) || Absent(err) || folder.Path == s.at("").Path {
			return entries, resp, err
		}
	}
	return s.getEntries(ctx, folder)
}

type pastCachesKey struct{}

// PastCaches has a Stat under ctx pass any cache that the tree's listings pass. It is for a small file that no listing shows.
func PastCaches(ctx context.Context) context.Context {
	return context.WithValue(ctx, pastCachesKey{}, true)
}

// askAbout sends a HEAD, with the parameter if ctx says so and the server allows.
func (s *httpSource) askAbout(ctx context.Context, u *url.URL, header http.Header) (*http.Response, error) {
	if ctx.Value(pastCachesKey{}) != nil && s.takesFresh.Load() {
		resp, err := s.do(ctx, http.MethodHead, withFresh(u), header.Clone())
		if err == nil {
			forgetFresh(ctx, resp)
		}
		if !Fatal(err) || Absent(err) {
			return resp, err
		}
	}
	return s.do(ctx, http.MethodHead, u, header)
}

// forgetFresh takes the parameter out of the URL that an answer came from.
func forgetFresh(ctx context.Context, resp *http.Response) {
	resp.Request = resp.Request.WithContext(ctx) // a copy, as the transport may still hold the request
	resp.Request.URL = withoutFresh(resp.Request.URL)
}
