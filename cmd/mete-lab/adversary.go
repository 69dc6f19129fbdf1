package main

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"mete/internal/adversary"
	"mete/internal/cli"
	"mete/internal/fleet"
	"mete/internal/lab"
	"mete/internal/lab/relay"
	"mete/internal/mesh"
	"mete/internal/node"
	"mete/internal/source"
)

func init() { commands = append(commands, adversaryCommand) }

func adversaryCommand() *cobra.Command {
	var get cli.Get
	cmd := &cobra.Command{
		Use:   "adversary URL (and the flags of get) < PLOT",
		Short: "Play all the liars of a scenario",
		Long: `Adversary plays all the liars of a scenario in one process, with no honest core.
It reads the whole dataset into memory first. 'mete-lab run' starts it. The attacks are:

` + adversary.Help(),
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var plot lab.Plot
			if err := json.NewDecoder(cmd.InOrStdin()).Decode(&plot); err != nil {
				return cli.Usagef("the plot on standard input: %w", err)
			}
			// It finds the job as a peer would. As attack never returns nil, it does not go on to be one.
			return get(cmd.Context(), args[0], func(peer *node.Config) error {
				return attack(cmd.Context(), plot, peer, func() { fmt.Fprintln(cmd.OutOrStdout(), lab.Ready) })
			})
		},
	}
	get = cli.GetFlags(cmd.Flags())
	return cmd
}

func attack(ctx context.Context, plot lab.Plot, peer *node.Config, ready func()) error {
	j := peer.Job
	data := make([][]byte, j.Files.Len())
	reader := source.Reader{Source: peer.Reading(peer.Source), ChunkSize: j.ChunkSize, Sealed: len(j.SealPages) > 0}
	for n, f := range j.Files.All() {
		data[n] = make([]byte, f.Size)
		if err := reader.Read(ctx, f, 0, data[n], nil); err != nil {
			return err
		}
	}
	cfg := adversary.Config{Job: j, Victims: plot.Victims, AmongAgents: plot.AmongAgents, Piece: func(i int) []byte {
		return j.Layout.Gather(i, data)
	}}
	networks := map[int]mesh.Network{}
	for _, liar := range plot.Liars {
		key, err := fleet.LoadKey(liar.Key)
		if err != nil {
			return err
		}
		identity, err := fleet.NewIdentity(peer.Roster, key)
		if err != nil {
			return err
		}
		cfg.Liars = append(cfg.Liars, adversary.Liar{Peer: identity.Self, Key: key, Attacks: liar.Attacks})
		network := mesh.Network{Listen: liar.Listen, Proxy: liar.Proxy}
		if liar.Trunk {
			via, err := network.Dialer()
			if err != nil {
				return err
			}
			if network.Transport, err = relay.DialTrunk(ctx, via); err != nil {
				return err
			}
		}
		networks[identity.Self] = network
	}
	return adversary.Serve(ctx, cfg, peer.Roster, networks, ready)
}
