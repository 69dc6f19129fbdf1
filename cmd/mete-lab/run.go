package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mete/internal/cli"
	"mete/internal/lab"
)

func init() { commands = append(commands, runCommand) }

type runFlags struct {
	options   lab.Options
	seed      uint64
	slow      float64
	json      bool
	attacks   []string
	publishes string
}

func runCommand() *cobra.Command {
	var f runFlags
	cmd := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario with real processes, and judge it from outside",
		Long: `Run starts a vault and a process for each peer, on links of the given rates, and
takes the scenario's timeline of faults. It judges from the vault's meter and the
files' hashes, and fails if a promise was broken or a limit passed.

SCENARIO is a JSON file, or - for standard input; see scenarios/README.md. Each
peer needs room for a copy under $TMPDIR. Nothing is left behind, unless --keep asks.`,
		Example: "  mete-lab run scenarios/smoke.json",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.Uint64Var(&f.seed, "seed", 0, "replace the scenario's seed with `N`, for new data and other victims")
	flags.Float64Var(&f.slow, "slow", 1, "divide every rate by `FACTOR` and stretch the timeline, for a small machine")
	flags.StringSliceVar(&f.attacks, "attack", nil, "replace the scenario's attacks with these `NAMES`, which 'mete-lab adversary --help' lists")
	flags.StringVar(&f.publishes, "publishes", "", "replace `WHAT` the vault publishes: seal, checksum or nothing")
	flags.StringVar(&f.options.Keep, "keep", "", "keep the peers' disks and logs in this new `FOLDER`")
	flags.StringVar(&f.options.Program, "program", "", "have the peers run another build, at `PATH`: of mete-lab, or of mete if none is tapped")
	flags.StringVar(&f.options.Web, "web", "", "serve the fleet's status page at this `ADDRESS`; a port alone lets in only this machine")
	// Only chooses the form of the report, so there is no gain to measure. Off for people; give it to a program. See journal/lab.md.
	flags.BoolVar(&f.json, "json", false, "print the report as JSON, with each peer's figures")
	return cmd
}

func (f *runFlags) run(cmd *cobra.Command, path string) error {
	sc, err := readScenario(path, cmd.InOrStdin())
	if err != nil {
		return cli.Usagef("scenario %s: %w", path, err)
	}
	if !(f.slow > 0) {
		return cli.Usagef("--slow must be above 0")
	}
	sc.Slow(f.slow)
	if cmd.Flags().Changed("seed") {
		sc.Seed = f.seed
	}
	if f.publishes != "" {
		sc.Vault.Publishes = strings.TrimSuffix(f.publishes, "nothing")
	}
	if len(f.attacks) > 0 {
		at := slices.IndexFunc(sc.Groups, func(g lab.Group) bool { return len(g.Attacks) > 0 })
		if at < 0 {
			return cli.Usagef("--attack needs a scenario in which some group has attacks")
		}
		sc.Groups[at].Attacks = f.attacks
	}
	if f.options.Lab, err = os.Executable(); err != nil {
		return err
	}
	f.options.Program = cmp.Or(f.options.Program, f.options.Lab)
	f.options.Watch = lab.Narrate(cmd.ErrOrStderr(), 10*time.Second)
	f.options.Serving = func(url string) { fmt.Fprintln(cmd.ErrOrStderr(), "The status page is at", url) }
	report, err := lab.Run(cmd.Context(), sc, f.options)
	if err != nil {
		return err
	}
	if f.json {
		fmt.Fprint(cmd.ErrOrStderr(), report)
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), report)
	}
	if err == nil && !report.Holds {
		err = errors.New("the scenario does not hold; --keep FOLDER keeps the peers' logs")
	}
	return err
}

func readScenario(path string, stdin io.Reader) (*lab.Scenario, error) {
	if path == "-" {
		return lab.ReadScenario(stdin)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return lab.ReadScenario(file)
}
