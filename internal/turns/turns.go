// Package turns decides when each of a process's datasets begins on new data.
//
// Syncs that all run at once each take the link for their own, and all end late. So a dataset waits while those before
// it have enough left to keep the link busy, or fill the memory. The order only advises: a dataset that hangs soon stops counting,
// and one that other nodes have begun goes first, so that they do not take this node for dead. See docs/design/scheduling.md.
package turns

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// horizon is how much work is kept under way, at the best recent rate. It must cover the start and the end of a sync, when the link is idle.
	horizon = 1500 * time.Millisecond
	// leastBacklog is the work that is kept under way before any rate is known.
	leastBacklog = 4 << 20
	// stall is how long a sync may fetch nothing and still count as under way.
	stall = 1500 * time.Millisecond
	// A dataset does not wait for a sync that has this many times as much left, since it would hardly delay that one.
	dwarfs = 16
	// courtesy is how long a dataset waits for an earlier one that is still looking at its vault.
	courtesy = time.Second

	// A sync may be held back by its own vault, and leave the link idle. So after firstProbe with no new sync, one more begins.
	// The wait doubles each time that this fails to raise the rate by worthwhile.
	firstProbe, worthwhile = 10 * time.Second, 1.25

	checkEvery = 50 * time.Millisecond
	// rateWindow is the time over which the rate is measured, and peakLife that in which the best rate loses about two thirds.
	rateWindow, peakLife = 500 * time.Millisecond, time.Minute
)

// A Queue orders the datasets of one process. The zero value is empty.
type Queue struct {
	mu       sync.Mutex
	places   []*Place // by priority, and then by name
	checking bool     // a timer is set, as it is while any dataset waits

	fetched    int64 // since measured
	measured   time.Time
	rate, peak float64 // bytes a second

	lastBegun  time.Time
	probeGap   time.Duration
	rateBefore float64 // the last probe, or 0 once that has been judged

	chores chan struct{} // has an element for each that is under way
}

// A Place is one dataset's. The methods of a nil Place are those of a dataset that has the process to itself.
type Place struct {
	queue    *Queue
	name     string
	priority int
	granted  chan struct{}

	// These are under the queue's lock.
	looking time.Time // since when, or zero
	wants   *Size     // of the version that waits, or nil if none does
	hurried bool      // that version does not wait for the link
	sync    *running  // nil unless one is under way

	device   uint64
	diskBusy func() bool
	began    time.Time // the last sync
	memory   int64     // that it takes
	atWork   bool      // it was, when last asked, or has begun since
}

// A Meter says how many bytes a sync has fetched, and how many it lacks.
type Meter func() (fetched, left int64)

type running struct {
	meter         Meter // nil while it has no node
	fetched, left int64
	moved         time.Time // when it last fetched anything, or began
}

// Add gives a dataset its place. Higher priorities go first.
func (q *Queue) Add(name string, priority int) *Place {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.chores == nil {
		q.chores = make(chan struct{}, mostChores)
	}
	p := &Place{queue: q, name: name, priority: priority, granted: make(chan struct{}, 1), looking: time.Now()}
	q.places = append(q.places, p)
	slices.SortFunc(q.places, func(a, b *Place) int { return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.name, b.name)) })
	return p
}

func (p *Place) locked(change func()) {
	if p != nil {
		p.queue.mu.Lock()
		defer p.queue.mu.Unlock()
		change()
	}
}

// Look says that the dataset has begun to look at its vault. That withdraws any version that waits. Call ended after the look.
func (p *Place) Look() (ended func()) {
	p.locked(func() {
		if p.looking, p.wants = time.Now(), nil; len(p.granted) > 0 {
			<-p.granted
			p.sync = nil
		}
	})
	return func() { p.locked(func() { p.looking = time.Time{} }) }
}

// Wait asks for a turn for a version. Granted gets a signal when that has come.
func (p *Place) Wait(size Size) {
	p.locked(func() {
		q := p.queue
		if p.wants, p.hurried = &size, false; !q.checking {
			q.checking, q.probeGap, q.lastBegun, q.measured, q.fetched = true, firstProbe, time.Now(), time.Time{}, 0
			time.AfterFunc(0, q.check)
		}
	})
}

// Granted gets one signal for each Wait that is not withdrawn.
func (p *Place) Granted() <-chan struct{} {
	if p == nil {
		return nil
	}
	return p.granted
}

// Waits reports whether a version waits for its turn.
func (p *Place) Waits() (waits bool) {
	p.locked(func() { waits = p.wants != nil })
	return waits
}

// Hurry puts a version that waits ahead of the others. It has its turn at once, unless even hurriedMemory is taken.
func (p *Place) Hurry() {
	p.locked(func() {
		if p.hurried = true; p.wants != nil && p.queue.hasMemory(p) {
			p.grant(time.Now())
		}
	})
}

// Watch has the queue follow the dataset's sync until stop is called. meter is called from other goroutines, and with no lock held.
func (p *Place) Watch(meter Meter) (stop func()) {
	r := &running{meter: meter, moved: time.Now()}
	p.locked(func() {
		if p.sync != nil {
			r.left = p.sync.left
		}
		p.sync = r
	})
	return func() {
		p.locked(func() {
			if p.sync == r {
				p.sync = nil
			}
		})
	}
}

func (p *Place) grant(now time.Time) {
	p.began, p.memory, p.atWork = now, p.wants.memory(), true
	p.sync, p.wants, p.queue.lastBegun = &running{left: p.wants.Bytes, moved: now}, nil, now
	p.granted <- struct{}{}
}

// check gives out the turns that are due, and is repeated while any dataset waits.
func (q *Queue) check() {
	q.readMeters()
	q.readDisks()
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.measure(now)
	probing := now.Sub(q.lastBegun) >= q.probeGap
	for _, p := range q.inLine(now) {
		hasLink := p.hurried || q.hasRoom(p, now)
		if !hasLink && !probing || !q.hasMemory(p) {
			continue
		}
		if p.grant(now); !hasLink {
			probing, q.probeGap, q.rateBefore = false, 2*q.probeGap, max(q.rate, 1)
		}
	}
	if q.checking = slices.ContainsFunc(q.places, func(p *Place) bool { return p.wants != nil }); q.checking {
		time.AfterFunc(checkEvery, q.check)
	}
}

// inLine returns the datasets that may have their turns: the hurried ones, and then the others, up to one that is still looking at its vault.
func (q *Queue) inLine(now time.Time) (line []*Place) {
	for _, p := range q.places {
		if p.wants != nil && p.hurried {
			line = append(line, p)
		}
	}
	for _, p := range q.places {
		if p.wants == nil && now.Sub(p.looking) < courtesy {
			break
		} else if p.wants != nil && !p.hurried {
			line = append(line, p)
		}
	}
	return line
}

func (q *Queue) readMeters() {
	q.mu.Lock()
	var all []*running
	for _, p := range q.places {
		if p.sync != nil && p.sync.meter != nil {
			all = append(all, p.sync)
		}
	}
	q.mu.Unlock()
	for _, r := range all {
		fetched, left := r.meter()
		q.mu.Lock()
		if fetched > r.fetched {
			q.fetched, r.moved = q.fetched+fetched-r.fetched, time.Now()
		}
		r.fetched, r.left = fetched, left
		q.mu.Unlock()
	}
}

// measure updates the rates, and judges the last probe by them.
func (q *Queue) measure(now time.Time) {
	took := now.Sub(q.measured)
	if q.measured.IsZero() { // the meters have not been read for a while
		q.measured, q.fetched = now, 0
		return
	} else if took < rateWindow {
		return
	}
	latest := float64(q.fetched) / took.Seconds()
	q.rate += (latest - q.rate) / 4
	q.peak = max(latest, q.peak*max(1-took.Seconds()/peakLife.Seconds(), 0))
	q.measured, q.fetched = now, 0
	if q.rateBefore > 0 && now.Sub(q.lastBegun) >= firstProbe/2 {
		if q.rate > worthwhile*q.rateBefore {
			q.probeGap = firstProbe / 2
		}
		q.rateBefore = 0
	}
}

// hasRoom reports whether the syncs that p must give way to have too little left to keep the link busy.
// Each that has stalled makes room for more, since the next may stall for the same reason.
func (q *Queue) hasRoom(p *Place, now time.Time) bool {
	allowed := max(int64(q.peak*horizon.Seconds()), leastBacklog)
	var backlog, stalled, moving int64
	for _, other := range q.places {
		switch r := other.sync; {
		case other == p || r == nil || r.left == 0 || other.priority < p.priority:
		case now.Sub(r.moved) >= stall:
			stalled++
		case r.left/dwarfs <= p.wants.Bytes || r.left < allowed:
			backlog, moving = backlog+r.left, moving+1
		}
	}
	return backlog < allowed || moving < stalled && q.rate <= q.peak/2
}
