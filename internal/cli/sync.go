package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/fleet"
	"mete/internal/nudge"
)

func init() { commands = append(commands, syncCommand) }

func syncCommand() *cobra.Command {
	var s syncFlags
	cmd := &cobra.Command{
		Use:   "sync --fleet FILE --key FILE",
		Short: "Have a fleet of agents look at the vault now",
		Long: `Sync tells the agent whose key is given to list the vault at once, as SIGUSR1 does.
If anything has changed, that agent tells the others where, and the whole fleet starts.
Run it when an upload is over. It does not wait; 'mete status' shows the rest.

Under --faults crash the fleet does not wait for the change to settle. Where peers may
lie, no agent takes another's word for that: only a new marker or seal skips --settle.`,
		Example: "  aws s3 sync ref/ s3://archive/ref/ && mete sync --fleet fleet.json --key a1.key",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return eachDataset(cmd, &s, (*syncFlags).register, func(d configured[syncFlags], _ int) error { return d.flags.run(cmd, d.name) })
		},
	}
	s.register(cmd.Flags())
	return cmd
}

type syncFlags struct{ fleet, key, proxy string }

func (s *syncFlags) register(f *pflag.FlagSet) {
	f.StringVar(&s.fleet, "fleet", "", "the roster `file`")
	f.StringVar(&s.key, "key", "", "the key `file` of any agent that is running")
	f.StringVar(&s.proxy, "peer-proxy", "", "dial the agent through this socks5:// `URL`")
	f.Var(new(datasetFlag), "dataset", "the `name` of the dataset, where agents sync several (default all those of --config)")
}

func (s *syncFlags) run(cmd *cobra.Command, dataset string) error {
	if s.fleet == "" || s.key == "" {
		return usagef("--fleet and --key are both needed")
	}
	roster, err := fleet.Load(s.fleet)
	if err != nil {
		return err
	}
	key, err := fleet.LoadKey(s.key)
	if err != nil {
		return err
	}
	id, err := fleet.NewIdentity(roster, key)
	if err != nil {
		return err
	}
	name := roster.Peers[id.Self].Name
	caller := nudge.Caller{Roster: roster, Identity: id, Dataset: dataset, Proxy: s.proxy, Transport: systemOf(cmd.Context()).Transport}
	if err := caller.Call(cmd.Context(), id.Self, nudge.TagsOf(nil), nudge.Ordered); err != nil {
		return fmt.Errorf("no agent answers as %s; start it, or give the key of one that runs: %w", name, err)
	}
	fmt.Fprintln(cmd.OutOrStdout(), name, "is looking at", cmp.Or(dataset, "the vault"))
	return nil
}
