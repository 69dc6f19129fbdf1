package node

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/store"
	"mete/internal/store/memfs"
)

// A tally is a core that only counts the hashes that it is given.
type tally struct{ hashed int }

func (c *tally) Step(_ time.Duration, e step.Event) []step.Effect {
	if _, ok := e.(step.Hashed); ok {
		c.hashed++
	}
	return nil
}

// A tree can have a checksum waiting for each of its files, and their stacks would pass the bound on memory.
func TestChecksumsThatWaitTakeNoGoroutines(t *testing.T) {
	const files = 5000
	spec := job.Spec{Peers: 1, ChunkSize: 4, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}}
	for n := range files {
		spec.Files = append(spec.Files, dataset.File{Name: fmt.Sprintf("%04d", n), Size: 4})
	}
	j, err := job.New(spec)
	must(t, err)
	st, recovered, err := store.Open(store.Options{FS: memfs.New(), Out: "/out", Job: j.ID, Layout: j.Layout})
	must(t, err)
	core := new(tally)
	s := &Node{job: j, machine: core, ctx: t.Context()}
	s.disk = newDisk(s, depot.New(st, recovered, &protocol.Config{Job: j}))

	s.mu.Lock() // as in a step, so that none can end
	before := runtime.NumGoroutine()
	for n := range files {
		s.start(step.Hash{File: n, From: n, To: n + 1})
	}
	more := runtime.NumGoroutine() - before
	s.mu.Unlock()
	if s.workers.Wait(); more > files/10 || core.hashed != files {
		t.Errorf("%d checksums took %d goroutines, and %d ended", files, more, core.hashed)
	}
}
