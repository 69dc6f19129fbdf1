package sim

import "time"

// A clock is virtual time: a queue of things to do, by when they are due and
// then by when they were queued.
type clock struct {
	now    time.Duration
	queued uint64
	heap   []task // container/heap would box every one of them
}

type task struct {
	due    time.Duration
	queued uint64
	do     func()
}

func (a *task) before(b *task) bool { return a.due < b.due || a.due == b.due && a.queued < b.queued }

func (c *clock) after(d time.Duration, do func()) {
	c.queued++
	t, at := task{c.now + max(d, 0), c.queued, do}, len(c.heap)
	c.heap = append(c.heap, t)
	for ; at > 0 && t.before(&c.heap[(at-1)/2]); at = (at - 1) / 2 {
		c.heap[at] = c.heap[(at-1)/2]
	}
	c.heap[at] = t
}

// advance does the next thing, and reports false if there is none.
func (c *clock) advance() bool {
	last := len(c.heap) - 1
	if last < 0 {
		return false
	}
	next, t, at := c.heap[0], c.heap[last], 0
	for child := 1; child < last; at, child = child, 2*child+1 {
		if child+1 < last && c.heap[child+1].before(&c.heap[child]) {
			child++
		}
		if !c.heap[child].before(&t) {
			break
		}
		c.heap[at] = c.heap[child]
	}
	c.heap[at] = t
	c.heap[last], c.heap = task{}, c.heap[:last]
	c.now = next.due
	next.do()
	return true
}
