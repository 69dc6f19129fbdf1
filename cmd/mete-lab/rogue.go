package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/spf13/cobra"

	"mete/internal/adversary"
	"mete/internal/cli"
	"mete/internal/node"
	"mete/internal/place"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

func init() { commands = append(commands, rogueCommand) }

func rogueCommand() *cobra.Command {
	var get cli.Get
	var tactic string
	var allies []string
	cmd := &cobra.Command{
		Use:   "rogue URL --tactic NAME (and the flags of get)",
		Short: "Be a hostile follower in a scenario",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !slices.Contains(adversary.Tactics, adversary.Tactic(tactic)) {
				return cli.Usagef("--tactic is %q, but must be one of %v", tactic, adversary.Tactics)
			}
			return get(cmd.Context(), args[0], func(cfg *node.Config) error {
				if !cfg.Follows() {
					return cli.Usagef("a rogue is a follower, so it needs --fleet with --secret or --cert")
				}
				cfg.Wrap = func(core protocol.Config, _ step.Machine) step.Machine {
					// It has not read the data, so what it forges are zeros.
					zeros := func(i int) []byte { return make([]byte, core.Job.Layout.Piece(i).Size) }
					r := &adversary.Rogue{Tactic: adversary.Tactic(tactic), Job: core.Job, Piece: zeros, Node: core.Node,
						Allies: []wire.Node{core.Node}, Rand: rand.New(rand.NewPCG(rand.Uint64(), 0))}
					for _, member := range cfg.Roster.Peers {
						r.Members = append(r.Members, wire.Node{Address: member.Addr, Place: place.Place{Region: member.Region, Zone: member.Zone, Rack: member.Rack}})
					}
					for _, address := range allies {
						r.Allies = append(r.Allies, wire.Node{Address: address})
					}
					return r
				}
				return nil
			})
		},
	}
	cmd.Flags().StringVar(&tactic, "tactic", "", fmt.Sprintf("the `name` of what it does, one of %v", adversary.Tactics))
	cmd.Flags().StringSliceVar(&allies, "allies", nil, "the `addresses` of other hostile followers, which it names to callers")
	get = cli.GetFlags(cmd.Flags())
	return cmd
}
