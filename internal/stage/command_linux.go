package stage

import (
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"

	"mete/internal/guard"
)

const (
	guardName = "mete-command-guard"
	// orphaned tells the guard that its parent has died. No terminal or scheduler sends it.
	orphaned = syscall.SIGPWR
)

// Every program that can stage must be able to be the guard, tests included, so this is not left to main.
func init() {
	if len(os.Args) > 3 && os.Args[0] == guardName {
		syscall.Exit(guardCommand(os.Args[1], &exec.Cmd{Path: os.Args[2], Args: os.Args[3:]}))
	}
}

// Guard changes cmd to run under a guard, which kills it and all its descendants if this process dies, and passes on SIGTERM.
// It is used like Tie.
func Guard(cmd *exec.Cmd) (untie func()) {
	untie = Tie(cmd)
	if program, err := guard.Program(); err == nil {
		cmd.Path, cmd.Args = program, append([]string{guardName, strconv.Itoa(os.Getpid()), cmd.Path}, cmd.Args...)
		cmd.SysProcAttr.Pdeathsig = orphaned
	}
	return untie
}

// guardCommand is the guard's main function.
func guardCommand(parent string, cmd *exec.Cmd) int {
	terms, deaths := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(terms, syscall.SIGTERM)
	if signal.Notify(deaths, orphaned); strconv.Itoa(os.Getppid()) != parent {
		return 1
	}
	for _, sig := range []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT} {
		if !signal.Ignored(sig) { // as under nohup, which the command must inherit
			signal.Notify(make(chan os.Signal, 1), sig)
		}
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	defer Tie(cmd)()
	status, _ := guard.Run(cmd, 0, func() {
		// The command stays in the caller's process group, and the guard outlives a kill of that. If the guard stayed in
		// the session, the command's end could orphan that group, which gets SIGHUP if one of its members is stopped.
		_, _ = syscall.Setsid()
		for {
			select {
			case <-terms:
				_ = cmd.Process.Signal(syscall.SIGTERM)
			case <-deaths:
				return
			}
		}
	})
	if status > 128 { // a signal to the whole group may end the command before it ends the parent
		guard.KillDescendants()
	}
	return status
}
