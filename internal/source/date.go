package source

import (
	"net/http"
	"sync/atomic"
	"time"
)

// A clock follows the Date header of a vault's answers.
type clock struct{ ahead atomic.Int64 }

func (c *clock) note(resp *http.Response) {
	if date, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
		c.ahead.Store(int64(time.Until(date)))
	}
}

// Ahead implements Source.
func (c *clock) Ahead() time.Duration { return time.Duration(c.ahead.Load()) }

type httpClient interface {
	Do(*http.Request) (*http.Response, error)
}

// A datedClient shows each answer to a clock.
type datedClient struct {
	httpClient
	clock *clock
}

func (c datedClient) Do(req *http.Request) (*http.Response, error) {
	resp, err := c.httpClient.Do(req)
	if err == nil {
		c.clock.note(resp)
	}
	return resp, err
}
