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

With --wait, status has every agent check the vault, and then waits for every node
to have the version found there. It exits with 0 when they do, with 1 if the only nodes
that lack the version have rejected it, or with 3 if the time runs out. Without --wait,
status fails only if no node answers.

With --web, status keeps running, and serves a live page and /metrics for Prometheus.`,
		Example: `  mete status --join n1:7946 --secret secret
  mete status --fleet fleet.json --key a1.key --web 7947
  mete status --config /etc/mete/mete.toml --wait 2h --tolerate 1% && analyse
  mete status --config /etc/mete/mete.toml --json | jq .states`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return s.run(cmd)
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
	// Lets a script go on only when the whole fleet has the data. Off, since it blocks, and has each agent look at the vault once.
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

// A watched dataset is one that the command shows.
type watched struct {
	configured[statusFlags]
	*status.Watcher
}

// run shows each dataset of the config file, or the one that the flags describe.
func (s *statusFlags) run(cmd *cobra.Command) error {
	var datasets []watched
	var watchers []*status.Watcher
	err := eachDataset(cmd, s, (*statusFlags).register, func(d configured[statusFlags], count int) error {
		if count > 1 && d.flags.web != "" {
			return usagef("--web shows one dataset; choose it with --dataset")
		}
		d.flags.options.Dataset, d.flags.options.Watchers = d.name, count
		w, err := d.flags.open(cmd)
		if err == nil {
			datasets, watchers = append(datasets, watched{d, w}), append(watchers, w)
		}
		return err
	})
	for _, d := range datasets {
		defer d.flags.access.Follow(fleet.RefreshEvery, logger(cmd))()
		defer d.Close()
	}
	if isUsage(err) || len(datasets) == 0 {
		return err
	} else if d := datasets[0]; d.flags.web != "" {
		return d.blame(d.serve(cmd))
	}
	views, timedOut := datasets[0].flags.ask(cmd.Context(), watchers)
	for i, d := range datasets {
		err = errors.Join(err, d.blame(d.flags.show(cmd, views[i], timedOut)))
	}
	return err
}

// ask returns a View from each Watcher, after the wait if there is one.
func (s *statusFlags) ask(ctx context.Context, watchers []*status.Watcher) (views []*status.View, timedOut bool) {
	if s.wait == 0 {
		return status.RefreshAll(ctx, watchers...), false
	}
	ctx, cancel := context.WithTimeout(ctx, s.wait)
	defer cancel()
	views = status.Await(ctx, s.tolerate, watchers...)
	return views, ctx.Err() != nil
}

// open checks the flags of one dataset, and returns its Watcher.
func (s *statusFlags) open(cmd *cobra.Command) (*status.Watcher, error) {
	switch {
	case s.key+s.secret == "" || s.fleet == "" && (s.secret == "" || len(s.options.Join) == 0):
		return nil, usagef("--fleet and --key are both needed; --secret may stand for --key, and with --join for both")
	case s.options.Timeout <= 0 || s.options.Every <= 0:
		return nil, usagef("--timeout and --refresh must be above 0")
	case cmd.Flags().Changed("wait") && (s.wait <= 0 || s.web != ""):
		return nil, usagef("--wait must be above 0, and cannot go with --web")
	}
	if err := cmp.Or(s.checkAdmission(), (&followerFlags{join: s.options.Join}).check(true)); err != nil {
		return nil, err
	}
	roster, key, err := s.admit(true)
	if err != nil {
		return nil, err
	}
	s.options.Access, s.options.Transport = s.access, systemOf(cmd.Context()).Transport
	return status.NewWatcher(roster, key, s.options)
}

// serve runs the page until the command is stopped.
func (d watched) serve(cmd *cobra.Command) error {
	server, err := status.Serve(d.flags.web, d.Handler())
	if err != nil {
		return fmt.Errorf("--web: %w", err)
	}
	defer server.Close()
	fmt.Fprintln(cmd.OutOrStdout(), server.URL)
	<-cmd.Context().Done()
	return nil
}

// show prints one dataset's View, and says why that fails the command, if so.
func (s *statusFlags) show(cmd *cobra.Command, view *status.View, timedOut bool) (err error) {
	ctx, out := cmd.Context(), cmd.OutOrStdout()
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
