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
//
// A step may have made a group of its own, as timeout does. Where Linux lists each process's children, such groups are
// ended too. One in another session is not: that is how a server detaches itself.
const guardScript = `trap '' HUP INT TERM
read group && [ -n "$group" ] || exit
read ended && exit
groups=$group left=$1 session=
read -r stat < /proc/self/stat && [ "${stat%% *}" = $$ ] && set -- ${stat##*) } && session=$4
gather() {
	for child in $(cat /proc/"$1"/task/*/children); do
		read -r stat < /proc/"$child"/stat && set -- ${stat##*) } && [ $# -gt 20 ] && [ "$4" = "$session" ] && [ "$3" -gt 1 ] || continue
		case " $groups " in *" $3 "*) ;; *) groups="$groups $3" ;; esac
		gather "$child"
	done
}
signal() {
	[ -z "$session" ] || for group in $groups; do gather "$group"; done
	living=
	for group in $groups; do kill "$1" "-$group" && living="$living $group"; done
	groups=$living
	[ -n "$groups" ]
}
signal -TERM
while signal -0; do
	[ $((left -= 1)) -ge 0 ] || { signal -KILL; sleep 1; exit; }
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
