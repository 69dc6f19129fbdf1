package mesh

import (
	"maps"
	"slices"
	"sync"
	"time"

	"mete/internal/dataset"
)

// expected has the nodes that have shown an interest in a job, and have yet to take part in it.
type expected struct {
	mu    sync.Mutex
	nodes map[string]*expectation // by name
}

type expectation struct {
	subject dataset.Hash
	since   time.Time // when the node first called
	calls   int       // under way
	until   time.Time
	arrived bool
}

// Expect notes that the node with a name is calling about a subject. It counts until just after its first link, or until a while after ended is called.
// Most nodes are soon satisfied and link to others, so that while is short at first. It grows with the time for which the node has been calling, up to longest.
func (h *Host) Expect(name string, subject dataset.Hash, longest time.Duration) (ended func()) {
	x := &h.expected
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.nodes == nil {
		x.nodes = map[string]*expectation{}
	}
	e := x.nodes[name]
	if e == nil {
		if e = new(expectation); len(x.nodes)%expireEvery == 0 {
			x.expire()
		}
		if len(x.nodes) < MaxDirectory {
			x.nodes[name] = e
		}
	}
	if e.since.IsZero() {
		e.since = time.Now()
	}
	e.subject, e.arrived = subject, false
	e.calls++
	return func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		e.calls, e.until = e.calls-1, time.Now().Add(min(SettlesWithin+time.Since(e.since), longest))
	}
}

const (
	expireEvery = 256 // nodes that are added
	// SettlesWithin is how long a node may take from its first call to its next step, or from its first link to saying what it wants.
	SettlesWithin = 2 * time.Second
)

func (x *expected) expire() {
	now := time.Now()
	maps.DeleteFunc(x.nodes, func(_ string, e *expectation) bool { return e.calls == 0 && !now.Before(e.until) })
}

func (x *expected) arrive(name string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if e := x.nodes[name]; e != nil && !e.arrived {
		x.nodes[name] = &expectation{subject: e.subject, until: time.Now().Add(SettlesWithin), arrived: true}
	}
}

// Expected returns the subjects of the nodes that still count.
func (h *Host) Expected() []dataset.Hash {
	x := &h.expected
	x.mu.Lock()
	defer x.mu.Unlock()
	x.expire()
	subjects := map[dataset.Hash]bool{}
	for _, e := range x.nodes {
		subjects[e.subject] = true
	}
	return slices.Collect(maps.Keys(subjects))
}
