//go:build !linux

package background

import (
	"time"

	"golang.org/x/sys/unix"
)

// giveWay fails, as it should, if the process is nicer already.
func giveWay(nice int) { _ = unix.Setpriority(unix.PRIO_PROCESS, 0, nice) }

func loosenTimers() {}

func threadTime() time.Duration { return 0 }
