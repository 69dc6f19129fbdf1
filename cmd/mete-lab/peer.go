package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"mete/internal/cli"
	"mete/internal/lab/wiretap"
	"mete/internal/node"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
)

func init() { commands = append(commands, peerCommand) }

func peerCommand() *cobra.Command {
	var get cli.Get
	var tapPath string
	cmd := &cobra.Command{
		Use:   "peer URL --wiretap FILE (and the flags of get)",
		Short: "Be a tapped peer in a scenario",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if tapPath == "" {
				return cli.Usagef("--wiretap is needed")
			}
			tap, err := os.Create(tapPath)
			if err != nil {
				return err
			}
			defer tap.Close()
			ctx, cancel := context.WithCancelCause(cmd.Context())
			defer cancel(nil)
			err = get(ctx, args[0], func(cfg *node.Config) error {
				cfg.Wrap = func(core protocol.Config, m step.Machine) step.Machine {
					return wiretap.Wrap(m, core.Job, tap, cancel)
				}
				return nil
			})
			if cause := context.Cause(ctx); cause != nil && cmd.Context().Err() == nil {
				return cause // the tap broke
			}
			return err
		},
	}
	cmd.Flags().StringVar(&tapPath, "wiretap", "", "log each piece that arrives, and its sender, to this `file`")
	get = cli.GetFlags(cmd.Flags())
	return cmd
}
