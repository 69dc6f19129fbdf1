package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"mete/internal/store"
)

// guardLock is in the shelf's state folder. A guard has it for as long as it lives.
const guardLock = "hook-lock"

// guardScript reads the command's process group, and then a line that says it has ended. If its input ends
// before that, the agent has died or is stopping. It then ends the group, with a grace of $1 seconds.
const guardScript = `trap '' HUP INT TERM
read group && [ -n "$group" ] || exit
read ended && exit
kill -TERM "-$group"
left=$1
while kill -0 "-$group"; do
	[ $((left -= 1)) -ge 0 ] || { kill -KILL "-$group"; sleep 1; exit; }
	sleep 1
done`

// guardedScript names its group to the guard, and then becomes the command. The agent could die before it had done so itself.
const guardedScript = `echo $$ >&3 && exec /bin/sh -c "$1" mete-hook "$2" 3>&-`

func newGuard(shell string) *exec.Cmd {
	guard := exec.Command(shell, "-c", guardScript, "mete-hook-guard", strconv.Itoa(int(hookGrace/time.Second)))
	guard.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // out of reach of a kill of the agent's group
	// What is meant for the operator's shells must not reach this one: bash would take TMOUT for the limit of its read.
	guard.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return !strings.HasPrefix(v, "PATH=") })
	return guard
}

// runGuarded runs a command in a process group of its own, and sees to it that no later one runs beside it, though this process be killed.
// The lock is a guard's and not the command's, since that would hand it on to any job that it leaves running.
func runGuarded(ctx context.Context, command, arg, out string) error {
	guard := newGuard("/bin/sh")
	lock, err := store.LockState(out, guardLock)
	for ; errors.Is(err, store.ErrLocked); lock, err = store.LockState(out, guardLock) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
	if err == nil { // a state folder that is deleted, or a full disk, is no reason to skip the command
		defer lock.Close()
		guard.ExtraFiles = []*os.File{lock}
	}
	hear, tell, err := os.Pipe()
	if err != nil {
		return err
	}
	guard.Stdin = hear
	err = guard.Start()
	hear.Close()
	if err == nil {
		cmd := exec.CommandContext(ctx, "/bin/sh", "-c", guardedScript, "mete-hook", command, arg)
		cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stderr, os.Stderr, []*os.File{tell} // standard output is for events
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		cmd.Cancel = tell.Close // so a stop is the same as a kill
		cmd.WaitDelay = hookGrace
		err = cmd.Run()
		fmt.Fprintln(tell)
	}
	tell.Close()
	go guard.Wait() // it may outlast the agent
	return err
}
