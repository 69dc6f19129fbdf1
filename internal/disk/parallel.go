package disk

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// This file spreads work on many files over all cores.

const (
	// longestRun is how many neighbouring files a worker takes at a time. Neighbours mostly share a folder.
	longestRun = 256
	// largeFolder is the number of names from which several workers share one folder.
	largeFolder = 4 * longestRun
)

// workers exceeds the number of cores, because a call on a cold cache waits for the disk.
func workers() int { return min(max(2*runtime.GOMAXPROCS(0), 16), 32) }

// Each calls do for each number from 0 to n-1, in parallel, and gives it a Keeping FS to use during that call.
// It stops at an error, and returns the one with the lowest number. On any FS but the machine's own it makes the
// calls in order on the caller's goroutine, so that a simulation can be replayed.
func Each(fsys FS, n int, do func(fsys FS, i int) error) error {
	crew := 1
	if _, real := fsys.(osFS); real {
		crew = max(min(n, workers()), 1)
	}
	var (
		run      = min(max(n/(4*crew), 1), longestRun)
		next     atomic.Int64
		mu       sync.Mutex
		failedAt = n
		failure  error
	)
	doRun := func(fsys FS, first int) {
		for i := first; i < min(first+run, n); i++ {
			if err := do(fsys, i); err != nil {
				next.Store(int64(n))
				mu.Lock()
				if i < failedAt {
					failedAt, failure = i, err
				}
				mu.Unlock()
				return
			}
		}
	}
	work := func() {
		fsys, release := Keeping(fsys)
		defer release()
		for runs := 1; ; runs++ {
			first := int(next.Add(int64(run))) - run
			if first >= n {
				return
			}
			if doRun(fsys, first); runs%(longestRun/run) == 0 {
				release()
			}
		}
	}
	var others sync.WaitGroup
	for range crew - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
	return failure
}

// Join is filepath.Join for a folder and a name that are clean already. Either may be empty.
func Join(folder, name string) string {
	if folder == "" || name == "" || folder == "/" {
		return folder + name
	}
	return folder + "/" + name
}
