// Package bitset is a fixed-size set of small integers. Its words are exposed,
// so that callers can combine several sets 64 members at a time.
package bitset

import (
	"iter"
	"math/bits"
)

// A Set holds integers from 0 up to the size it was made with.
type Set []uint64

// New returns an empty set with room for 0 to n-1.
func New(n int) Set { return make(Set, (n+63)/64) }

// Has reports whether i is in the set.
func (s Set) Has(i int) bool { return s[i>>6]>>(i&63)&1 != 0 }

// Add puts i in the set.
func (s Set) Add(i int) { s[i>>6] |= 1 << (i & 63) }

// Remove takes i out of the set.
func (s Set) Remove(i int) { s[i>>6] &^= 1 << (i & 63) }

// Put adds or removes i.
func (s Set) Put(i int, member bool) {
	if member {
		s.Add(i)
	} else {
		s.Remove(i)
	}
}

// AddRange adds from, up to but not including to.
func (s Set) AddRange(from, to int) {
	for w := from >> 6; w<<6 < to; w++ {
		s[w] |= mask(w, from, to)
	}
}

// RemoveRange takes out from, up to but not including to.
func (s Set) RemoveRange(from, to int) {
	for w := from >> 6; w<<6 < to; w++ {
		s[w] &^= mask(w, from, to)
	}
}

// Count is the number of members from from, up to but not including to.
func (s Set) Count(from, to int) (n int) {
	for w := from >> 6; w<<6 < to; w++ {
		n += bits.OnesCount64(s[w] & mask(w, from, to))
	}
	return n
}

// mask has the bits of word w that lie in the range.
func mask(w, from, to int) uint64 {
	return ^uint64(0) << max(from-w<<6, 0) & (^uint64(0) >> max((w+1)<<6-to, 0))
}

// All yields the members in order. The member just yielded may be removed.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for w := range s {
			for i := range Members(w, s[w]) {
				if !yield(i) {
					return
				}
			}
		}
	}
}

// Members yields the integers that word would stand for at index w of a Set.
func Members(w int, word uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; word != 0; word &= word - 1 {
			if !yield(w<<6 + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}
