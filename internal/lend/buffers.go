package lend

import (
	"math/bits"
	"sync"
)

// buffers has a pool for each power of two.
var buffers [bits.UintSize]sync.Pool

// getBuffer returns at least size bytes, whose content is arbitrary.
func getBuffer(size int) *[]byte {
	class := bits.Len(uint(size - 1))
	if b, ok := buffers[class].Get().(*[]byte); ok {
		return b
	}
	return new(make([]byte, 1<<class))
}

func putBuffer(b *[]byte) {
	if b != nil {
		buffers[bits.Len(uint(len(*b)-1))].Put(b)
	}
}
