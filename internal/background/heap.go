package background

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// leastLimit is the memory that any job may fill with garbage.
	leastLimit = 160 << 20
	// A job that needs more gets 1/garbageShare of its live heap on top. The collector's work then grows
	// no faster than the job, whereas under a fixed limit it would run without a pause.
	garbageShare = 5
)

// LimitHeap keeps garbage from doubling a large job's memory, for the rest of the process's life.
func LimitHeap() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	live, overhead := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	for _, s := range samples[2:] {
		overhead -= s.Value.Uint64()
	}
	debug.SetMemoryLimit(int64(max(leastLimit, overhead+live+live/garbageShare)))
	runtime.AddCleanup(new(*byte), func(struct{}) { LimitHeap() }, struct{}{}) // which runs after the next collection
}
