package web

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// getWhole asks for all of a file. In a tree that is a repository's pointer or its list of releases, which are small and must be
// new, so the request goes past caches. A server that refuses the cache-busting parameter is asked again without it.
func (s *Server) getWhole(ctx context.Context, u *url.URL) (*http.Response, error) {
	header := http.Header{}
	if s.tree {
		rest.NoCache(header)
	}
	if !s.tree || s.options.TrustCache {
		return s.do(ctx, http.MethodGet, u, header)
	}
	resp, err := s.do(ctx, http.MethodGet, withFresh(u), header.Clone())
	if backend.Fatal(err) {
		return s.followUp(ctx, http.MethodGet, u, header)
	} else if backend.RefusedWith(err, http.StatusInternalServerError) {
		err = fmt.Errorf("%w (%s)", err, TrustCacheAdvice)
	}
	return resp, err
}
