package background

import (
	"sync/atomic"
	"testing"
)

func TestAheadKeepsOrderAndLeavesNothingRunning(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ n, wanted int }{{0, 0}, {1, 1}, {100, 100}, {100, 30}} {
		var running atomic.Int32
		got := 0
		for result := range Ahead(c.n, func(i int, spare []int) []int {
			defer running.Add(-1)
			running.Add(1)
			return append(spare[:0], i)
		}) {
			if result[0] != got {
				t.Fatalf("result %d came in place %d", result[0], got)
			} else if got++; got == c.wanted {
				break
			}
		}
		if got != c.wanted || running.Load() != 0 {
			t.Errorf("%+v: %d results, and %d calls still running", c, got, running.Load())
		}
	}
}
