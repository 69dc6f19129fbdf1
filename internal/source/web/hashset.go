package web

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"
)

// A hashSet remembers values by 64 bits of a keyed hash, as it may get one for each folder of a tree.
// The zero value is empty. It is safe for concurrent use.
type hashSet[T comparable] struct {
	mu     sync.Mutex
	older  []uint64 // in order; a map takes four times the room
	recent map[uint64]bool
}

var hashSeed = maphash.MakeSeed()

func (s *hashSet[T]) add(value T) {
	if s.has(value) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.recent == nil || len(s.recent) > len(s.older)/4 {
		s.older = slices.AppendSeq(s.older, maps.Keys(s.recent))
		slices.Sort(s.older)
		s.recent = map[uint64]bool{}
	}
	s.recent[maphash.Comparable(hashSeed, value)] = true
}

func (s *hashSet[T]) has(value T) bool {
	hash := maphash.Comparable(hashSeed, value)
	s.mu.Lock()
	defer s.mu.Unlock()
	_, old := slices.BinarySearch(s.older, hash)
	return old || s.recent[hash]
}
