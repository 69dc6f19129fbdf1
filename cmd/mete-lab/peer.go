package main

import (
	"context"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"mete/internal/cli"
	"mete/internal/fleet"
	"mete/internal/hostile"
	"mete/internal/lab/wiretap"
	"mete/internal/node"
	"mete/internal/protocol"
)

func init() { commands = append(commands, peerCommand) }

func peerCommand() *cobra.Command {
	var get cli.Get
	var behave, allies []string
	var tapPath string
	cmd := &cobra.Command{
		Use:   "peer URL [--behave NAME,... --allies NAME,...] [--wiretap FILE] (and the flags of get)",
		Short: "Be a hostile or a tapped peer in a scenario",
		Long:  "Be a hostile or a tapped peer in a scenario. The behaviours are:\n\n" + hostile.Help(),
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			wrapped, raw, err := hostile.Split(behave)
			if err != nil {
				return cli.Usagef("%w", err)
			}
			var tap *os.File
			if tapPath != "" {
				if tap, err = os.Create(tapPath); err != nil {
					return err
				}
				defer tap.Close()
			}
			ctx, cancel := context.WithCancelCause(cmd.Context())
			defer cancel(nil)
			err = get(ctx, args[0], func(cfg *node.Config) error {
				indexes, err := findAllies(cfg.Roster, allies)
				if err != nil {
					return err
				}
				cfg.Wrap = func(core protocol.Config, m protocol.Machine) protocol.Machine {
					if len(behave) > 0 {
						m = hostile.Wrap(wrapped, indexes, core, m)
					}
					if tap != nil {
						m = wiretap.Wrap(m, core.Job, tap, cancel)
					}
					return m
				}
				go hostile.Sockets{Roster: cfg.Roster, Key: cfg.Key, Allies: indexes, Proxy: cfg.Network.Proxy}.Attack(ctx, raw)
				return nil
			})
			if cause := context.Cause(ctx); cause != nil && cmd.Context().Err() == nil {
				return cause // the tap broke
			}
			return err
		},
	}
	cmd.Flags().StringSliceVar(&behave, "behave", nil, "the `behaviours` to take up")
	cmd.Flags().StringSliceVar(&allies, "allies", nil, "the `names` of all the liars")
	cmd.Flags().StringVar(&tapPath, "wiretap", "", "log each piece that arrives, and its sender, to this `file`")
	get = cli.GetFlags(cmd.Flags())
	return cmd
}

// findAllies returns the places of the named peers in the roster.
func findAllies(roster *fleet.Roster, names []string) (indexes []int, err error) {
	for _, name := range names {
		at := slices.IndexFunc(roster.Peers, func(p fleet.Peer) bool { return p.Name == name })
		if at < 0 {
			return nil, cli.Usagef("--allies names %q, which is not on the roster", name)
		}
		indexes = append(indexes, at)
	}
	return indexes, nil
}
