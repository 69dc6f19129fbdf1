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

// giveWay changes each thread, as Linux keeps all this per thread. Later ones inherit it.
func giveWay(nice int) {
	// This is refused in a program linked with C. The way through /proc needs CAP_SYS_NICE.
	_, _, refused := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	seen := map[string]bool{}
	for more := true; more; {
		more = false
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			name := thread.Name()
			if seen[name] {
				continue
			}
			seen[name], more = true, true
			id, _ := strconv.Atoi(name)
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				attr.Policy, attr.Nice = unix.SCHED_BATCH, max(attr.Nice, int32(nice))
				_ = unix.SchedSetAttr(id, attr, 0)
			}
			if refused != 0 {
				_ = os.WriteFile("/proc/"+name+"/timerslack_ns", strconv.AppendInt(nil, int64(slack), 10), 0)
			}
		}
	}
}
