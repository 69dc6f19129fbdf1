package source

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// firstPatience is how long a request that reads no chunk may at first stay silent.
const firstPatience = 30 * time.Second

// A patientClient gives up on a request only when it has gone silent, and allows the same
// request twice as long the next time. So no vault is too slow, and no listing too long.
type patientClient struct {
	client     httpClient
	longestGap atomic.Int64 // the longest silence that ended in an answer
	allowed    sync.Map     // a time.Duration for each request that was given up, until it is answered
}

// watchedKey marks the context of a read, which has a watchdog of its own.
type watchedKey struct{}

func (p *patientClient) Do(req *http.Request) (*http.Response, error) {
	if req.Context().Value(watchedKey{}) != nil {
		return p.client.Do(req)
	}
	askAfresh(req.Header) // any request but a read is about which version there is now
	name, limit := req.Method+" "+withoutFresh(req.URL).String(), max(firstPatience, 3*time.Duration(p.longestGap.Load()))
	if allowed, ok := p.allowed.Load(name); ok {
		limit = max(limit, allowed.(time.Duration))
	}
	ctx, cancel := context.WithCancelCause(req.Context())
	end := func() {
		if errors.Is(context.Cause(ctx), errSilent) {
			p.allowed.Store(name, 2*limit)
		} else if ctx.Err() == nil {
			p.allowed.Delete(name)
		}
		cancel(nil)
	}
	dog := &watchdog{longestGap: &p.longestGap}
	go dog.watch(ctx, limit, cancel)
	resp, err := p.client.Do(req.WithContext(ctx))
	if err != nil {
		end()
		return nil, err
	}
	dog.hear()
	resp.Body = patientBody{dog.reader(resp.Body), resp.Body, end}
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

// askAfresh has caches on the way ask the vault. They may otherwise answer from memory for days.
func askAfresh(h http.Header) { h.Set("Cache-Control", "no-cache") }
