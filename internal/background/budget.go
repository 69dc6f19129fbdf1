package background

import "sync/atomic"

// The process has one budget for memory, however many jobs it runs. See journal/one-budget.md.
//
// Buffers for data on its way take what they need from one pool. Caches of pieces get what is left
// of the promised peak once the live heap has been measured, so they also give way to all that no pool counts.

const (
	// bufferPool is what one job's buffers take at line rate: for pieces from the vault and from peers, and for reading ahead of hashes.
	bufferPool = 100 << 20
	// peakMargin keeps caches and garbage away from the promised peak, since the collector may overshoot its limit.
	peakMargin = 24 << 20
)

var (
	buffered atomic.Int64
	// mostMapped is set after each collection. It is nil in a process that has no LimitHeap, and so no budget.
	mostMapped atomic.Pointer[int64]
)

// TakeBuffer counts a buffer that is about to be made, and reports false if the pool has no room for that.
// A buffer that the caller cannot make progress without is needed, and is never refused.
func TakeBuffer(bytes int, needed bool) bool {
	if buffered.Add(int64(bytes)) > bufferPool && !needed && mostMapped.Load() != nil {
		ReturnBuffer(bytes)
		return false
	}
	return true
}

// ReturnBuffer undoes TakeBuffer.
func ReturnBuffer(bytes int) { buffered.Add(-int64(bytes)) }

// passPool is what the passes over whole copies take together, which is enough for two at full speed.
const passPool = 36 << 20

var inPasses atomic.Int64

// TakePassBuffers returns how many of the buffers that a pass wants it may have. Two are never refused.
func TakePassBuffers(wanted, size int) (count int, giveBack func()) {
	count = wanted
	if over := inPasses.Add(int64(wanted*size)) - passPool; over > 0 && mostMapped.Load() != nil {
		count = max(wanted-int((over+int64(size)-1)/int64(size)), min(wanted, 2))
		inPasses.Add(int64((count - wanted) * size))
	}
	return count, func() { inPasses.Add(-int64(count * size)) }
}

// Overdrawn reports whether caches should give back some of the memory that Mapped counts.
func Overdrawn() bool {
	most := mostMapped.Load()
	return most != nil && mapped.Load() > *most
}

// cacheRoom returns how much may be mapped beside a live heap and the garbage that goes with that.
func cacheRoom(live, overhead, files uint64) int64 {
	return int64(stepsFor(live, files)*step) - uncounted - peakMargin - int64(overhead+live+live/3)
}
