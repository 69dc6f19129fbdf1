package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"mete/internal/cli"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/sim"
)

func init() { commands = append(commands, simCommand) }

func simCommand() *cobra.Command {
	var seed, count uint64
	var peers, followers, workers int
	var trace, places, trusted, seats, misled, uneven, exact bool
	var name, rule, fast string
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Check the protocol's promises on simulated nights",
		Long: `Sim runs whole fleets in virtual time, with faults and liars drawn from a seed,
and checks every promise against the true bytes. A seed and a commit replay a night exactly.

With --night it plays one kind of night on a standard fleet, and sums up what the seeds cost.
The kinds are:

` + sim.Nights() + `
With --followers too, the fleet has nine zones of racks that are oversubscribed five times. The kinds are then:

` + sim.Crowds(),
		Example: `  mete-lab sim --count 10000
  mete-lab sim --seed 4711 --trace | grep 'peer 3 '
  mete-lab sim --night dead --rule seal --peers 100 --count 10
  mete-lab sim --followers 24 --count 10000
  mete-lab sim --seats --followers 12 --count 10000
  mete-lab sim --night churn --rule crash --peers 64 --followers 9936`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if count < 1 || workers < 1 || peers < 0 || followers < 0 || peers > fleet.MaxPeers || trace && count > 1 {
				return cli.Usagef("--count and --workers must be at least 1, --peers at most %d, and --trace is for a single seed", fleet.MaxPeers)
			}
			night := func(seed uint64) sim.Config { return sim.Draw(seed, peers) }
			if places && name != "" {
				return cli.Usagef("--places is for drawn nights; leave out --night, or give --night racks alone")
			} else if places {
				night = func(seed uint64) sim.Config { return sim.DrawPlaces(seed, peers) }
			}
			if misled && (places || seats || name != "") {
				return cli.Usagef("--misled draws nights of its own; leave out --places, --seats and --night")
			} else if misled {
				night = func(seed uint64) sim.Config { return sim.DrawMisled(seed, peers) }
			}
			if uneven && (places || misled || name != "") {
				return cli.Usagef("--uneven draws nights of its own; leave out --places, --misled and --night")
			} else if uneven {
				night = func(seed uint64) sim.Config { return sim.DrawUneven(seed, peers) }
			}
			if exact && (places || misled || uneven || seats) {
				return cli.Usagef("--exact-reads draws nights of its own; leave out --places, --misled, --uneven and --seats")
			} else if exact {
				night = func(seed uint64) sim.Config { return sim.DrawExactReads(seed, peers) }
			}
			var err error
			switch drawn := night; {
			case name != "" && followers > 0:
				night, err = sim.Crowd(name, job.Rule(rule), cmp.Or(peers, 64), followers, trusted)
			case trusted:
				err = errors.New("--trusted needs --night and --followers")
			case name != "":
				night, err = sim.Named(name, job.Rule(rule), cmp.Or(peers, 48))
			case seats:
				night = func(seed uint64) sim.Config { return sim.DrawSeats(seed, peers, followers) }
			case followers > 0:
				night = func(seed uint64) sim.Config { return sim.DrawFollowers(drawn(seed), followers) }
			}
			if err != nil {
				return cli.Usagef("%v", err)
			}
			if named := night; exact && name != "" {
				night = func(seed uint64) sim.Config {
					c := named(seed)
					c.Declaration.ExactReads = c.Declaration.Byzantine
					return c
				}
			}
			if rostered := night; seats {
				if c := night(seed); c.Rule.Signed() || c.Rule == job.Direct || len(c.Liars)+len(c.Rogues) > 0 || fast != string(sim.Shipped) {
					return cli.Usagef("--seats needs the crash or seal rule, no liars, and the shipped fast path")
				}
				night = func(seed uint64) sim.Config { return sim.WithSeats(rostered(seed)) }
			}
			if !sim.FastPath(fast).Known() {
				return cli.Usagef("--fast-path is %q, but must be shipped, none or hostile", fast)
			}
			night = sim.FastPath(fast).In(night)
			if crowd := name != "" && followers > 0; count == 1 && (trace || !crowd) {
				return replay(cmd.OutOrStdout(), night(seed), trace)
			}
			return sweep(cmd.Context(), cmd.OutOrStdout(), seed, count, night, workers, name != "")
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&seed, "seed", 1, "start at seed `N`")
	f.Uint64Var(&count, "count", 1, "run `N` seeds")
	f.IntVar(&peers, "peers", 0, "give every fleet `N` peers (default 1 to 41, by the seed, or 48 with --night)")
	f.IntVar(&followers, "followers", 0, "add `N` followers; to drawn nights, up to N, with churn and hostile ones")
	f.BoolVar(&seats, "seats", false, "have no roster; --peers is then the number of seats")
	f.BoolVar(&trusted, "trusted", false, "with --night and --followers, declare that no member lies")
	f.BoolVar(&places, "places", false, "also draw uneven zones and racks, and faults of whole ones; fleets then have 8 to 24 peers")
	f.BoolVar(&uneven, "uneven", false, "draw nights on uneven links that change speed, with liars that misreport theirs")
	f.BoolVar(&misled, "misled", false, "draw nights on which some honest peers read wrong bytes from the vault")
	f.BoolVar(&exact, "exact-reads", false, "let proven liars lower the quorums; drawn nights then all have forgers or misled peers")
	f.StringVar(&name, "night", "", "play nights of this `kind`, not drawn ones")
	f.StringVar(&rule, "rule", "seal", "the `rule` of those nights")
	f.StringVar(&fast, "fast-path", "shipped", "what the honest peers run beside the backstop: shipped, none or hostile")
	f.IntVar(&workers, "workers", runtime.GOMAXPROCS(0), "run `N` at a time")
	// Shows why a night failed. Off, since it prints a line for every event; its cost was not measured. Turn it on for one seed. See
	// journal/simulator.md.
	f.BoolVar(&trace, "trace", false, "print what each honest peer sees and does")
	return cmd
}

func replay(to io.Writer, c sim.Config, trace bool) error {
	out := bufio.NewWriter(to)
	defer out.Flush()
	if trace {
		c.Trace = out
	}
	r := sim.Run(c)
	fmt.Fprint(out, c)
	for peer, o := range r.Peers {
		fmt.Fprintf(out, "peer %d: %+v\n", peer, o)
	}
	fmt.Fprintf(out, "%sfingerprint %016x\n", sim.Summary([]*sim.Result{r}), r.Fingerprint)
	return r.Err
}

type late struct {
	seed uint64
	by   time.Duration
}

func (l late) String() string { return fmt.Sprintf("%d:%.0fs", l.seed, l.by.Seconds()) }

func sweep(ctx context.Context, out io.Writer, first, count uint64, night func(uint64) sim.Config, workers int, alike bool) error {
	if !night(first).LightDisks {
		debug.SetGCPercent(800) // a small night leaves almost nothing alive
	}
	began, ran, withLiars, withStrikes, failed := time.Now(), 0, 0, 0, 0
	var slowest []late
	var results []*sim.Result
	excused := map[sim.Excuse][]uint64{}
	sim.Sweep(ctx, first, count, night, workers, func(c sim.Config, r *sim.Result) {
		if ran++; len(c.Liars) > 0 {
			withLiars++
		}
		if slices.ContainsFunc(r.Peers, func(o sim.Outcome) bool { return o.Struck }) {
			withStrikes++
		}
		if r.Err != nil {
			failed++
			fmt.Fprintf(out, "seed %d (%s, %d peers, liars %v): %v\n", c.Seed, c.Rule, c.Peers, c.Attacks, r.Err)
		}
		slowest = append(slowest, late{c.Seed, r.Time - r.Calm})
		for _, excuse := range r.Excuses() {
			excused[excuse] = append(excused[excuse], c.Seed)
		}
		if alike {
			results = append(results, r)
		}
	})
	slices.SortFunc(slowest, func(a, b late) int { return cmp.Compare(b.by, a.by) })
	fmt.Fprintf(out, "slowest to finish once the faults had ended: %v\n", slowest[:min(len(slowest), 10)])
	for _, excuse := range slices.Sorted(maps.Keys(excused)) {
		seeds := excused[excuse]
		slices.Sort(seeds)
		fmt.Fprintf(out, "%d ended with a peer that waits for %s, such as %v\n", len(seeds), excuse, seeds[:min(len(seeds), 5)])
	}
	fmt.Fprint(out, sim.Summary(results))
	fmt.Fprintf(out, "%d of the nights had members that lied\n", withLiars)
	if withStrikes > 0 {
		fmt.Fprintf(out, "in %d of the nights, convicts lowered the quorums\n", withStrikes)
	}
	fmt.Fprintf(out, "%d of %d nights kept every promise, in %v\n", ran-failed, ran, time.Since(began).Round(time.Second))
	if failed > 0 {
		return fmt.Errorf("%d seeds failed; replay one with --seed N --trace in place of --count", failed)
	}
	return ctx.Err()
}
