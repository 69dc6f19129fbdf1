// Package faketime runs a test in a bubble of testing/synctest, safely under the race detector.
package faketime

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"mete/internal/testsize"
)

// Test is synctest.Test. Under the race detector, the process has one processor while f runs, because
// the detector crashes if two threads fire timers of one bubble at once.
// See journal/race-detector-and-fake-time.md.
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	if testsize.Race {
		defer oneProcessor()()
	}
	synctest.Test(t, f)
}

var bubbles struct {
	sync.Mutex
	running    int
	processors int // what to go back to when none runs
}

// oneProcessor limits the process to one processor until every caller has released it.
func oneProcessor() (release func()) {
	bubbles.Lock()
	defer bubbles.Unlock()
	if bubbles.running++; bubbles.running == 1 {
		bubbles.processors = runtime.GOMAXPROCS(1)
	}
	return func() {
		bubbles.Lock()
		defer bubbles.Unlock()
		if bubbles.running--; bubbles.running == 0 {
			runtime.GOMAXPROCS(bubbles.processors)
		}
	}
}
