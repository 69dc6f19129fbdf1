package readback

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

// Rot that comes after a piece has been read goes unseen, so a check lapses. This file says when.
//
// A pass is an unbroken stretch of reading, in which any piece that is read again is the one with the oldest check. The checks of the pass
// under way never lapse, so none of them is older than one reading of each piece. Any other check lapses at the age of History.Fresh, which is zero by default.

// longestRest is how long a pass may rest in all, if it has begun with the reading of bytes that the run keeps. Any other pass may not rest.
const longestRest = time.Second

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

// resume begins some reading. That belongs to the last pass, unless this has rested for too long.
func (c *Checker) resume() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.atWork++; c.atWork > 1 {
		return
	} else if c.rested += c.History.clock.now() - c.restBegan; c.rested >= longestRest || c.keptIn != c.passes || c.passes == 0 {
		c.passes, c.rested = c.passes+1, 0
	}
}

// rest ends what resume began.
func (c *Checker) rest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.atWork, c.restBegan = c.atWork-1, c.History.clock.now()
}

// lapse takes back the checks of earlier passes and jobs that would be too old by the time that all else
// has been read, and reports whether there were any. After done, all stay.
func (c *Checker) lapse() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.served {
		return false
	}
	oldest := c.History.clock.now() - c.History.Fresh
	lapses := func(p piece, toRead int64) bool { return p.at <= oldest+c.speed.timeFor(toRead) }
	var old []int32
	for index, p := range c.pieces {
		if p.state == checked && p.pass != c.passes && lapses(p, c.total) {
			old = append(old, int32(index))
		}
	}
	c.sortByAge(old)
	for n, index := range old {
		if !lapses(c.pieces[index], c.unchecked) {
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
