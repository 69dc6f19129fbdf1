package web

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"mete/internal/seal"
	"mete/internal/source/backend"
)

// A server may fail every request that has the cache-busting parameter, with a status that usually passes. From outside,
// so does a vault that is down behind a cache. But no cache has seen a new name either, so a server that answers for one is up.

// ErrQueryFails is for a server that is up, and yet has never answered some request with the cache-busting parameter.
var ErrQueryFails = fmt.Errorf("%w: it answers other requests, but none with mete-fresh in the query, so a cache could mix two releases; "+
	"give --seal, or if no cache keeps its answers, add --trust-cache", backend.ErrUnsupported)

const (
	// The query is blamed once the server has been found up so many times in a row, each right after the query failed.
	queryTrials   = 3
	queryTrialGap = 30 * time.Second
	// These stand in for them where the plain answer would then count.
	quickTrials   = 4
	quickTrialGap = time.Second
)

// A queryRecord is how one URL has fared with the parameter.
type queryRecord struct {
	lastTrial atomic.Int64 // or the first failure, in Unix nanoseconds
	foundUp   atomic.Int64 // trials in a row
}

// judgeQuery takes the outcome of a request for u with the parameter. It returns ErrQueryFails if waiting will not help.
func (s *Server) judgeQuery(ctx context.Context, u *url.URL, err error) error {
	if err == nil || backend.Fatal(err) {
		s.caches.answered.add(u.Path)
		return err
	}
	if dial, ok := errors.AsType[*net.OpError](err); ok && dial.Op == "dial" {
		return err
	}
	known, _ := s.caches.queries.LoadOrStore(u.Path, new(queryRecord))
	record := known.(*queryRecord)
	now := time.Now().UnixNano()
	record.lastTrial.CompareAndSwap(0, now)
	trials, gap := s.trialsFor(ctx, u, err)
	if last := record.lastTrial.Load(); !s.caches.answered.has(u.Path) && now-last >= int64(gap) && record.lastTrial.CompareAndSwap(last, now) {
		if !s.answers(ctx, s.at("mete-absent-"+rand.Text())) || !s.answers(ctx, u) {
			record.foundUp.Store(0)
		} else if record.foundUp.Add(1) >= trials {
			return fmt.Errorf("%v: %w", err, ErrQueryFails)
		}
	}
	if backend.RefusedWith(err, http.StatusTooManyRequests) {
		return err
	}
	return fmt.Errorf("%w (%s)", err, TrustCacheAdvice)
}

// trialsFor returns how many trials it takes to blame the query for this failure, and how far apart they must be.
// A single file or a seal can do without the query, so it does not wait long, unless the server has asked it to.
func (s *Server) trialsFor(ctx context.Context, u *url.URL, failure error) (int64, time.Duration) {
	r, refused := errors.AsType[*backend.Refusal](failure)
	throttled := refused && (r.Status == http.StatusTooManyRequests || r.RetryAfter > 0)
	if throttled || backend.WantsFresh(ctx) || s.tree && u.Path != s.base.Path+seal.TreeName {
		return queryTrials, queryTrialGap
	}
	return quickTrials, quickTrialGap
}

// answers reports whether the server gives any final answer for u. What it says is not used.
func (s *Server) answers(ctx context.Context, u *url.URL) bool {
	resp, err := s.send(ctx, http.MethodHead, u, http.Header{})
	if err == nil {
		resp.Body.Close()
	}
	return err == nil || backend.Fatal(err)
}
