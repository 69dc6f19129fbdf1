# The race detector crashes in fake time

**The problem.** One run of `go test -race ./internal/fleettest` ended in a segmentation fault outside Go code, under
`runtime.(*timer).maybeRunChan`. The caller was `backoff.Sleep`, with a duration below zero.

**The cause, as read from the runtime's source.** A timer that is overdue when a goroutine selects on it is fired by that
goroutine. For the detector, `unlockAndRun` borrows a context. In real time each processor has its own, but a synctest
bubble has one for all. So two threads can use it at once, and in fake time many nodes wake at the same instant.
We saw the crash once, and have not reproduced it. The shipped program has neither bubbles nor the detector.

| Option | Result |
|---|---|
| `Sleep` makes no timer when there is nothing to wait for | Done, but any ticker or deadline can be overdue too |
| One processor for the whole package | Not timed. The tests would all share one core |
| One processor and one process for each test | Chosen for `.ci/run`. It takes about a minute on ten cores |

The detector judges by the order of events, so it finds races on one processor too. Other packages have bubbles with far
fewer timers, and keep all processors. To run the fleets under the detector by hand, add `-cpu 1`.
