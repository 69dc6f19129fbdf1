package lab

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"syscall"
)

// A janitor ends the peers and removes their files, however the lab ends. A
// killed process can run no code, but its pipes do close. So two shells wait:
// the first for the lab's pipe to close, and the second for the first one's.
type janitor struct {
	killer  *exec.Cmd // leads the peers' process group, and kills it, itself included
	sweeper *exec.Cmd
	leash   io.Closer
}

// The kernel hangs up on an orphaned group that has a paused member. Removal is
// retried because a dying peer can still finish making a file.
const (
	killerScript  = `trap '' HUP INT TERM; read _; kill -s KILL 0`
	sweeperScript = `trap '' HUP INT TERM; read _; [ -z "$1" ] || rm -rf -- "$1" || { sleep 2; rm -rf -- "$1"; }`
)

// hireJanitor starts a janitor that will remove dir, unless that is empty.
func hireJanitor(dir string) (*janitor, error) {
	j := &janitor{
		killer:  exec.Command("sh", "-c", killerScript),
		sweeper: exec.Command("sh", "-c", sweeperScript, "sh", dir),
	}
	j.killer.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	j.sweeper.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	var err error
	if j.leash, err = j.killer.StdinPipe(); err != nil {
		return nil, err
	}
	if j.sweeper.Stdin, err = j.killer.StdoutPipe(); err != nil {
		return nil, err
	}
	if err := errors.Join(j.sweeper.Start(), j.killer.Start()); err != nil {
		j.dismiss()
		return nil, fmt.Errorf("the lab needs sh, to clean up after itself: %w", err)
	}
	return j, nil
}

// adopt puts a command that has yet to start in the janitor's care.
func (j *janitor) adopt(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: j.killer.Process.Pid}
}

// dismiss has the janitor do its work, and waits for it.
func (j *janitor) dismiss() {
	j.leash.Close()
	j.killer.Wait()
	j.sweeper.Wait()
}
