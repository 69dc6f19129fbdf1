// Package cli is mete's command line, with a file for each command: flags in, a
// call out. The program mete is just this, and mete-lab adds commands to it.
package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"
	_ "time/tzdata" // for --hours, in an image that has no time zones

	"github.com/spf13/cobra"

	"mete/internal/fetch"
	"mete/internal/resolve"
)

// Exit statuses. docs/errors.md has their table.
const (
	exitDone    = 0 // also when stopped by a signal after done
	exitFailed  = 1
	exitUsage   = 2
	exitTimeout = 3
	exitGaveWay = 4
)

// Run runs the command that args name, and returns the exit status.
func Run(root *cobra.Command, args []string) int {
	stops := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if cmd, _, err := root.Find(args); err == nil && cmd.Name() == "get" && !signal.Ignored(syscall.SIGHUP) { // its status must say whether it was done
		stops = append(stops, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stops...)
	defer stop()
	return operatingSystem().Run(ctx, root, args)
}

// Run runs a command on this System, and returns the exit status. The end of ctx stops it as SIGTERM would.
func (s System) Run(ctx context.Context, root *cobra.Command, args []string) int {
	ctx = withThrottles(context.WithValue(ctx, systemKey{}, s))
	if s.Stdout != os.Stdout { // SetOut would also move cobra's notices from standard error
		root.SetOut(s.Stdout)
	}
	root.SetErr(s.Stderr)
	root.SetArgs(args)
	started := false // errors before a command starts come from parsing its line
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		err := applySettings(cmd, args)
		started = err == nil
		return err
	}
	began := time.Now()
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitDone
	}
	if relayed, ok := errors.AsType[relayedStatus](err); ok {
		return int(relayed)
	}
	status := exitFailed
	if !started || isUsage(err) {
		status = exitUsage
	} else if errors.Is(err, errTimeout) {
		status = exitTimeout
	} else if errors.Is(err, fetch.ErrGaveWay) {
		status = exitGaveWay
	}
	// A slow reader gets the last line, unless it would hold the exit past a signal or --timeout.
	if limit, _ := cmd.Flags().GetDuration("timeout"); limit > 0 && cmd.Flags().Changed("timeout") {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, began.Add(limit+stopLimit))
		defer cancel()
	}
	_ = abandonable(ctx, lastLineLimit, func() error {
		sayFailed(cmd, err, status)
		return nil
	})
	return status
}

func sayFailed(cmd *cobra.Command, err error, status int) {
	if logsJSON(cmd) {
		logger(cmd).Error("failed", "err", err, "status", status)
		return
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "mete:", escaped(err.Error()))
	if status == exitUsage {
		fmt.Fprintf(cmd.ErrOrStderr(), "Run '%s --help' for usage.\n", cmd.CommandPath())
	}
}

func logsJSON(cmd *cobra.Command) bool {
	format, _ := cmd.Flags().GetString("log-format")
	return format == "json"
}

// logger is for what must be said before or after a command runs.
func logger(cmd *cobra.Command) *slog.Logger {
	if logsJSON(cmd) {
		return slog.New(slog.NewJSONHandler(jsonWriter{cmd.ErrOrStderr()}, nil))
	}
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
}

// commands is filled by the file that defines each command.
var commands []func() *cobra.Command

// Root returns the tree of mete's commands.
func Root() *cobra.Command {
	root := &cobra.Command{
		Use:   "mete",
		Short: "Copy a dataset to a whole fleet, while reading its source, the vault, about once",
		Example: `  mete demo
  mete publish ./ref s3://archive/ref/ --as 2027-01-09
  mete get s3://archive/ref/ --release current --out ref
  mete stage s3://archive/ref/ --release current --out /data/ref --hosts 'n[1-40]'`,
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().String("config", "", "a TOML `file` of flags; see 'mete help settings'")
	for _, command := range commands {
		root.AddCommand(command())
	}
	boundStops(root)
	refuseRepeats(root)
	offerChoices(root)
	shortenHelp(root)
	return root
}

// A usageError is a mistake on the command line.
type usageError struct{ error }

func isUsage(err error) bool {
	return errors.As(err, new(usageError)) || errors.Is(err, resolve.ErrNeedsFaults)
}

// Usagef returns an error that ends the program with the status for bad usage.
func Usagef(format string, args ...any) error { return usagef(format, args...) }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }
