// Package guard ends a command and all its descendants when the process that wanted it has died.
//
// A guard is this program, started under another name as the command's parent. On Linux it is a subreaper,
// so a process that detaches itself is still a descendant.
package guard

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

const poll = 100 * time.Millisecond

// Run is a guard's work. It starts cmd, and returns its status as a shell would. What cmd leaves in the background stays.
//
// But if awaitAbandonment returns first, every descendant gets SIGTERM, and SIGKILL after grace.
// Run then waits until all are gone, and reports that cmd has not returned by itself.
func Run(cmd *exec.Cmd, grace time.Duration, awaitAbandonment func()) (status int, returned bool) {
	adoptOrphans()
	if err := cmd.Start(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 127, true
	}
	child := cmd.Process.Pid
	var abandoned atomic.Bool
	go func() {
		awaitAbandonment()
		abandoned.Store(true)
		signalAll(child, syscall.SIGTERM)
		for time.Sleep(grace); ; time.Sleep(poll) {
			signalAll(child, syscall.SIGKILL)
		}
	}()
	for {
		var how syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &how, 0, nil); {
		case errors.Is(err, syscall.ECHILD):
			for syscall.Kill(-child, 0) == nil { // where orphans are not adopted, the group may outlive its leader
				time.Sleep(poll)
			}
			return 1, false
		case pid != child || abandoned.Load():
		case how.Signaled():
			return 128 + int(how.Signal()), true
		default:
			return how.ExitStatus(), true
		}
	}
}

// KillDescendants ends what a command has left behind, after Run. It does not wait for what it may not signal.
func KillDescendants() {
	for killed := true; killed; {
		killed = false
		found, _ := descendants()
		for _, p := range found {
			if p.Kill() == nil {
				_, err := syscall.Wait4(p.Pid, nil, 0, nil) // parents come first, so each has been adopted by now
				killed = killed || !errors.Is(err, syscall.ECHILD)
			}
			_ = p.Release()
		}
	}
}

// signalAll signals this process's descendants, or the command's process group where those cannot be listed.
func signalAll(group int, sig syscall.Signal) {
	found, listed := descendants()
	if !listed {
		_ = syscall.Kill(-group, sig)
	}
	for _, p := range found {
		_ = p.Signal(sig) // it may have just ended
		_ = p.Release()
	}
}
