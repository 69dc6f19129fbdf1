package background

import "sync/atomic"

var mapped atomic.Int64

// Mapped counts bytes that this process has mapped outside Go's heap, or with a negative number, unmapped. LimitHeap leaves room for them.
func Mapped(bytes int) {
	if mapped.Add(int64(bytes)); bytes > 0 { // several jobs may map theirs before the next collection
		setLimit()
	}
	MakeRoom(bytes)
}
