package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"mete/internal/fleet"
	"mete/internal/hostile"
	"mete/internal/node"
	"mete/internal/protocol"
)

func init() { labCommands = append(labCommands, labPeerCommand) }

// labPeerCommand is the only way into package hostile.
func labPeerCommand() *cobra.Command {
	var flags getFlags
	var behave, allies []string
	cmd := &cobra.Command{
		Use:    "peer URL --behave NAME[,NAME] [--allies NAME,...] (and the flags of get)",
		Short:  "Be a hostile peer in a scenario",
		Long:   "Be a hostile peer in a scenario. The behaviours are:\n\n" + hostile.Help(),
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			wrapped, raw, err := hostile.Split(behave)
			if err != nil {
				return usageError{err}
			}
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			return flags.get(ctx, args[0], func(cfg *node.Config) error {
				var indexes []int
				for _, name := range allies {
					at := slices.IndexFunc(cfg.Roster.Peers, func(p fleet.Peer) bool { return p.Name == name })
					if at < 0 {
						return usagef("--allies names %q, which is not on the roster", name)
					}
					indexes = append(indexes, at)
				}
				cfg.Wrap = func(core protocol.Config, honest protocol.Machine) protocol.Machine {
					return hostile.Wrap(wrapped, indexes, core, honest)
				}
				go hostile.Sockets{Roster: cfg.Roster, Key: cfg.Key, Allies: indexes, Proxy: cfg.Network.Proxy}.Attack(ctx, raw)
				return nil
			})
		},
	}
	cmd.Flags().StringSliceVar(&behave, "behave", nil, "the `behaviours` to take up")
	cmd.Flags().StringSliceVar(&allies, "allies", nil, "the `names` of all the liars")
	flags.register(cmd.Flags())
	return cmd
}
