package background

import "sync/atomic"

var mapped atomic.Int64

// Mapped counts bytes that this process has mapped outside Go's heap, or with a negative number, unmapped. LimitHeap leaves room for them.
func Mapped(bytes int) {
	mapped.Add(int64(bytes))
	MakeRoom(bytes)
}
