package source

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// The vault bills an answer as it sends it, and the sockets' buffers hold megabytes. So a Throttle holds back requests, and not
// their answers, which would otherwise wait there for minutes, and be lost at a stop.

// limitedRequest is how much of the Throttle's time one request may ask for.
const limitedRequest = 500 * time.Millisecond

// largestWhole is the largest file that is not split for a Throttle. Its headers may have a hash that only a whole answer can be held to.
const largestWhole = 1 << 20

// longestRequest is the most bytes that the Throttle lets one request ask for just now.
func (r *Reader) longestRequest() int { return r.Throttle.Within(limitedRequest) }

// awaitLimit returns once the Throttle allows a request for n bytes. Requests take turns, so that they leave evenly and not all together.
func (r *Reader) awaitLimit(wanted context.Context, n int) error {
	if r.Throttle == nil || n <= 0 {
		return nil
	}
	r.makeLimitTurn.Do(func() { r.limitTurn = semaphore.NewWeighted(1) })
	if err := r.limitTurn.Acquire(wanted, 1); err != nil {
		return err
	}
	defer r.limitTurn.Release(1)
	for n > 0 {
		step := min(n, r.Throttle.Step())
		if err := r.Throttle.Wait(wanted, step, true); err != nil {
			return err
		}
		r.arrivals.Add(1)
		n -= step
	}
	return nil
}
