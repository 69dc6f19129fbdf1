package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/fleet"
	"mete/internal/status"
)

func init() { commands = append(commands, statusCommand) }

type statusFlags struct {
	admissionFlags
	web       string
	options   status.Options
	wait      time.Duration
	tolerate  status.Tolerance
	all, json bool
}

func statusCommand() *cobra.Command {
	var s statusFlags
	cmd := &cobra.Command{
		Use:   "status {--join HOST:PORT --secret FILE | --fleet FILE --key FILE}",
		Short: "Show the state of the whole fleet, in the terminal or on a web page",
		Long: `Status asks every node for its state. The first lines give the release and its age,
how many nodes are current, behind, rejected or down, and what the sync cost. The rest
gives the progress of each zone, and names the nodes that need attention.

Give --join and --secret, or give --fleet with any node's --key, or with a --secret
or --cert that the roster trusts.

With --wait, status has an agent check the vault, and then waits for every node to
have the version found there. It exits with 0 when they do, with 1 if the only nodes
that lack the version have rejected it, or with 3 if the time runs out. Without --wait,
status fails only if no node answers.

With --web, status keeps running, and serves a live page and /metrics for Prometheus.`,
		Example: `  mete status --join n1:7946 --secret secret
  mete status --fleet fleet.json --key a1.key --web 7947
  mete status --config /etc/mete/mete.toml --wait 2h --tolerate 1% && analyse
  mete status --config /etc/mete/mete.toml --json | jq .states`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			began := time.Now()
			return eachDataset(cmd, &s, (*statusFlags).register, func(d configured[statusFlags], datasets int) error {
				if datasets > 1 && d.flags.web != "" {
					return usagef("--web shows one dataset; choose it with --dataset")
				}
				d.flags.options.Dataset = d.name
				return d.flags.run(cmd, began)
			})
		},
	}
	s.register(cmd.Flags())
	return cmd
}

func (s *statusFlags) register(f *pflag.FlagSet) {
	f.SortFlags = false
	s.admissionFlags.register(f, "the roster `file`", "the key `file` of any member, or the key of --cert")
	f.StringSliceVar(&s.options.Join, "join", nil, "`HOST:PORT` of nodes that are not on a roster, from which to find the rest")
	// Shows the fleet live, and gains no speed. Off, since it opens a port that needs no key. Turn it on to watch a night, or to scrape
	// the whole fleet at one address. See journal/status.md.
	f.StringVar(&s.web, "web", "", "serve a live page at this `address`; a port alone lets in only this machine")
	// Lets a script go on only when the whole fleet has the data. Off, since it blocks, and costs one listing of the vault.
	// Give it after publishing a release. See journal/knowing-how-it-went.md.
	f.DurationVar(&s.wait, "wait", 0, "wait up to this long for every node to be current, and exit with code 3 if some are not")
	// Keeps a node that is down, is broken or lies from failing --wait. Off, since each such node may really lack
	// the data. Give it where the next step can do without a few nodes. See journal/status.md.
	f.Var(&s.tolerate, "tolerate", "let --wait succeed while up to `N` nodes, or N% of them, are not done")
	// These two only choose what is printed, so there is no gain to measure. They are off so that 800 peers fit on a screen. Give --all to
	// look for one peer, and --json to a program. See journal/status.md.
	f.BoolVar(&s.all, "all", false, "list every node, and not only those that need attention")
	f.BoolVar(&s.json, "json", false, "print everything as one JSON object")
	f.DurationVar(&s.options.Timeout, "timeout", status.DefaultTimeout, "how long a peer may take to answer")
	f.DurationVar(&s.options.Every, "refresh", status.DefaultEvery, "with --web, the least time between questions to a peer")
	f.StringVar(&s.options.Proxy, "peer-proxy", "", "dial peers through this socks5:// `URL`")
	f.Var(new(datasetFlag), "dataset", "the `name` of the dataset, where agents sync several (default all those of --config)")
}

// run shows one dataset. --wait counts from began.
func (s *statusFlags) run(cmd *cobra.Command, began time.Time) error {
	switch {
	case s.key+s.secret == "" || s.fleet == "" && (s.secret == "" || len(s.options.Join) == 0):
		return usagef("--fleet and --key are both needed; --secret may stand for --key, and with --join for both")
	case s.options.Timeout <= 0 || s.options.Every <= 0:
		return usagef("--timeout and --refresh must be above 0")
	case cmd.Flags().Changed("wait") && (s.wait <= 0 || s.web != ""):
		return usagef("--wait must be above 0, and cannot go with --web")
	}
	if err := cmp.Or(s.checkAdmission(), (&followerFlags{join: s.options.Join}).check(true)); err != nil {
		return err
	}
	roster, key, err := s.admit(true)
	if err != nil {
		return err
	}
	s.options.Access = s.access
	defer s.access.Follow(fleet.RefreshEvery, logger(cmd))()
	s.options.Transport = systemOf(cmd.Context()).Transport
	watcher, err := status.NewWatcher(roster, key, s.options)
	if err != nil {
		return err
	}
	defer watcher.Close()

	ctx, out := cmd.Context(), cmd.OutOrStdout()
	if s.web != "" {
		server, err := status.Serve(s.web, watcher.Handler())
		if err != nil {
			return fmt.Errorf("--web: %w", err)
		}
		defer server.Close()
		fmt.Fprintln(out, server.URL)
		<-ctx.Done()
		return nil
	}
	var view *status.View
	timedOut := false
	if s.wait > 0 {
		left := time.Until(began.Add(s.wait))
		if left <= 0 { // an earlier dataset has used up the time, but this one is still to be shown
			left = s.options.Timeout
		}
		waiting, cancel := context.WithTimeout(ctx, left)
		defer cancel()
		view = watcher.Await(waiting, s.tolerate)
		timedOut = waiting.Err() != nil
	} else {
		view = watcher.Refresh(ctx)
	}
	if s.json {
		err = json.NewEncoder(jsonWriter{out}).Encode(view)
	} else {
		err = view.WriteText(out, s.all)
	}
	if rest := view.Unfinished(s.tolerate); err == nil && s.wait > 0 && rest != "" {
		if ctx.Err() != nil {
			return errors.New("stopped while " + rest)
		} else if !timedOut {
			return errors.New("the fleet cannot get to this version: " + rest)
		}
		return fmt.Errorf("%w: after --wait %v, %s", errTimeout, s.wait, rest)
	}
	if err == nil && !view.Answered() {
		err = errors.New("no peer answered; the fleet has not started, has finished and left, is behind a firewall, has another secret or roster, or needs another --dataset")
	}
	return err
}
