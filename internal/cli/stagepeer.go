package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/backoff"
	"mete/internal/event"
	"mete/internal/node"
	"mete/internal/resolve"
	"mete/internal/runner"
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
			peer := &stage.Peer{Version: version(), In: cmd.InOrStdin(), Out: system.Stdout, Work: (&stagedHost{misfits: runner.Misfits{}}).workOn}
			peer.Check = func(task stage.Task) error { return checkApart(task.URL, task.Out) }
			if len(args) > 0 {
				peer.Unpacked = args[0]
			}
			return peer.Serve(cmd.Context())
		},
	}
}

// A stagedHost is what a host remembers from round to round.
type stagedHost struct {
	hadJob bool
	found  stage.Found

	mu         sync.Mutex
	misfits    runner.Misfits
	blindTries int // see nextTry
}

// workOn runs 'mete get' for one round. If a release has come in mid-run, it waits for that upload to end.
func (h *stagedHost) workOn(ctx context.Context, a stage.Assignment) stage.End {
	if err := backoff.Sleep(ctx, a.Pause); err != nil {
		return stage.End{Cause: stage.Failed, Reason: err.Error()}
	}
	h.found.Add(a.Found)
	sentVariables(a.Env).adopt()
	for try, since := 0, time.Now(); ; try++ {
		attempt := stagedGet{Assignment: a, host: h}
		end, err := attempt.run(ctx)
		if ctx.Err() != nil || attempt.job.Load() != nil || !attempt.mayBeUploading(err, time.Since(since)) {
			return end
		}
		if try == 0 {
			sayUploading(a, end.Reason)
		}
		if pauseForUpload(ctx, try) != nil {
			return end
		}
	}
}

// A stagedGet is one 'mete get' on a host.
type stagedGet struct {
	stage.Assignment
	host   *stagedHost
	flags  *getFlags
	vetted bool                      // the vault's listing has made a job
	job    atomic.Pointer[stagedJob] // the last that it has begun
}

// run also returns the error behind the End.
func (s *stagedGet) run(ctx context.Context) (stage.End, error) {
	g, files, err := flagsOf(s.Task)
	defer files.close()
	if err == nil {
		err = s.get(ctx, g)
	}
	if err == nil {
		return stage.End{Cause: stage.Stopped}, nil
	}
	end, began := stage.End{Cause: stage.Failed, Reason: files.explain(err).Error()}, s.job.Load() != nil
	switch changed := errors.Is(err, source.ErrChanged) || began && (isHalfUploaded(err) || errors.Is(err, source.ErrNotFound)); {
	case changed && began && err != errRepublished && resolve.IsURL(g.seal) && !s.awaitPublisher(ctx, end.Reason): // another round would pay to fail the same seal
	case changed:
		end.Cause = stage.Changed
	case isUsage(err) && !s.host.hadJob:
		end.Cause = stage.Misused
	case !began && !s.Moved && s.findsNoRelease(err):
		end.Cause = stage.Absent
	}
	return end, err
}

var errRepublished = fmt.Errorf("%w since it failed its manifest", source.ErrChanged)

func (s *stagedGet) get(ctx context.Context, g *getFlags) error {
	var waiting sync.WaitGroup
	defer waiting.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	g.member, g.seed, g.draw = &member{s.Roster, s.Key, s.Transport}, cmp.Or(s.Seed, g.seed), s.Draw
	s.flags, g.vet = g, s.vet
	g.observe = func(e event.Event) {
		if e.Event != event.Failed || g.manifests.Local() {
			s.Report(e)
			return
		}
		failed := s.job.Load()
		waiting.Go(func() { // the data fails its manifest, and the peer serves on meanwhile
			if s.awaitPublisher(ctx, e.Reason) {
				stop(errRepublished)
			} else if ctx.Err() == nil && s.job.Load() == failed {
				s.Report(e)
			}
		})
	}
	g.watch = func(n *node.Node) func() {
		s.job.Load().node.Store(n)
		return s.Watch(func() stage.Stand {
			now := n.Status()
			return stage.Stand{Waiting: now.Waiting, Stranded: now.Stranded(), Repairing: !now.Complete && n.FoundWrong()}
		})
	}
	system := systemOf(ctx)
	system.Stderr = s.Assignment
	err := g.get(context.WithValue(ctx, systemKey{}, system), s.URL, func(cfg *node.Config) error {
		j := &stagedJob{Source: cfg.Source, resolved: cfg.Resolved, out: cfg.Out}
		if s.job.Store(j); resolve.IsURL(g.seal) {
			cfg.Source = j
		}
		s.Began(stage.Job{ID: fmt.Sprintf("%x %s", cfg.Job.ID[:], cfg.Job.ShapeTag()), Terms: cfg.Job.Terms(), Found: s.host.found})
		return nil
	})
	if errors.As(err, new(node.MismatchError)) { // the peer ends once the others know
		waiting.Wait()
	}
	if context.Cause(ctx) == errRepublished {
		return errRepublished
	}
	return err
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
