// Audit holds a build of mete to docs/design/promises.md, from the outside.
package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	"mete/internal/audit"
)

func main() {
	root := &cobra.Command{Use: "audit", Short: "Hold a build of mete to its promises", SilenceUsage: true}
	root.AddCommand(runCommand(), serveCommand(), watchCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

type series struct {
	program, folder                                 string
	first                                           uint64
	fleets, weeks, seasons, variants, peers, atOnce int
	keep, everyFault                                bool

	mu     sync.Mutex
	failed int
	counts map[string]int
	staged coverage
}

func runCommand() *cobra.Command {
	s := series{counts: map[string]int{}, staged: coverage{}}
	cmd := &cobra.Command{
		Use:   "run PROGRAM FOLDER",
		Short: "Run fleets under random faults on this machine; those that break a promise stay in FOLDER",
		Long:  "Run fleets under random faults on this machine; those that break a promise stay in FOLDER.\nLiars run the mete-lab of the same build, which must stand beside PROGRAM.",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if s.program, err = filepath.Abs(args[0]); err != nil {
				return err
			} else if s.folder, err = filepath.Abs(args[1]); err != nil {
				return err
			}
			return s.run(cmd.Context())
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&s.first, "seed", 0, "the first fleet's seed; its last digit picks the rule")
	f.IntVar(&s.fleets, "fleets", 200, "how many fleets")
	f.IntVar(&s.peers, "peers", 0, "the size of each (default 4 to 32)")
	f.IntVar(&s.weeks, "weeks", 0, "how many more fleets, of 4 to 12 peers, play several nights under an operator's mishaps; each takes a minute or two")
	f.IntVar(&s.seasons, "seasons", 0, "how many more fleets of agents follow a repository through publishes, rollbacks, roll-outs, rejected releases and holds, with followers that keep a part; each takes a minute or two")
	f.IntVar(&s.variants, "variants", 0, "how many more fleets sync a tree from any kind of vault, with followers, seats, agents or 'mete stage'; power cuts and paths need root")
	// Leaves every record to read, at a cost in disk that was not measured. Off, since one that passed is seldom wanted. Turn it on to
	// study the checker. See journal/audit.md.
	f.BoolVar(&s.keep, "keep", false, "also keep the fleets that pass")
	f.IntVar(&s.atOnce, "at-once", 800, "how many peers may run at once, if the limit on open files allows")
	// Shows that a pass means something. Off, since a short run cannot stage every fault. Turn it on for 200 fleets, as all.sh does. See
	// journal/audit.md.
	f.BoolVar(&s.everyFault, "every-fault", false, "fail unless every kind of fault was staged under every rule")
	return cmd
}

// filesPerPeer is what a peer of a small fleet costs this process in sockets and pipes. Were they
// to run out, the recorder would take files that it cannot open for empty ones.
const filesPerPeer = 16

func (s *series) run(ctx context.Context) error {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	s.atOnce = int(min(uint64(s.atOnce), files.Cur/filesPerPeer))
	var long, short []audit.Night
	for i := range uint64(s.fleets) {
		if n := audit.Draw(s.first+i, s.peers); audit.HasLongPause(n.Seed) {
			long = append(long, n)
		} else {
			short = append(short, n)
		}
	}
	for i := range uint64(s.weeks) {
		long = append(long, audit.DrawWeek(s.first+i))
	}
	for i := range uint64(s.seasons) {
		long = append(long, audit.DrawSeason(s.first+i))
	}
	var large []audit.Night
	for i := range uint64(s.variants) {
		if n := audit.DrawVariant(s.first + i); n.IsLarge() {
			large = append(large, n)
		} else if n.Week != nil || audit.HasLongPause(n.Seed) {
			long = append(long, n)
		} else {
			short = append(short, n)
		}
	}
	room := semaphore.NewWeighted(int64(s.atOnce))
	var running sync.WaitGroup
	running.Go(func() { // one at a time, since each takes over a GB of disk
		for _, n := range large {
			if ctx.Err() == nil {
				s.runOne(ctx, n)
			}
		}
	})
	for _, n := range append(long, short...) {
		size := int64(min(len(n.Peers), s.atOnce))
		if room.Acquire(ctx, size) != nil {
			break
		}
		running.Go(func() {
			defer room.Release(size)
			s.runOne(ctx, n)
		})
		time.Sleep(200 * time.Millisecond) // so that they do not all shake hands at once
	}
	running.Wait()
	printCounts(s.counts)
	missing := s.staged.print()
	if s.fleets+s.weeks == 0 {
		missing = nil
	}
	for _, feature := range audit.Features() {
		if s.variants > 0 && s.counts[feature] == 0 {
			missing = append(missing, feature)
		}
	}
	for _, feature := range audit.SeasonFeatures() {
		if s.seasons > 0 && s.counts[feature] == 0 {
			missing = append(missing, feature)
		}
	}
	if s.failed > 0 {
		return fmt.Errorf("%d of %d fleets failed; their records are in %s", s.failed, s.fleets+s.weeks+s.seasons+s.variants, s.folder)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	fmt.Printf("all %d fleets kept every promise\n", s.fleets+s.weeks+s.seasons+s.variants)
	if s.everyFault && len(missing) > 0 {
		return fmt.Errorf("these were never staged: %s; run more fleets, where mounting is allowed; --weeks need FOLDER on a tmpfs, and --variants need it on a disk", strings.Join(missing, ", "))
	}
	return nil
}

func (s *series) runOne(ctx context.Context, n audit.Night) {
	began, folder := time.Now(), filepath.Join(s.folder, fmt.Sprintf("%d-of-%d", n.Seed, len(n.Peers)))
	if n.Week != nil {
		folder += "-week"
	} else if n.Season != nil {
		folder += "-season"
	}
	if n.Shape != "" {
		folder += "-" + n.Form
	}
	verdict, err := audit.Run(ctx, n, s.program, folder)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.counts["fleets under "+n.Rule]++
	s.counts["peers"] += len(n.Peers)
	s.staged.add(n.Rule, verdict)
	for what, count := range verdict.Counts {
		if !slices.Contains(faults, what) {
			s.counts[what] += count
		}
	}
	shares := float64(verdict.MostReads) * (1 - n.Beta) * float64(len(n.Peers)) / float64(n.Chunks)
	if fmt.Printf("%v: %.0fs", n, time.Since(began).Seconds()); n.Season == nil {
		fmt.Printf(", at most %.1f shares", shares)
	}
	fmt.Println()
	for _, v := range verdict.Violations {
		fmt.Printf("  BROKEN %d %v\n", n.Seed, v)
	}
	if err != nil {
		fmt.Printf("  NOT RUN %d: %v\n", n.Seed, err)
	}
	if err != nil || len(verdict.Violations) > 0 {
		s.failed++
	} else if !s.keep {
		os.RemoveAll(folder)
	}
}

func printCounts(counts map[string]int) {
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%9d %s\n", counts[what], what)
	}
}
