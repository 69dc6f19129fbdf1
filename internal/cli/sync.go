package cli

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/nudge"
)

func init() { commands = append(commands, syncCommand) }

func syncCommand() *cobra.Command {
	var s syncFlags
	cmd := &cobra.Command{
		Use:   "sync {--join HOST:PORT --secret FILE | --fleet FILE --key FILE}",
		Short: "Tell a fleet of agents to check the vault for a new version now",
		Long: `Sync tells one agent to check the vault at once, as SIGUSR1 does. If the data has
changed, that agent tells the others, and the whole fleet starts. Run sync when an
upload is over. It does not wait for the fleet; 'mete status --wait' does.

Give --join and --secret, or give --fleet and the --key of a running agent.

Under --faults crash, the fleet starts without waiting for --settle. Where nodes may
lie, only a new marker or seal skips that wait.`,
		Example: "  aws s3 sync ref/ s3://archive/ref/ && mete sync --fleet fleet.json --key a1.key",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return eachDataset(cmd, &s, (*syncFlags).register, func(d configured[syncFlags], _ int) error { return d.flags.run(cmd, d.name) })
		},
	}
	s.register(cmd.Flags())
	return cmd
}

type syncFlags struct {
	admissionFlags
	join  []string
	proxy string
}

func (s *syncFlags) register(f *pflag.FlagSet) {
	s.admissionFlags.register(f, "the roster `file`", "the key `file` of any agent that is running")
	f.StringSliceVar(&s.join, "join", nil, "`HOST:PORT` of agents that have no roster; it goes with --secret")
	f.MarkHidden("cert") // a follower's settings have it, and must get a clear refusal
	f.StringVar(&s.proxy, "peer-proxy", "", "dial the agent through this socks5:// `URL`")
	f.Var(new(datasetFlag), "dataset", "the `name` of the dataset, where agents sync several (default all those of --config)")
}

func (s *syncFlags) run(cmd *cobra.Command, dataset string) error {
	if s.fleet != "" && s.offRoster() {
		return usagef("only a member's --key can start a sync; to make a follower's agent check the vault, send it SIGUSR1")
	} else if (s.fleet == "" || s.key == "") && (s.secret == "" || len(s.join) == 0) {
		return usagef("--fleet and --key are both needed, or else --join and --secret")
	}
	if err := cmp.Or(s.checkAdmission(), (&followerFlags{join: s.join}).check(true)); err != nil {
		return err
	}
	roster, key, err := s.admit(true)
	if err != nil {
		return err
	}
	id, err := s.access.Identity(roster, key)
	if err != nil {
		return err
	}
	name, err := s.order(cmd.Context(), nudge.Caller{Roster: roster, Identity: id, Dataset: dataset, Proxy: s.proxy, Transport: systemOf(cmd.Context()).Transport})
	if err == nil {
		fmt.Fprintln(cmd.OutOrStdout(), name, "is looking at", cmp.Or(dataset, "the vault"))
	}
	return err
}

// order tells one agent, and returns its name or address.
func (s *syncFlags) order(ctx context.Context, caller nudge.Caller) (name string, err error) {
	if self := caller.Identity.Self; self != fleet.NoMember {
		name = caller.Roster.Peers[self].Name
		if err := caller.Call(ctx, self, nudge.TagsOf(nil), nudge.Ordered); err != nil {
			return "", fmt.Errorf("no agent answers as %s; start it, or give the key of one that runs, and the --dataset that it has: %w", name, err)
		}
		return name, nil
	}
	const tries = 16
	network := mesh.Network{Join: s.join, Proxy: s.proxy, Transport: caller.Transport}
	dialer, err := network.Dialer()
	if err != nil {
		return "", err
	}
	addresses, _ := network.JoinAddresses(ctx) // the call reports a bad name
	rand.Shuffle(len(addresses), reflect.Swapper(addresses))
	addresses = addresses[:min(len(addresses), tries)]
	for n := 0; n < min(len(addresses), 2*tries); n++ {
		if err = caller.CallAt(ctx, addresses[n], nudge.TagsOf(nil), nudge.Ordered|nudge.Operator); err == nil {
			return addresses[n], nil
		} else if mesh.LacksDataset(err) {
			addresses = append(addresses, mesh.Referrals(ctx, dialer, caller.Identity, addresses[n], caller.Dataset)...)
		}
	}
	return "", fmt.Errorf("no agent answers at --join for this --dataset: %w", err)
}
