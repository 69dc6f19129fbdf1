package agent

import (
	"os"
	"syscall"
	"time"

	"mete/internal/state"
)

// An orphanEnder does a dead guard's work: SIGTERM for each process of its hook, and SIGKILL after hookGrace.
// It remembers them, since one that has closed the lock can be found only while its parent lives.
type orphanEnder struct {
	living map[int]*os.Process
	since  time.Time
}

// poll signals the orphans that hold the hook's lock of out. It reports whether any has yet to be waited for.
func (o *orphanEnder) poll(name state.Name, out string) bool {
	found := orphans(name.In(state.Dir(out)))
	if lock, err := name.Lock(out); err == nil { // the hook has returned during the scan, so its background jobs may stay
		lock.Close()
		found = nil
	}
	for _, p := range found {
		if o.living == nil {
			o.living, o.since = map[int]*os.Process{}, time.Now()
		}
		if o.living[p.Pid] == nil {
			o.living[p.Pid] = p
			_ = p.Signal(syscall.SIGTERM)
		} else {
			_ = p.Release()
		}
	}
	var sig syscall.Signal // 0 only asks whether a process is there
	if time.Since(o.since) > hookGrace {
		sig = syscall.SIGKILL
	}
	for pid, p := range o.living {
		if p.Signal(sig) != nil {
			delete(o.living, pid)
		}
	}
	return len(o.living) > 0 && sig != syscall.SIGKILL // a zombie may never be reaped
}
