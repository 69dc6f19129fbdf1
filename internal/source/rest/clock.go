package rest

import (
	"net/http"
	"sync/atomic"
	"time"
)

// A Doer sends HTTP requests.
type Doer interface {
	Do(*http.Request) (*http.Response, error)
}

// A Clock is a client that follows the Date header of a vault's answers.
type Clock struct {
	Client Doer
	ahead  atomic.Int64
}

func (c *Clock) Do(req *http.Request) (*http.Response, error) {
	resp, err := c.Client.Do(req)
	if err == nil {
		if date, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
			c.ahead.Store(int64(time.Until(date)))
		}
	}
	return resp, err
}

// Ahead is how far the vault's clock was ahead of this machine's when it last told the time, or 0.
func (c *Clock) Ahead() time.Duration { return time.Duration(c.ahead.Load()) }
