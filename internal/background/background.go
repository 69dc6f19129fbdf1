// Package background makes this process a good guest on a machine that has
// other work: it gives way to that work, and wakes up as seldom as it can.
// All of it is best effort, and none of it is needed for a right answer.
package background

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Handing work between threads costs a lightly loaded peer more than the work
// itself. So it runs on one processor until it needs a good part of that one.
const (
	lookEvery = 500 * time.Millisecond
	widenAt   = 0.2 // of one processor
	narrowAt  = 0.1
)

// A thread that waits for the disk keeps its Go processor until the runtime's monitor takes that back. With few
// processors and a busy disk, links would then wait beside idle cores. So there are half as many again, up to ample.
const (
	busyDisk = 400e6 // bytes a second, read and written
	ample    = 8     // more gained nothing; see journal/direct-io.md
)

// A process has started once it has used so much processor time, or has run for so long.
const startCost, longestStart = 100 * time.Millisecond, 3 * time.Second

// Enter lowers the process's priority to nice, once it has started and for good. It fits the number
// of processors that it uses to its load until ctx ends. With 0 it does nothing.
func Enter(ctx context.Context, nice int) {
	if nice == 0 {
		return
	}
	loosenTimers()
	if all := runtime.GOMAXPROCS(0); all > 1 {
		go fitProcessors(ctx, all)
	}
	giveWayOnceStarted(nice, time.Now())
}

// giveWayOnceStarted lets the process start at the priority that it was given. On a busy machine it would otherwise
// take seconds to join its fleet, which would by then be reading its share.
func giveWayOnceStarted(nice int, began time.Time) {
	if left := startCost - ProcessorTime(); left > 0 && time.Since(began) < longestStart {
		time.AfterFunc(max(left, startCost/2), func() { giveWayOnceStarted(nice, began) })
	} else {
		giveWay(nice)
	}
}

func fitProcessors(ctx context.Context, all int) {
	defer setProcessors(all)
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for then, was := time.Now(), usageSoFar(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, is := time.Now(), usageSoFar()
		elapsed := now.Sub(then).Seconds()
		setProcessors(processorsFor(all, (is.processor-was.processor).Seconds()/elapsed, float64(is.diskBytes-was.diskBytes)/elapsed))
		then, was = now, is
	}
}

// processorsFor returns how many processors suit a load and a rate of disk I/O, or 0 for no change.
func processorsFor(all int, load, diskRate float64) int {
	switch {
	case load > float64(all)/2 && diskRate > busyDisk:
		return max(all, min(all+(all+1)/2, ample))
	case load > widenAt:
		return all
	case load < narrowAt:
		return 1
	}
	return 0
}

type usage struct {
	processor time.Duration
	diskBytes int64
}

func usageSoFar() usage {
	var u unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u) // fails only on bad arguments
	return usage{time.Duration(u.Utime.Nano() + u.Stime.Nano()), int64(u.Inblock+u.Oublock) * 512}
}

// ProcessorTime is how much processor time this process has used.
func ProcessorTime() time.Duration { return usageSoFar().processor }
