package background

import (
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// slack is how late the kernel may fire this process's timers. Above all it
// calms the Go runtime's monitor, which otherwise wakes every 20 µs while
// anything runs.
const slack = 2 * time.Millisecond

func loosenTimers() {
	// This is refused in a program linked with C. The way through /proc needs CAP_SYS_NICE.
	if _, _, refused := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0); refused != 0 {
		eachThread(func(id int) {
			_ = os.WriteFile("/proc/"+strconv.Itoa(id)+"/timerslack_ns", strconv.AppendInt(nil, int64(slack), 10), 0)
		})
	}
}

func giveWay(nice int) {
	eachThread(func(id int) {
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Policy, attr.Nice = unix.SCHED_BATCH, max(attr.Nice, int32(nice))
			_ = unix.SchedSetAttr(id, attr, 0)
		}
	})
}

// eachThread changes what Linux keeps per thread. Later threads inherit it.
func eachThread(change func(id int)) {
	seen := map[int]bool{}
	for more := true; more; {
		more = false
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if id, _ := strconv.Atoi(thread.Name()); !seen[id] {
				seen[id], more = true, true
				change(id)
			}
		}
	}
}

// threadTime is how much processor time the calling thread has used, or zero if that is unknown.
func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}
