package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"mete/internal/agent"
)

func init() { commands = append(commands, runCommand) }

func runCommand() *cobra.Command {
	var release string
	cmd := &cobra.Command{
		Use:   "run DIR [--release NAME] -- COMMAND...",
		Short: "Run a command, and keep an agent from deleting the version that it uses",
		Long: `Run runs COMMAND with $METE_PATH set to the folder that DIR/current leads to, where
DIR is an agent's --out. The agent goes on to later versions meanwhile, but does not
delete that folder until COMMAND ends.

Any user who may read the data can do this, and the agent need not be running. The
hold is a shared flock on the version's folder, so it protects only jobs that run on
the agent's own machine.

Run exits with COMMAND's code, or with 1 if the node lacks the version.`,
		Example: `  mete run /data/ref -- sh -c 'blastn -db "$METE_PATH/nt" -query reads.fa'`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.ArgsLenAtDash() != 1 || len(args) < 2 {
				return usagef("give an agent's folder, then --, then the command")
			}
			hold, err := agent.TakeHold(cmd.Context(), args[0], release)
			if err != nil {
				return err
			}
			defer hold.Release()
			return runHolding(cmd.Context(), hold, args[1:])
		},
	}
	cmd.Flags().StringVar(&release, "release", agent.Current, "the `name` of the version to hold")
	return cmd
}

// runHolding runs a command to its end, and passes signals on to it.
func runHolding(ctx context.Context, hold agent.Hold, words []string) error {
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Env = append(os.Environ(), agent.PathVariable+"="+hold.Path)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, systemOf(ctx).Stdout, systemOf(ctx).Stderr
	// The command inherits the lock, so that the hold outlasts a kill of this process. Scripts open their own files at 3 to 9.
	inherited, err := unix.FcntlInt(hold.File.Fd(), unix.F_DUPFD, 19)
	if err != nil {
		return fmt.Errorf("cannot pass on the hold: %w", err)
	}
	defer unix.Close(inherited)

	signals := make(chan os.Signal, 8)
	passed := []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2}
	signal.Notify(signals, slices.DeleteFunc(passed, signal.Ignored)...)
	defer signal.Stop(signals)
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case err := <-ended:
			return relayStatus(cmd, err)
		case s := <-signals:
			if typed := s == syscall.SIGINT || s == syscall.SIGQUIT; !typed || !inForeground() { // a terminal signals the command itself
				_ = cmd.Process.Signal(s) // it may have just ended
			}
		}
	}
}

// inForeground reports whether this process gets the signals that are typed at a terminal.
func inForeground() bool {
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer terminal.Close()
	group, err := unix.IoctlGetInt(int(terminal.Fd()), unix.TIOCGPGRP)
	return err == nil && group == unix.Getpgrp()
}

// relayStatus turns the end of a command into the status that a shell would give it. err is what Wait returned.
func relayStatus(cmd *exec.Cmd, err error) error {
	if status := cmd.ProcessState.ExitCode(); status > 0 {
		return relayedStatus(status)
	} else if how, ok := cmd.ProcessState.Sys().(syscall.WaitStatus); ok && how.Signaled() {
		return relayedStatus(128 + how.Signal())
	}
	return err
}
