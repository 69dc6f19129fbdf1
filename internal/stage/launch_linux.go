package stage

import (
	"cmp"
	"os/exec"
	"runtime"
	"syscall"
)

// Tie has a command killed if this process dies. One goroutine must call Tie, start the command, wait for it, and then untie.
func Tie(cmd *exec.Cmd) (untie func()) {
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, &syscall.SysProcAttr{})
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	runtime.LockOSThread() // the signal comes when the thread that started it ends
	return runtime.UnlockOSThread
}
