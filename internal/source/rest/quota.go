package rest

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"mete/internal/source/backend"
)

// quotas keep a client from asking a host that has said that the client's allowance is used up, until the host said it would be renewed.
// The zero value is ready.
type quotas struct {
	renewal sync.Map // a time.Time for each such host
}

// note takes an answer from a host.
func (q *quotas) note(host string, resp *http.Response) {
	if wait := backend.QuotaWait(resp); wait > 0 {
		q.renewal.Store(host, time.Now().Add(wait))
	}
}

// refusal returns the answer that a request would get, if its host's allowance is used up.
func (q *quotas) refusal(r *http.Request) *http.Response {
	renewal, held := q.renewal.Load(r.URL.Host)
	if !held {
		return nil
	}
	left := time.Until(renewal.(time.Time))
	if left <= 0 {
		q.renewal.CompareAndDelete(r.URL.Host, renewal)
		return nil
	}
	seconds := strconv.Itoa(int((left + time.Second - 1) / time.Second))
	return &http.Response{Status: "429 Too Many Requests", StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {seconds}}, Body: http.NoBody, Request: r}
}
