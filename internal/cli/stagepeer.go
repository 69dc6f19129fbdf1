package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/backoff"
	"mete/internal/event"
	"mete/internal/node"
	"mete/internal/resolve"
	"mete/internal/source"
	"mete/internal/stage"
)

func init() { commands = append(commands, stagePeerCommand) }

func stagePeerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    stage.PeerCommand,
		Short:  "Take orders from 'mete stage' on standard input",
		Hidden: true,
		Args:   cobra.MaximumNArgs(1),
		// All settings come from the coordinator. A host's own could give it another job than the rest.
		PersistentPreRun: func(*cobra.Command, []string) {},
		RunE: func(cmd *cobra.Command, args []string) error {
			system := systemOf(cmd.Context())
			defer system.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)() // so that it saves its work when the coordinator is killed
			peer := &stage.Peer{Version: version(), In: cmd.InOrStdin(), Out: system.Stdout, Work: workOn}
			peer.Check = func(task stage.Task) error { return checkApart(task.URL, task.Out) }
			if len(args) > 0 {
				peer.Unpacked = args[0]
			}
			return peer.Serve(cmd.Context())
		},
	}
}

// workOn runs 'mete get' for one round. If a release has come in mid-run, it waits for that upload to end.
func workOn(ctx context.Context, a stage.Assignment) stage.End {
	sentVariables(a.Env).adopt()
	for try := 0; ; try++ {
		end, uploading := getOnce(ctx, a)
		if !uploading || !a.Resumed {
			return end
		}
		if try == 0 {
			slog.New(slog.NewJSONHandler(a, nil)).Warn("waiting for the upload to end; --timeout bounds that", "why", end.Reason)
			a.Report(event.Event{Event: event.Waiting, Reason: end.Reason})
		}
		if backoff.Sleep(ctx, backoff.Doubled(time.Second, 30*time.Second, try)) != nil {
			return end
		}
	}
}

// getOnce also reports whether it could begin no job, because an upload seems to be under way.
func getOnce(ctx context.Context, a stage.Assignment) (end stage.End, uploading bool) {
	g, files, err := flagsOf(a.Task)
	defer files.close()
	var began atomic.Bool
	if err == nil {
		g.member, g.observe = &member{a.Roster, a.Key, a.Transport}, a.Report
		g.watch = func(n *node.Node) func() {
			return a.Watch(func() stage.Stand {
				s := n.Status()
				return stage.Stand{Waiting: s.Waiting, Stranded: s.Stranded()}
			})
		}
		if a.Seed != "" {
			g.seed = a.Seed
		}
		system := systemOf(ctx)
		system.Stderr = a
		err = g.get(context.WithValue(ctx, systemKey{}, system), a.URL, func(cfg *node.Config) error {
			began.Store(true)
			a.Began(stage.Job{ID: fmt.Sprintf("%x", cfg.Job.ID[:]), Description: cfg.Job.String()})
			return nil
		})
	}
	cause := stage.Failed
	uploading = errors.Is(err, resolve.ErrNoMarker) || errors.Is(err, resolve.ErrUnfitSeal) || errors.Is(err, source.ErrUnsteady) || errors.Is(err, source.ErrNotFound)
	switch {
	case err == nil:
		return stage.End{Cause: stage.Stopped}, false
	case errors.Is(err, source.ErrChanged), uploading && began.Load():
		cause = stage.Changed
	case isUsage(err):
		cause = stage.Misused
	}
	return stage.End{Cause: cause, Reason: files.explain(err).Error()}, uploading && !began.Load()
}

// flagsOf returns the flags of the get that carries out a task. That serves until it is stopped, since the coordinator knows when all are done.
func flagsOf(task stage.Task) (*getFlags, sentFiles, error) {
	flags, files := layer{"out": {Values: []string{task.Out}}, "linger": {Values: []string{"8760h"}}, "log-format": {Values: []string{"json"}}}, sentFiles{}
	for flag, values := range task.Flags {
		flags[flag] = setting{Values: values}
	}
	for flag, sent := range task.Files {
		file, err := sent.Open()
		if err != nil {
			return nil, files, fmt.Errorf("--%s: %w", flag, err)
		}
		path := fmt.Sprint("/dev/fd/", file.Fd())
		files[path], flags[flag] = sentFile{file, sent.Path}, setting{Values: []string{path}}
	}
	g, set := new(getFlags), pflag.NewFlagSet("get", pflag.ContinueOnError)
	g.register(set)
	return g, files, flags.apply(set)
}

// sentFiles holds a task's files open, by the paths that the flags now give.
type sentFiles map[string]sentFile

type sentFile struct {
	*os.File
	given string // the operator's path
}

func (files sentFiles) close() {
	for _, f := range files {
		f.Close()
	}
}

var descriptorPath = regexp.MustCompile(`/dev/fd/\d+`)

// explain makes an error name the files as the operator did.
func (files sentFiles) explain(err error) error {
	if err == nil {
		return nil
	}
	renamed := errors.New(descriptorPath.ReplaceAllStringFunc(err.Error(), func(path string) string { return cmp.Or(files[path].given, path) }))
	if isUsage(err) {
		return usageError{renamed}
	}
	return renamed
}
