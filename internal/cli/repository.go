package cli

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/background"
	"mete/internal/publish"
	"mete/internal/repo"
	"mete/internal/repo/storage"
	"mete/internal/source"
)

// This file has what 'mete publish' and 'mete release' share.

// repositoryFlags say how to reach a repository, and how to show the outcome.
type repositoryFlags struct {
	sourceFlags
	json bool
}

// register adds the flags of a source that every such command has, and some more.
func (r *repositoryFlags) register(f *pflag.FlagSet, more ...string) {
	// Only chooses the form of the output, so there is no gain to measure. Off for people; give it to a program.
	f.BoolVar(&r.json, "json", false, "print a JSON object on each line")
	var ofSource pflag.FlagSet
	r.sourceFlags.register(&ofSource)
	for _, name := range append([]string{"credentials", "requester-pays", "bucket-in-host"}, more...) {
		f.AddFlag(ofSource.Lookup(name))
	}
}

func checkRepositoryURL(rawURL string) error {
	if !namesSource(rawURL) {
		return usagef("the repository must be a URL, such as s3://BUCKET/PREFIX/, or a path that starts with / or ./")
	}
	return nil
}

// A report prints the outcome of a command that has succeeded.
type report func(io.Writer) error

func printJSON(w io.Writer, value any) error { return json.NewEncoder(jsonWriter{w}).Encode(value) }

// change opens a repository for writing, shows the progress of some work on it, and prints that work's report.
func (r *repositoryFlags) change(cmd *cobra.Command, rawURL string, work func(context.Context, *publish.Repository) (report, error)) error {
	if err := checkRepositoryURL(rawURL); err != nil {
		return err
	}
	background.LiftHeapLimit()
	ctx, options := cmd.Context(), r.options
	if network := systemOf(ctx).Transport; network != nil {
		options.Dial = network.DialContext
	}
	store, err := storage.Open(ctx, repo.URL(rawURL), options)
	if errors.Is(err, storage.ErrReadOnly) {
		return usageError{err}
	} else if err != nil {
		return err
	}
	screen, err := (&screenFlags{logFormat: "text", stderr: cmd.ErrOrStderr()}).newScreen()
	if err != nil {
		return err
	}
	repository := &publish.Repository{Store: store, Log: screen.log, Memo: memoFor(rawURL), Now: time.Now}
	stop := showSteps(screen, &repository.Progress)
	show, err := work(ctx, repository)
	if stop(); err != nil && ctx.Err() != nil {
		return fmt.Errorf("%s was interrupted; no listed release is harmed, and the same command resumes", cmd.Name())
	} else if err != nil {
		return fmt.Errorf("%s: %w", source.Redact(rawURL), err)
	}
	out := bufio.NewWriter(cmd.OutOrStdout())
	return cmp.Or(show(out), out.Flush())
}

// memoFor returns the file in which this user keeps hashes for the next publish to a URL or seal of a folder, or "" if the user has no cache folder.
func memoFor(rawURL string) string {
	cache, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	if path, ok := source.LocalPath(rawURL); ok {
		rawURL, _ = filepath.Abs(path) // the name only keeps memos apart
	}
	return filepath.Join(cache, "mete", fmt.Sprintf("publish-%.8x", sha256.Sum256([]byte(repo.URL(rawURL)))))
}

// showSteps shows a bar on a terminal, and otherwise logs now and then, until the function that it returns is called.
func showSteps(s *screen, of *publish.Progress) (stop func()) {
	const every, logEvery = 250 * time.Millisecond, 40
	quit := make(chan struct{})
	var showing sync.WaitGroup
	showing.Go(func() {
		defer s.setBar("")
		var last *publish.Step
		var p progress
		for ticks, ticker := 1, time.Tick(every); ; ticks++ {
			select {
			case <-quit:
				return
			case <-ticker:
			}
			step := of.Step()
			if step == nil {
				continue
			} else if step != last {
				last, p = step, progress{}
			}
			p.note(time.Now(), step.Done.Load(), step.Total)
			switch {
			case s.terminal && step.Total == 0:
				s.setBar(step.Name)
			case s.terminal:
				s.setBar(step.Name + " " + p.bar())
			case ticks%logEvery != 0:
			case step.Total == 0:
				s.log.Info(step.Name)
			default:
				s.log.Info(step.Name, "done", size(p.last().held), "of", size(step.Total))
			}
		}
	})
	return func() {
		close(quit)
		showing.Wait()
	}
}
