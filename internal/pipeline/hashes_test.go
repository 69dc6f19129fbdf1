package pipeline

import (
	"fmt"
	"runtime"
	"sync"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/step"
)

// A tree can have a checksum waiting for each of its files, and their stacks would pass the bound on memory.
func TestChecksumsThatWaitTakeNoGoroutines(t *testing.T) {
	const files = 5000
	spec := job.Spec{Peers: 1, ChunkSize: 4, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}}
	for n := range files {
		spec.Files = dataset.ListOf(append(spec.Files.Slice(), dataset.File{Name: fmt.Sprintf("%04d", n), Size: 4}))
	}
	j, err := job.New(spec)
	must(t, err)
	s := newRig(t, j, Config{}, nil)
	var core sync.Mutex
	hashed := 0
	s.onStep = func(e step.Event) {
		core.Lock()
		defer core.Unlock()
		if _, ok := e.(step.Hashed); ok {
			hashed++
		}
	}

	core.Lock() // as in a step, so that none can end
	before := runtime.NumGoroutine()
	for n := range files {
		s.disk.Do(step.Hash{File: n, From: n, To: n + 1})
	}
	more := runtime.NumGoroutine() - before
	core.Unlock()
	if s.workers.Wait(); more > files/10 || hashed != files {
		t.Errorf("%d checksums took %d goroutines, and %d ended", files, more, hashed)
	}
}
