package recipe

import (
	"cmp"
	"slices"
	"sync"
)

// maxShifts bounds a Shifts. A file with more edits than that is left to its Index.
const maxShifts = 1 << 12

// Shifts remembers how far some pieces of a file lie from their places in its base. It is safe for concurrent use.
type Shifts struct {
	mu    sync.Mutex
	found []shift // in order of offset
}

type shift struct{ offset, by int64 }

func (s *Shifts) find(offset int64) int {
	at, _ := slices.BinarySearchFunc(s.found, offset, func(s shift, offset int64) int { return cmp.Compare(s.offset, offset) })
	return at
}

// around returns the shifts that were found on either side of an offset, the nearer first.
func (s *Shifts) around(offset int64) (shifts []int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := s.find(offset)
	near := s.found[max(at-1, 0):min(at+1, len(s.found))]
	for _, n := range near {
		shifts = append(shifts, n.by)
	}
	if len(near) == 2 && near[1].offset-offset < offset-near[0].offset {
		slices.Reverse(shifts)
	}
	return shifts
}

// note keeps a shift, unless those on both sides of it are the same.
func (s *Shifts) note(offset, by int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := s.find(offset)
	if between := 0 < at && at < len(s.found) && s.found[at-1].by == by && s.found[at].by == by; !between && len(s.found) < maxShifts {
		s.found = slices.Insert(s.found, at, shift{offset, by})
	}
}
