package rest

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

// A Doer sends HTTP requests.
type Doer interface {
	Do(*http.Request) (*http.Response, error)
}

// A Clock is a client that follows the Date header of a vault's answers.
type Clock struct {
	Client         Doer
	ahead, present atomic.Int64
}

func (c *Clock) Do(req *http.Request) (*http.Response, error) {
	resp, err := c.Client.Do(req)
	if err == nil {
		if date, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
			age, _ := strconv.ParseUint(resp.Header.Get("Age"), 10, 32)
			c.ahead.Store(int64(time.Until(date)))
			c.present.Store(int64(time.Until(date.Add(time.Duration(age) * time.Second))))
		}
	}
	return resp, err
}

// Ahead is how far the vault's clock was ahead of this machine's when it last told the time, or 0.
func (c *Clock) Ahead() time.Duration { return time.Duration(c.ahead.Load()) }

// PresentAhead is Ahead with the answer's Age added, as a cache repeats the Date of an answer that it has kept.
func (c *Clock) PresentAhead() time.Duration { return time.Duration(c.present.Load()) }
