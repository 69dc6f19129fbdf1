package readback

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

// Rot that comes after a piece has been read goes unseen, so a check lapses with age. This file says when.

const (
	// A check lasts for agePasses times as long as the checker takes to read the whole copy. With no slack at all, a short
	// rest would cost a whole pass: in the time that it takes to repeat the checks that have lapsed, as many more would lapse.
	agePasses = 2
	// leastAge is the shortest life of a check, however small the copy is.
	leastAge = time.Second
)

// A moment is a reading of a clock.
type moment = time.Duration

// never is the moment of a check that has not been made.
const never = moment(math.MinInt64 / 2)

// A clock goes by the larger of the monotonic and the wall clock's steps. So neither a suspended
// machine nor a date that is set back makes a check seem younger than it is.
type clock struct {
	source func() time.Time // nil is time.Now

	mu      sync.Mutex
	last    time.Time
	elapsed time.Duration
}

func (c *clock) now() moment {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.source != nil {
		now = c.source()
	}
	if c.last.IsZero() {
		c.last = now
	}
	// The two clocks are read an instant apart. Only a large difference counts, so that those errors do not add up.
	step := max(now.Sub(c.last), 0)
	if wall := now.Round(0).Sub(c.last.Round(0)); wall > step+time.Second {
		step = wall
	}
	c.last, c.elapsed = now, c.elapsed+step
	return c.elapsed
}

// A speed measures how fast the checker reads, over the time in which any of its readers was at work.
type speed struct {
	readers int
	since   moment // of the last change in readers
	busy    time.Duration
	bytes   int64
}

func (s *speed) note(now moment, readers int, bytes int64) {
	if s.readers > 0 {
		s.busy += now - s.since
	}
	s.readers, s.since, s.bytes = s.readers+readers, now, s.bytes+bytes
}

// timeFor returns how long reading would take, or zero if nothing has been read yet.
func (s *speed) timeFor(bytes int64) time.Duration {
	if s.bytes == 0 {
		return 0
	}
	return time.Duration(min(float64(s.busy)*float64(bytes)/float64(s.bytes), float64(-never/8)))
}

// life returns how long a check lasts. The caller holds mu.
func (c *Checker) life() time.Duration {
	return max(agePasses*c.speed.timeFor(c.total), leastAge, c.History.Fresh)
}

// expire takes back the checks that were made before a moment. The caller holds mu.
func (c *Checker) expire(before moment) {
	for index := range c.pieces {
		if p := &c.pieces[index]; p.state == checked && p.at < before {
			c.set(index, unchecked)
		}
	}
}

// lapse takes back the checks that would be too old by the time that all else has been read, and reports whether there were any.
// Those that were made since Finish was first called stay, since another pass could do no better. After done, all stay.
func (c *Checker) lapse() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.served {
		return false
	}
	now, life := c.History.clock.now(), c.life()
	if c.finishing == never {
		c.finishing = now
	}
	var old []int32
	for index, p := range c.pieces {
		if p.state == checked && p.at < min(c.finishing, now+c.speed.timeFor(c.total)-life) {
			old = append(old, int32(index))
		}
	}
	c.sortByAge(old)
	for n, index := range old {
		if c.pieces[index].at >= now+c.speed.timeFor(c.unchecked)-life {
			return n > 0
		}
		c.set(int(index), unchecked)
	}
	return old != nil
}

// sortByAge puts the pieces with the oldest checks first. The caller holds mu.
func (c *Checker) sortByAge(pieces []int32) {
	slices.SortFunc(pieces, func(a, b int32) int { return cmp.Or(cmp.Compare(c.pieces[a].at, c.pieces[b].at), cmp.Compare(a, b)) })
}

// Oldest returns the age of the oldest check.
func (c *Checker) Oldest() (age time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.History.clock.now()
	for _, p := range c.pieces {
		if p.state == checked {
			age = max(age, now-p.at)
		}
	}
	return age
}
