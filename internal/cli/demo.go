package cli

import (
	"os"

	"github.com/spf13/cobra"

	"mete/internal/lab/demo"
)

func init() { commands = append(commands, demoCommand) }

func demoCommand() *cobra.Command {
	var seed uint64
	var web string
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a small fleet get exact copies while peers crash, stall and lie",
		Long: `Demo starts a vault and three dozen peers on this machine, kills and pauses some,
and has others lie. It shows the hash check, and the bill beside what direct download
would have cost. Six agents then follow two releases and a rollback.
It needs 400 MB under $TMPDIR, and leaves nothing behind.`,
		Example: "  mete demo\n  mete demo --seed 7 --web 7947",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			program, err := os.Executable()
			if err != nil {
				return err
			}
			return demo.Run(cmd.Context(), program, seed, web, cmd.OutOrStdout())
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "draw the data and the victims from `N`")
	cmd.Flags().StringVar(&web, "web", "127.0.0.1:0", "serve the fleet's status page at this `ADDRESS`, or nowhere if it is empty")
	return cmd
}
