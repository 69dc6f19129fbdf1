# The race detector crashes in fake time

**The problem.** One run of `go test -race ./internal/fleettest` ended in a segmentation fault outside Go code, under
`runtime.(*timer).maybeRunChan`. The caller was `backoff.Sleep`, with a duration below zero.

**The cause, as read from the runtime's source.** A timer that is overdue when a goroutine selects on it is fired by that
goroutine. For the detector, `unlockAndRun` borrows a context. In real time each processor has its own, but a synctest
bubble has one for all. So two threads can use it at once, and in fake time many nodes wake at the same instant.
The shipped program has neither bubbles nor the detector.

| Option | Result |
|---|---|
| `Sleep` makes no timer when there is nothing to wait for | Done, but any ticker or deadline can be overdue too |
| One processor for the whole package | Not timed. The tests would all share one core |
| One processor and one process for each test | Chosen for `.ci/run`. It takes about a minute on ten cores |

The detector judges by the order of events, so it finds races on one processor too.

**A wrong guess.** Other packages have bubbles with far fewer timers, so we let them keep all processors. Then
`internal/source/web` grew to 33 bubbles, and a run of CI crashed there under the detector, with a dump of registers.
Only the end of that output was kept, so that it was this crash is an inference.

**The mend.** Sixteen goroutines that wait on `time.After(0)` in a bare bubble crashed the detector in 3 runs of 3.
Every bubble is now made by `faketime.Test`, which under the detector holds the process to one processor while any bubble
is open. The same test then passed 30 times of 30. `TestNoOtherPackageMakesABubbleOfItsOwn` keeps new tests from
going round it. CI still gives each fleet test a process of its own, so that they use all cores between them.

**That mend starved other tests.** In `internal/source/web` about a hundred tests run side by side, and some bubble is nearly
always open. So the tests in real time shared one processor too. `TestListRefusesUnusableFiles`, which makes a few dozen small
requests, took 18 to 23 s in three runs, and in one run of CI it passed the source's limit of 30 s of silence. CI now gives a process to
each test of every package that imports `faketime`, through `.ci/process-per-test`. No test or limit changed.
It also runs fewer packages at once, since one package's tests can fill every core.
