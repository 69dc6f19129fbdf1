package main

import (
	"os"

	"github.com/spf13/cobra"

	"mete/internal/background"
	"mete/internal/cli"
	"mete/internal/lab/timeline"
	"mete/internal/node"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
)

// addTimeline gives one of mete's own commands the flag --timeline.
func addTimeline(cmd *cobra.Command) {
	path, run := cmd.Flags().String("timeline", "", "append to this `file` what each job waits for, and how long its requests take"), cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *path == "" {
			return run(cmd, args)
		}
		log, err := os.OpenFile(*path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		defer log.Close()
		background.LimitHeap() // as mete does, since it is mete that is being timed
		cmd.SetContext(cli.WithHooks(cmd.Context(), node.TestHooks{Wrap: func(core protocol.Config, m step.Machine) step.Machine {
			return timeline.Wrap(m, core.Job.Layout.Pieces(), log)
		}}))
		return run(cmd, args)
	}
}
