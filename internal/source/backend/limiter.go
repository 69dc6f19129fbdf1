package backend

import (
	"context"
	"slices"
	"sync"
	"time"
)

// How many requests may be out at once; journal/vault-speed.md has the measurements.
const (
	// Concurrency is the number at first, and the number for a vault that is near.
	Concurrency = 16
	// MaxConcurrency is the number for a vault that is far away.
	MaxConcurrency = 256
	minConcurrency = 2
)

// slowAnswer is how many times longer than the quickest answer one may take, before it counts as having queued.
const slowAnswer = 4

// longQueue is a wait in a queue that takes the bound below Concurrency, before requests begin to time out.
const longQueue = 2 * time.Second

// recovered is how many answers in a row show that the vault has stopped refusing requests.
const recovered = 32

// A Limiter bounds the requests that are out at once. The bound rises while answers come promptly, since latency then
// sets the rate. It falls when answers queue or fail. It also keeps to its Share of the process's requests.
// The zero value is ready, and it is safe for concurrent use.
type Limiter struct {
	mu       sync.Mutex
	change   float64 // the bound, less Concurrency
	out      int
	share    *Share          // that out is counted in
	waiting  []chan struct{} // oldest first
	quickest time.Duration
	refused  bool // some request has failed, so the bound rises only slowly
	answered int  // requests in a row

	failing float64   // the part of the last few requests that were turned away
	ailed   time.Time // when that was last seen to be most of them

	resting []chan struct{} // the requests that may be repeated early, oldest first; see rest
	scouted time.Time       // when one last was, without an answer to go by
}

// allows reports whether so many more places may be taken.
func (l *Limiter) allows(more int) bool {
	return float64(l.out+more) <= Concurrency+l.change && l.share.allows(l.out+more, more)
}

// take takes places, or with a negative number gives them back.
func (l *Limiter) take(places int) {
	if l.out == 0 {
		l.share = ProcessShare()
	}
	l.share.move(l.out, l.out+places)
	l.out += places
}

// Acquire waits for a place. Callers get theirs in the order in which they asked.
// A caller keeps its place while it waits to repeat a request, so that a busy vault is left in peace.
func (l *Limiter) Acquire(ctx context.Context) error {
	if err := ctx.Err(); err != nil || l.TryAcquire() {
		return err
	}
	turn := make(chan struct{})
	l.update(func() { l.waiting = append(l.waiting, turn) })
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
		l.update(func() {
			if at := slices.Index(l.waiting, turn); at >= 0 {
				l.waiting = slices.Delete(l.waiting, at, at+1)
			} else {
				l.take(-1)
			}
		})
		return ctx.Err()
	}
}

// TryAcquire takes a place if one is free.
func (l *Limiter) TryAcquire() (ok bool) {
	l.update(func() {
		if ok = l.allows(1); ok {
			l.take(1)
		}
	})
	return ok
}

// Exceeded reports whether the bound has fallen below the places that are taken.
func (l *Limiter) Exceeded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.allows(0)
}

// aftermath is how long after an outage other readers may still be finding out that it is over.
const aftermath = 3 * time.Second

// Outage reports whether the vault turns most requests away, or has only just stopped doing so.
func (l *Limiter) Outage() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failing > 0.5 && l.out > 0 || time.Since(l.ailed) < aftermath
}

// Release gives a place back.
func (l *Limiter) Release() { l.update(func() { l.take(-1) }) }

// Observe takes the outcome of a request, and how long the vault took to begin its answer.
func (l *Limiter) Observe(wait time.Duration, err error) {
	l.update(func() {
		if err == nil && (l.quickest == 0 || wait < l.quickest) {
			l.quickest = wait
		} else if err == nil && l.change == 0 && wait > slowAnswer*l.quickest && wait < longQueue {
			l.quickest += wait / 64 // so few requests cause no such queue; the quickest answer may have come from a cache
		}
		if l.failing *= 0.75; turnedAway(err) {
			l.failing += 0.25
		}
		if l.failing > 0.5 {
			l.ailed = time.Now()
		}
		if l.answered++; err != nil {
			l.answered = 0
		} else if len(l.resting) > 0 {
			close(l.resting[0])
			l.resting = l.resting[1:]
		}
		switch {
		case Fatal(err):
		case err != nil:
			l.change, l.refused = min(l.change, float64(2*l.out-Concurrency))-1, true
		case wait > max(slowAnswer*l.quickest, longQueue):
			l.change = min(l.change, float64(l.out-Concurrency)) - 1
		case wait > slowAnswer*l.quickest && l.change >= 0:
			l.change = max(l.change-1.5, 0)
		case l.refused && l.answered > recovered:
			l.change++
		case l.refused: // the bound settles where one request in nine fails, so rarer failures cost no speed
			l.change += 1.0 / 8
		default:
			l.change += 6
		}
		l.change = min(max(l.change, minConcurrency-Concurrency), MaxConcurrency-Concurrency)
	})
}

// rest waits before a request that was turned away is repeated, for no longer than longest. After each gap the request may go early
// if no other has done so within that gap. From the first gap on, it may also go early because another request has been answered.
// So the vault gets one extra request for each gap and one for each answer, however many are waiting.
func (l *Limiter) rest(ctx context.Context, gap, longest time.Duration) error {
	woken := make(chan struct{})
	defer l.update(func() { l.resting = slices.DeleteFunc(l.resting, func(c chan struct{}) bool { return c == woken }) })
	for waited := time.Duration(0); waited < longest; waited += gap {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-woken:
			return nil
		case <-time.After(min(gap, longest-waited)):
		}
		scouts := false
		l.update(func() {
			if scouts = time.Since(l.scouted) >= gap; scouts {
				l.scouted = time.Now()
			} else if waited == 0 {
				l.resting = append(l.resting, woken)
			}
		})
		if scouts {
			break
		}
	}
	return nil
}

// update makes a change under the lock, and hands out the places that it frees.
func (l *Limiter) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for change(); len(l.waiting) > 0 && l.allows(1); l.waiting = l.waiting[1:] {
		l.take(1)
		close(l.waiting[0])
	}
}
