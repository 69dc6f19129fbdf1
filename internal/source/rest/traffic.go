package rest

import (
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"mete/internal/source/backend"
)

// Counted guards a tuned transport against repeated answers, and adds its requests to the options' Traffic, if they have one.
func Counted(tuned *http.Transport, o backend.Options) http.RoundTripper {
	transport := guardRepeats(tuned)
	if o.Traffic == nil {
		return transport
	}
	return counted{transport, o.Traffic}
}

type counted struct {
	transport http.RoundTripper
	traffic   *backend.Traffic
}

// RoundTrip counts a request as it is written. So one that found no server costs nothing, and one that net/http repeats counts twice.
func (c counted) RoundTrip(r *http.Request) (*http.Response, error) {
	var dropped atomic.Bool
	trace := &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { dropped.Store(Dropped(info.Conn)) },
		WroteHeaders: func() {
			if !dropped.Load() {
				c.traffic.Requests.Add(1)
			}
		},
	}
	return c.transport.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), trace)))
}

// CloseIdle closes the idle connections of a transport that Counted has made.
func CloseIdle(transport http.RoundTripper) {
	switch t := transport.(type) {
	case counted:
		CloseIdle(t.transport)
	case *repeatGuard:
		t.kept.closeIdle()
	}
}
