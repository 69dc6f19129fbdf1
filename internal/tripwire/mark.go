package tripwire

import (
	"sync"
	"sync/atomic"
)

// A Mark proves that a file was left alone, without relying on its times. If MarkOf gives the same mark at two
// moments, then both calls saw the same file, and no program wrote to it in between, even through a mapping.
// The zero Mark proves nothing.
type Mark int32

// Proves reports whether the file has been left alone since it had the earlier mark.
func (m Mark) Proves(earlier Mark) bool { return m != 0 && m == earlier }

// Marks lays the marks of many files, and gives them back. The kernel limits each user's watches, and other programs need
// theirs, so all Marks of a process together take half of that limit at most. The methods may be called concurrently.
type Marks struct {
	mu   sync.Mutex
	held map[Mark]struct{}
}

var (
	heldMarks atomic.Int64 // by all Marks
	mostMarks = sync.OnceValue(func() int64 { return mostWatches() / 2 })
)

// Of returns the present Mark of the file at path. The last quarter of the allowance is kept for files that are large.
func (m *Marks) Of(path string, large bool) Mark {
	most := mostMarks()
	if !large {
		most -= most / 4
	}
	return m.hold(markPath(path, true), most)
}

// Stands reports whether the file at path still has a mark. It is quicker than Of, but misses a writer that still has the file mapped.
func (m *Marks) Stands(path string, mark Mark) bool {
	return m.hold(markPath(path, false), 0).Proves(mark)
}

// hold takes note of a mark. It gives a new one back and returns zero, if the process has the most that it may.
func (m *Marks) hold(mark Mark, most int64) Mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, held := m.held[mark]; held || mark == 0 {
		return mark
	} else if heldMarks.Load() >= most {
		unmark(mark)
		return 0
	} else if m.held == nil {
		m.held = map[Mark]struct{}{}
	}
	m.held[mark] = struct{}{}
	heldMarks.Add(1)
	return mark
}

// Keep gives back every mark that is not wanted.
func (m *Marks) Keep(wanted func(Mark) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for mark := range m.held {
		if !wanted(mark) {
			unmark(mark)
			delete(m.held, mark)
			heldMarks.Add(-1)
		}
	}
}
