package background

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// leastLimit is the memory that any job may fill with garbage.
	leastLimit = 160 << 20
	// mete promises its memory in steps of this size, of which the runtime's limit does not count the program's own code.
	step, uncounted = 256 << 20, 36 << 20
	// overrun is left free in each further step of a long list, whose collection takes so long that the heap outruns its limit.
	overrun = 20 << 20
	// filesPerStep is a little over the number of files that one step is promised to hold.
	filesPerStep = 560_000
)

var mostFiles atomic.Int64

// ExpectFiles says that the process is to hold a list of so many files. With more than a step can hold, it does not strain to stay within that.
func ExpectFiles(files int) { mostFiles.Store(max(mostFiles.Load(), int64(files))) }

var burst atomic.Int64

// ExpectBuffers says that the process is to allocate buffers of some size. The runtime's limit is soft, and a few large
// buffers that are made during one collection would pass it, so it is set lower by that much.
func ExpectBuffers(size int) {
	const few, large = 5, 1 << 20
	if size > large {
		burst.Store(max(burst.Load(), int64(min(few*size, peakMargin))))
	}
}

// limitFor returns the runtime's memory limit for a live heap. Garbage gets from a sixteenth to a third as much again, or beside a long list of
// files up to as much again, and within that range only what is left of the step.
// The collector's work so grows no faster than the job. Under a fixed limit it never rested.
func limitFor(live, overhead, files uint64) uint64 {
	tight, roomy := overhead+live+live/16, overhead+live+live/3
	promised := files/filesPerStep + 1
	if files > 0 && live <= promised*step { // each collection must scan a long list
		roomy = overhead + 2*live
	} else if files > 0 { // past the promised steps, the room for garbage grows gradually
		return min(roomy, tight+(live-promised*step)/2)
	}
	room := uint64(max(int64(stepsFor(live, files)*step-uncounted-(promised-1)*overrun)-mapped.Load()-burst.Load(), 0))
	return max(tight, min(max(roomy, min(leastLimit, room-min(room, peakMargin))), room))
}

// stepsFor returns how many steps of memory the process keeps to.
func stepsFor(live, files uint64) uint64 { return max((live+step-1)/step, files/filesPerStep+1) }

// MakeRoom comes before a table of so many bytes is made. The collector cannot foresee that, so the table would come on top of the garbage.
func MakeRoom(bytes int) {
	const noticeable = 4 << 20
	if bytes < noticeable || mostFiles.Load() == 0 {
		return
	}
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	if metrics.Read(samples); samples[0].Value.Uint64()-samples[1].Value.Uint64()+uint64(bytes) > samples[2].Value.Uint64() {
		debug.FreeOSMemory()
	}
}

// LimitHeap keeps garbage from doubling a large job's memory, for the rest of the process's life.
func LimitHeap() { (&heapWatch{percent: usualPercent}).afterCycle() }

var unlimited atomic.Bool

// LiftHeapLimit ends LimitHeap, for a command that somebody waits for and that is no guest. Under the limit, a heap that grows fast is collected without a pause.
func LiftHeapLimit() { unlimited.Store(true) }

// recentCycles is how many collections the live heap is judged by. Each counts as live whatever was allocated during it, so a limit that
// followed the last alone would rise with every burst of garbage.
const recentCycles = 6

// A small heap that is collected more often than restless, as during a listing, may grow further between collections. The limit still holds.
const (
	restless                  = 50 * time.Millisecond
	usualPercent, mostPercent = 100, 800
)

type heapSize struct{ live, overhead uint64 }

// lastHeap is nil in a process that has no LimitHeap.
var lastHeap atomic.Pointer[heapSize]

// setLimit fits the runtime's limit to the last collections, and to what is mapped now.
func setLimit() {
	if h := lastHeap.Load(); h != nil && !unlimited.Load() {
		debug.SetMemoryLimit(int64(limitFor(h.live, h.overhead, uint64(mostFiles.Load()))))
	}
}

type heapWatch struct {
	recent  []uint64  // the live heaps
	last    time.Time // when the last collection ended
	percent int       // as in GOGC
}

func (w *heapWatch) afterCycle() {
	if unlimited.Load() {
		if debug.SetMemoryLimit(math.MaxInt64); os.Getenv("GOGC") == "" {
			debug.SetGCPercent(usualPercent / 2)
		}
		return
	}
	percent := max(w.percent/2, usualPercent)
	if gap := time.Since(w.last); gap < restless && len(w.recent) == recentCycles { // any process has a few as it starts
		percent = min(2*w.percent, mostPercent)
	} else if gap < 4*restless {
		percent = w.percent
	}
	if percent != w.percent && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
	w.last, w.percent = time.Now(), percent

	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	live, overhead := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	for _, s := range samples[2:] {
		overhead -= s.Value.Uint64()
	}
	w.recent = append(w.recent[max(len(w.recent)+1-recentCycles, 0):], live)
	lastHeap.Store(&heapSize{slices.Min(w.recent), overhead})
	setLimit()
	mostMapped.Store(new(cacheRoom(slices.Min(w.recent), overhead, uint64(mostFiles.Load()))))
	runtime.AddCleanup(new(*byte), (*heapWatch).afterCycle, w) // which runs after the next collection
}
