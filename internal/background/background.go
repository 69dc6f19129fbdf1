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

// Enter lowers the process's priority to nice, for good, and fits the number
// of processors that it uses to its load until ctx ends. With 0 it does nothing.
func Enter(ctx context.Context, nice int) {
	if nice == 0 {
		return
	}
	giveWay(nice)
	if all := runtime.GOMAXPROCS(0); all > 1 {
		go fitProcessors(ctx, all)
	}
}

func fitProcessors(ctx context.Context, all int) {
	defer runtime.GOMAXPROCS(all)
	then, used := time.Now(), ProcessorTime()
	for range Ticks(ctx, lookEvery) {
		now, total := time.Now(), ProcessorTime()
		switch load := float64(total-used) / float64(now.Sub(then)); {
		case load > widenAt:
			runtime.GOMAXPROCS(all)
		case load < narrowAt:
			runtime.GOMAXPROCS(1)
		}
		then, used = now, total
	}
}

// ProcessorTime is how much processor time this process has used.
func ProcessorTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
