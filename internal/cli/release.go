package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"mete/internal/publish"
	"mete/internal/repo"
	"mete/internal/source"
)

// numberRange matches brackets with a number of several digits, which a glob would take digit by digit.
var numberRange = regexp.MustCompile(`\[[0-9,-]*([0-9]{2}[-,]|[-,][0-9]{2})[0-9,-]*\]`)

func init() { commands = append(commands, releaseCommand) }

type releaseFlags struct {
	repositoryFlags
	to, forget string
}

func releaseCommand() *cobra.Command {
	var r releaseFlags
	cmd := &cobra.Command{
		Use:   "release URL [NAME [--to GLOB] | --forget NAME]",
		Short: "List a repository's releases, point the fleet at one, or delete one",
		Long: `With only a URL, release lists the releases in a repository from 'mete publish'.
With a NAME, it points the fleet at that release, which is also how to roll back.

With --to, every agent fetches the release, but only the agents whose names match
switch to it. The same command without --to switches the rest. Pointing the fleet at
any other release cancels the roll-out.

--forget deletes a release for good, with the objects that no other release uses.
It refuses to delete the current release, or one that is being rolled out. If it is
interrupted, the same command deletes the rest.`,
		Example: `  mete release s3://archive/ref/
  mete release s3://archive/ref/ 2027-01-08
  mete release s3://archive/ref/ 2027-01-10 --to 'n[1-2]'
  mete release s3://archive/ref/ --forget 2026-12-01`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			rawURL, name := args[0], append(args, "")[1]
			switch {
			case r.forget != "" && len(args) > 1:
				return usagef("give a NAME to point the fleet at, or --forget NAME, not both")
			case r.to != "" && len(args) == 1:
				return usagef("--to needs the NAME of the release to roll out")
			case r.forget == "" && len(args) == 1:
				return r.list(cmd, rawURL)
			}
			if err := repo.CheckName(cmp.Or(r.forget, name)); err != nil {
				return usageError{err}
			} else if err := repo.CheckGlob(cmp.Or(r.to, "*")); err != nil {
				return usagef("--to: %w", err)
			} else if hosts := numberRange.FindString(r.to); hosts != "" {
				return usagef("--to: in a glob, %s matches one character, and is not a range of hosts as in --hosts; list the numbers instead, as in 'n{9,10,11}'", hosts)
			}
			return r.change(cmd, rawURL, func(ctx context.Context, repository *publish.Repository) (report, error) {
				if r.forget != "" {
					freed, err := repository.Forget(ctx, r.forget)
					return r.either(map[string]any{"forgotten": r.forget, "freed": freed}, "Forgot %s, and freed %s.", r.forget, size(freed)), err
				}
				release, err := repository.Point(ctx, name, r.to)
				line := lineOf(release, r.to == "")
				if line.To = r.to; r.to != "" {
					return r.either(line, "Every node will fetch %s, and those that match %q will switch to it.", name, r.to), err
				}
				return r.either(line, "%s is the current release.", name), err
			})
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&r.to, "to", "", "switch only the nodes whose names match this `GLOB`, in the syntax of --include")
	f.StringVar(&r.forget, "forget", "", "delete the release with this `NAME`, and the objects that no other release uses")
	r.register(f, "trust-cache")
	return cmd
}

// either returns a report that is a value under --json, and otherwise a sentence.
func (r *releaseFlags) either(value any, format string, args ...any) report {
	return func(w io.Writer) error {
		if r.json {
			return printJSON(w, value)
		}
		_, err := fmt.Fprintf(w, format+"\n", args...)
		return err
	}
}

// A releaseLine is a release as --json shows it.
type releaseLine struct {
	Name    string    `json:"name"`
	Time    time.Time `json:"time,omitzero"`
	Files   int       `json:"files"`
	Bytes   int64     `json:"bytes"`
	Digest  string    `json:"digest"`
	Current bool      `json:"current"`
	To      string    `json:"to,omitempty"` // the glob, if it is being rolled out
}

func lineOf(r repo.Release, current bool) releaseLine {
	return releaseLine{Name: r.Name, Time: r.Time, Files: r.Files, Bytes: r.Bytes, Digest: r.Digest, Current: current}
}

// list reads as a node does, so that it needs no right to write, and works through a web server.
func (r *releaseFlags) list(cmd *cobra.Command, rawURL string) error {
	if err := checkRepositoryURL(rawURL); err != nil {
		return err
	}
	ctx, log := cmd.Context(), logger(cmd)
	vault, err := r.open(ctx, repo.URL(rawURL))
	if err != nil {
		return err
	}
	reader := repo.Reader{Vault: vault}
	var p *repo.Pointer
	ctx = source.WithOnRetry(ctx, func(err error, wait time.Duration) {
		log.Warn("the vault did not answer", "err", err, "retry_in", wait)
	})
	l, err := source.Insist(ctx, func() (_ *repo.List, err error) {
		if p, err = reader.Pointer(ctx); err != nil {
			return nil, err
		}
		return reader.List(ctx, p)
	})
	if err != nil {
		return err
	}
	warned := map[string]bool{}
	for _, u := range l.Unfinished {
		if _, err := l.Find(u.Name); err != nil && !warned[u.Name] {
			warned[u.Name] = true
			log.Warn("a release is unfinished; unless it is being published now, publish it again, or free its room with --forget", "release", u.Name, "begun", u.Time)
		}
	}
	var lines []releaseLine
	for _, release := range l.Releases {
		line := lineOf(release, p.Current != nil && p.Current.Name == release.Name)
		if p.Rollout != nil && p.Rollout.Release.Name == release.Name {
			line.To = p.Rollout.To
		}
		lines = append(lines, line)
	}
	return r.showList(cmd.OutOrStdout(), lines)
}

func (r *releaseFlags) showList(w io.Writer, lines []releaseLine) (err error) {
	if r.json {
		for _, line := range lines {
			err = cmp.Or(err, printJSON(w, line))
		}
		return err
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tPUBLISHED (UTC)\tFILES\tSIZE\tDIGEST\tSTATE")
	for _, line := range lines {
		state := "-"
		if line.Current {
			state = "current"
		} else if line.To != "" {
			state = fmt.Sprintf("rolling out to %q", line.To)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", line.Name, line.Time.UTC().Format("2006-01-02 15:04"), humanize.Comma(int64(line.Files)), size(line.Bytes),
			oneLine(fmt.Sprintf("%.19s", line.Digest)), state)
	}
	return table.Flush()
}
