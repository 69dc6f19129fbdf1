package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"mete/internal/sim"
)

func init() { commands = append(commands, simCommand) }

func simCommand() *cobra.Command {
	var seed, count uint64
	var workers int
	var trace bool
	cmd := &cobra.Command{
		Use:    "sim",
		Hidden: true,
		Short:  "Check the protocol's promises on simulated nights",
		Long: `Sim runs whole fleets in virtual time, with faults and liars drawn from a seed,
and checks every promise against the true bytes. A seed and a commit replay a night exactly.`,
		Example: `  mete sim --count 10000
  mete sim --seed 4711 --trace | grep 'peer 3 '`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if count < 1 || workers < 1 || trace && count > 1 {
				return usagef("--count and --workers must be at least 1, and --trace is for a single seed")
			}
			if count == 1 {
				return replay(cmd.OutOrStdout(), seed, trace)
			}
			return sweep(cmd.Context(), cmd.OutOrStdout(), seed, count, workers)
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&seed, "seed", 1, "start at seed `N`")
	f.Uint64Var(&count, "count", 1, "run `N` seeds")
	f.IntVar(&workers, "workers", runtime.GOMAXPROCS(0), "run `N` at a time")
	f.BoolVar(&trace, "trace", false, "print what each honest peer sees and does")
	return cmd
}

func replay(to io.Writer, seed uint64, trace bool) error {
	out := bufio.NewWriter(to)
	defer out.Flush()
	c := sim.Draw(seed)
	if trace {
		c.Trace = out
	}
	r := sim.Run(c)
	fmt.Fprint(out, c)
	for peer, o := range r.Peers {
		fmt.Fprintf(out, "peer %d: %+v\n", peer, o)
	}
	fmt.Fprintf(out, "worst reads %.2f shares, fingerprint %016x\n", r.WorstShares(), r.Fingerprint)
	return r.Err
}

func sweep(ctx context.Context, out io.Writer, first, count uint64, workers int) error {
	debug.SetGCPercent(800) // a night leaves almost nothing alive
	began, ran, failed := time.Now(), 0, 0
	sim.Sweep(ctx, first, count, workers, func(c sim.Config, r *sim.Result) {
		if ran++; r.Err != nil {
			failed++
			fmt.Fprintf(out, "seed %d (%s, %d peers, liars %v): %v\n", c.Seed, c.Rule, c.Peers, c.Behaviours, r.Err)
		}
	})
	fmt.Fprintf(out, "%d of %d nights kept every promise, in %v\n", ran-failed, ran, time.Since(began).Round(time.Second))
	if failed > 0 {
		return fmt.Errorf("%d seeds failed; replay one with 'mete sim --seed N --trace'", failed)
	}
	return ctx.Err()
}
