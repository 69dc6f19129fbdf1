package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"mete/internal/fleet"
	"mete/internal/nudge"
)

func init() { commands = append(commands, syncCommand) }

func syncCommand() *cobra.Command {
	var rosterFile, keyFile, proxy string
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
			if rosterFile == "" || keyFile == "" {
				return usagef("--fleet and --key are both needed")
			}
			roster, err := fleet.Load(rosterFile)
			if err != nil {
				return err
			}
			key, err := fleet.LoadKey(keyFile)
			if err != nil {
				return err
			}
			id, err := fleet.NewIdentity(roster, key)
			if err != nil {
				return err
			}
			name := roster.Peers[id.Self].Name
			caller := nudge.Caller{Roster: roster, Identity: id, Proxy: proxy, Transport: systemOf(cmd.Context()).Transport}
			if err := caller.Call(cmd.Context(), id.Self, nudge.TagsOf(nil), nudge.Ordered); err != nil {
				return fmt.Errorf("no agent answers as %s; start it, or give the key of one that runs: %w", name, err)
			}
			fmt.Fprintln(cmd.OutOrStdout(), name, "is looking at the vault")
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&rosterFile, "fleet", "", "the roster `file`")
	f.StringVar(&keyFile, "key", "", "the key `file` of any agent that is running")
	f.StringVar(&proxy, "peer-proxy", "", "dial the agent through this socks5:// `URL`")
	return cmd
}
