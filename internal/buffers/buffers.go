// Package buffers reuses large byte slices of any size. Fresh memory costs a page fault for every 4 kB, which is more than copying it does.
package buffers

import (
	"math/bits"
	"sync"
)

// pools has one for each power of two.
var pools [bits.UintSize]sync.Pool

func classOf(size int) int { return bits.Len(uint(max(size, 1) - 1)) }

// Get returns a slice of this size, whose content is arbitrary.
func Get(size int) []byte {
	if b, ok := pools[classOf(size)].Get().(*[]byte); ok {
		return (*b)[:size]
	}
	return make([]byte, size, 1<<classOf(size))
}

// Put gives back a slice from Get, which nobody may use any more. It ignores nil.
func Put(b []byte) {
	if b != nil {
		pools[classOf(cap(b))].Put(&b)
	}
}
