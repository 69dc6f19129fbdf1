package backend

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// When a request is given up as a straggler; journal/vault-tail.md has the measurements.
const (
	// farSlower is how many times longer than usual a straggler has taken.
	farSlower = 8
	// leastLateness is how long a request may always wait for its first byte. It outlasts one lost packet.
	leastLateness = 250 * time.Millisecond
	// firstLateness stands in for it while there is no other request to go by.
	firstLateness = time.Second
	// answeredLeeway multiplies leastLateness for an answer that has begun, since the vault has billed it.
	answeredLeeway = 4
	// The first firstRepeats stragglers may be given up, and then one for every requestsPerRepeat requests that have ended well.
	firstRepeats, requestsPerRepeat = 4, 16
	// busyFor is how long no straggler is given up after the vault has asked for fewer requests.
	busyFor = 10 * time.Second

	stragglerTick = 50 * time.Millisecond
)

// ErrStraggler is the cause with which Stragglers cancels a request. The caller should repeat the request at once.
var ErrStraggler = errors.New("the request was far slower than usual")

// errOvertaken is for a straggler whose connection alone is at fault. It matches context.Canceled, so that the other connections are kept.
var errOvertaken = Mark(ErrStraggler, context.Canceled)

// Stragglers cancels the requests that are far slower than the others, so that they can be repeated.
//
// A throttle or a full link slows all requests together, and a repeat would then only add to the bill. So a straggler must have been
// overtaken by a request that began well after it. If nothing else is moving, one straggler is given up as a probe,
// and its repeat may overtake the rest. The zero value is ready, and it is safe for concurrent use.
type Stragglers struct {
	mu      sync.Mutex
	out     map[*Timed]struct{}
	ticking bool

	recent          [16]timing // a ring of the last requests that ended well
	ended, repeated int
	// doublings of leastLateness. It rises when a repeat is no quicker than the original, and falls when it is.
	doublings int
	probed    time.Time
	busyUntil time.Time
}

// A timing says how long a request took.
type timing struct {
	began      time.Time
	wait, took time.Duration // until the first byte, and until the last
	bytes      int64
}

// toReceive estimates how long the same request would have taken to get further than so many bytes.
func (t timing) toReceive(bytes int64) time.Duration {
	if bytes == 0 {
		return t.wait
	}
	return time.Duration(float64(t.took) * max(float64(bytes)/float64(max(t.bytes, 1)), 1))
}

// A Request describes one that is to be watched.
type Request struct {
	Repeat bool          // it replaces a straggler
	Grace  time.Duration // it may always take this long
	// MayBeSlow says that the vault may need long for it, so that it is never given up on suspicion alone.
	MayBeSlow bool
}

// A Timed is a request that Stragglers is watching.
type Timed struct {
	timing
	dog *Watchdog
	Request
	giveUp func(waited time.Duration, cause error) bool

	// These count ticks on which the watchdog was on duty, so that neither a pause of the process nor a slow disk is blamed on the vault.
	age, silence time.Duration
}

// Begin starts to time the request that dog watches.
// At each tick while the request straggles, giveUp may cancel it with the given cause. It reports whether it did.
func (s *Stragglers) Begin(dog *Watchdog, r Request, giveUp func(waited time.Duration, cause error) bool) *Timed {
	t := &Timed{timing: timing{began: time.Now()}, dog: dog, Request: r, giveUp: giveUp}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		s.out = map[*Timed]struct{}{}
	}
	if s.out[t] = struct{}{}; !s.ticking {
		s.ticking = true
		time.AfterFunc(stragglerTick, s.tick)
	}
	return t
}

// End takes the outcome of a request, and how long it waited for its first byte.
func (s *Stragglers) End(t *Timed, wait time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.out, t)
	t.wait, t.took, t.bytes = wait, time.Since(t.began), t.dog.received.Load()
	if r, refused := errors.AsType[*Refusal](err); refused && (Busy(err) || r.RetryAfter > 0) {
		if until := time.Now().Add(max(busyFor, r.RetryAfter)); until.After(s.busyUntil) {
			s.busyUntil = until
		}
	}
	switch {
	case !t.Repeat:
	case errors.Is(err, ErrStraggler) || err == nil && t.took > answeredLeeway*s.lateness() || err == nil && wait > s.lateness():
		s.doublings = min(s.doublings+1, 6)
	case err == nil:
		s.doublings = max(s.doublings-1, 0)
	}
	if err == nil {
		s.recent[s.ended%len(s.recent)] = t.timing
		s.ended++
	}
}

func (s *Stragglers) lateness() time.Duration { return leastLateness << s.doublings }

func (s *Stragglers) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for t, cause := range s.find() {
		if s.repeated >= firstRepeats+s.ended/requestsPerRepeat {
			break
		}
		waited := t.age
		s.mu.Unlock()
		givenUp := t.giveUp(waited, cause)
		if s.mu.Lock(); givenUp {
			delete(s.out, t)
			if s.repeated++; cause == ErrStraggler { // one probe at a time
				s.probed = time.Now()
				break
			}
		}
	}
	if s.ticking = len(s.out) > 0; s.ticking {
		time.AfterFunc(stragglerTick, s.tick)
	}
}

// find lets one tick pass, and returns the requests that could be given up, each with its cause.
func (s *Stragglers) find() map[*Timed]error {
	moving := 0
	for t := range s.out {
		received := t.dog.received.Load()
		if !t.dog.resting.Load() {
			t.age, t.silence = t.age+stragglerTick, t.silence+stragglerTick
		}
		if received != t.bytes {
			t.bytes, t.silence = received, 0
		}
		if t.silence <= s.lateness() {
			moving++
		}
	}
	if time.Now().Before(s.busyUntil) {
		return nil
	}
	found, recent := map[*Timed]error{}, s.recent[:min(s.ended, len(s.recent))]
	if len(recent) == 0 { // there may be no other request, as in a job with few changes, so one is given up on suspicion
		for t := range s.out {
			if t.bytes > 0 || s.repeated > 0 {
				return nil
			} else if t.age > max(firstLateness, t.Grace) && !t.MayBeSlow {
				found[t] = ErrStraggler
			}
		}
		return found
	}
	latest := slices.MaxFunc(recent, func(a, b timing) int { return a.began.Compare(b.began) })
	for t := range s.out {
		switch {
		case !s.straggles(t, recent, latest):
		case latest.began.Sub(t.began) > leastLateness/2:
			found[t] = errOvertaken
		case (moving == 0 || moving == 1 && t.silence <= s.lateness()) && time.Since(s.probed) > s.lateness():
			found[t] = ErrStraggler
		}
	}
	return found
}

// straggles reports whether a request is far behind both the latest one and three quarters of the recent ones.
func (s *Stragglers) straggles(t *Timed, recent []timing, latest timing) bool {
	if t.age <= max(s.lateness(), t.Grace) || t.bytes > 0 && t.age <= answeredLeeway*s.lateness() || t.dog.resting.Load() {
		return false
	}
	behind := func(other timing) bool { return t.age > farSlower*other.toReceive(t.bytes) }
	quicker := 0
	for _, other := range recent {
		if behind(other) {
			quicker++
		}
	}
	return behind(latest) && 4*quicker >= 3*len(recent)
}
