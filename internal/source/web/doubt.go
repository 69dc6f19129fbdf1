package web

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// If a file changes and keeps its ETag, a cache goes on serving the old bytes, even after it has asked the vault whether they are current.
// So once a hash, a seal or the fleet has contradicted a read, the job's further reads go under a URL that only this job uses.
// All nodes use the same URL, because a cache may fetch the whole file for each URL that is new to it.

const jobParameter = "mete-job="

type doubtKey struct{}

// A Doubt says whether one job's reads must get past what caches hold.
type Doubt struct {
	job    string
	raised atomic.Bool
}

// WithDoubt returns a context for the reads of the job with this ID, and their Doubt, which has not been raised.
func WithDoubt(ctx context.Context, job string) (context.Context, *Doubt) {
	d := &Doubt{job: job}
	return context.WithValue(ctx, doubtKey{}, d), d
}

// Raise says that some read has been contradicted.
func (d *Doubt) Raise() { d.raised.Store(true) }

// sendRead sends the GET for a range. If the server refuses the job's parameter, the plain URL has to do.
func (s *Server) sendRead(ctx context.Context, u *url.URL, header http.Header) (*http.Response, error) {
	client := rest.Shortcutting{Client: &s.clock}
	if d, _ := ctx.Value(doubtKey{}).(*Doubt); d != nil && d.raised.Load() && !s.options.TrustCache {
		resp, err := s.sendBy(ctx, client, http.MethodGet, withParameter(u, jobParameter+d.job), header.Clone())
		if err == nil {
			served := *resp.Request.URL
			served.RawQuery = strings.Join(slices.DeleteFunc(strings.Split(served.RawQuery, "&"), func(p string) bool { return p == jobParameter+d.job }), "&")
			resp.Request = resp.Request.WithContext(ctx) // a copy, as the transport may still hold the request
			resp.Request.URL = &served
		}
		if _, refused := errors.AsType[*backend.Refusal](err); !refused || backend.Busy(err) {
			return resp, err
		}
	}
	return s.sendBy(ctx, client, http.MethodGet, u, header)
}
