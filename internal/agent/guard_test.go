package agent

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
)

// Where /bin/sh is bash, TMOUT would be the limit of the guard's wait.
func TestAShellsTimeoutEndsNoHook(t *testing.T) {
	bash, err := exec.LookPath("bash")
	if err != nil {
		t.Skip("needs bash")
	}
	t.Setenv("TMOUT", "0.1")
	hook, guard := exec.Command("sleep", "0.5"), newGuard(bash)
	hook.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	tell, err := guard.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	for _, cmd := range []*exec.Cmd{hook, guard} {
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
	}
	fmt.Fprintln(tell, hook.Process.Pid)
	if err := hook.Wait(); err != nil {
		t.Errorf("the hook was ended: %v", err)
	}
	fmt.Fprintln(tell)
	guard.Wait()
}
