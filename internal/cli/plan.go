package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/node"
	"mete/internal/plan"
	"mete/internal/replica"
)

func init() { commands = append(commands, planCommand) }

type planFlags struct {
	termFlags
	sourceFlags
	question         plan.Question
	size, fleet, out string
	link             byteRate
	json             bool
}

func planCommand() *cobra.Command {
	p := planFlags{link: 125e6}
	cmd := &cobra.Command{
		Use:   "plan [URL]",
		Short: "Say which rule a sync would use and what it would cost, before any read",
		Long: `Plan shows the rule that would apply and why, and the price of every rule: on a
quiet night, on a bad one, and under the worst schedule there can be.

Give it the flags that the peers would get. It asks a URL only for its listing,
which is not billed, so it supposes that a seal fits the data. With --size it
needs no vault at all.`,
		Example: `  mete plan --size 40GB --peers 800 --faults byzantine --beta 0.375
  mete plan s3://archive/grch38/ --fleet fleet.json --price 0.40 --vault-rate 500 --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return p.run(cmd, append(args, "")[0]) },
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&p.size, "size", "", "plan for one file of this `size`, such as 40GB, instead of a URL")
	f.IntVar(&p.question.Peers, "peers", 0, "plan for a fleet of `K` peers, instead of a roster")
	f.StringVar(&p.fleet, "fleet", "", "the roster `file`")
	f.StringVar(&p.out, "out", "", "the `path` of last night's copy, to see how much of it is unchanged")
	p.termFlags.register(f)
	p.sourceFlags.register(f)
	f.Float64Var(&p.question.Price, "price", 0.40, "the `cost` of a million reads")
	f.Float64Var(&p.question.VaultRate, "vault-rate", 0, "the `chunks` a second that the vault allows each reader (default no limit)")
	f.Var(&p.link, "link", "what each peer can take in a second")
	f.BoolVar(&p.json, "json", false, "print the plan as JSON")
	return cmd
}

func (p *planFlags) run(cmd *cobra.Command, rawURL string) error {
	q := p.question
	switch {
	case (rawURL == "") == (p.size == ""):
		return usagef("give either a URL or --size")
	case q.Peers < 0 || q.Peers > fleet.MaxPeers || q.Peers == 0 && p.fleet == "":
		return usagef("give --fleet, or --peers between 1 and %d", fleet.MaxPeers)
	case !(q.Price >= 0 && q.VaultRate >= 0) || math.IsInf(q.Price, 0) || p.link == 0:
		return usagef("--price and --vault-rate cannot be negative, and --link must be above 0")
	}
	terms, err := p.terms(rawURL)
	if err != nil {
		return err
	}
	if q.Peers == 0 {
		roster, err := fleet.Load(p.fleet)
		if err != nil {
			return err
		}
		q.Peers = len(roster.Peers)
	}
	listing, err := p.list(cmd.Context(), rawURL, terms)
	if err != nil {
		return err
	}
	q.Files, q.Sealed, q.LinkRate = listing.Files, listing.SealFile.Seal, float64(p.link)
	q.Declaration, q.Rule, q.ChunkSize = terms.Declaration, terms.Rule, terms.ChunkSize
	if last := p.lastCopy(); last != nil && rawURL != "" {
		q.Unchanged = last.Unchanged
	}
	answer, err := plan.Make(q)
	if err != nil {
		return err
	}
	if p.json {
		out := json.NewEncoder(cmd.OutOrStdout())
		out.SetIndent("", "  ")
		return out.Encode(answer)
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), answer)
	return err
}

// lastCopy returns what is at --out, or nil on a first night.
func (p *planFlags) lastCopy() *replica.Replica {
	out, err := findOutput(p.out)
	if p.out == "" || err != nil {
		return nil
	}
	if last := replica.Recall(out); last != nil {
		return last
	}
	last, _ := replica.Open(out)
	return last
}

func (p *planFlags) list(ctx context.Context, rawURL string, terms node.Terms) (node.Listing, error) {
	if rawURL == "" {
		size, err := humanize.ParseBytes(p.size)
		if err != nil || size > math.MaxInt64/2 {
			return node.Listing{}, usagef("--size %q is not a size; write it as 40GB, 512MiB or 1000000", p.size)
		}
		return node.Listing{Files: []dataset.File{{Size: int64(size), Checksum: terms.Checksums[""]}}}, nil
	}
	src, err := p.open(ctx, rawURL)
	if err != nil {
		return node.Listing{}, err
	}
	return node.Glance(ctx, src, terms, slog.New(slog.NewTextHandler(os.Stderr, nil)))
}
