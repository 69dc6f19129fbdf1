package web

import (
	"hash/maphash"
	"sync"
)

// A hashSet remembers values by 64 bits of a keyed hash, as it may get one for each folder of a tree.
// The zero value is empty. It is safe for concurrent use.
type hashSet[T comparable] struct {
	mu     sync.Mutex
	hashes map[uint64]struct{}
}

var hashSeed = maphash.MakeSeed()

func (s *hashSet[T]) add(value T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hashes == nil {
		s.hashes = map[uint64]struct{}{}
	}
	s.hashes[maphash.Comparable(hashSeed, value)] = struct{}{}
}

func (s *hashSet[T]) has(value T) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, ok := s.hashes[maphash.Comparable(hashSeed, value)]
	return ok
}
