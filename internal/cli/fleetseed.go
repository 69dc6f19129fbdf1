package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"mete/internal/job"
)

func fleetSeedCommand() *cobra.Command {
	var vault sourceFlags
	cmd := &cobra.Command{
		Use:   "seed [URL]",
		Short: "Print a new seed, which decides which members read which pieces",
		Long: `Seed prints one line, with the time and a random number. Give that line to every node
as --seed or in --seed-file. Run seed on a machine that you trust, just before the
sync begins. A node that is restarted needs the same line.

Give the URL that the nodes will sync. The time is then the vault's, and no clock has
to be right. With no URL it is this machine's, and no node's clock or vault's may be
ahead of that by --seed-life.

A fleet needs a seed only if it is large, its nodes may lie, and some file has no hash
or seal. 'mete plan' says whether yours does. Every node should start within
--seed-life. The sync itself may take any length of time.`,
		Example: "  mete fleet seed https://vault.example.org/ref/ > seed",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			seed := job.NewSeed(time.Now())
			if len(args) > 0 {
				seed, err = drawByVault(cmd.Context(), &vault, args[0])
			}
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), seed)
			}
			return err
		},
	}
	vault.register(cmd.Flags())
	return cmd
}

// drawByVault draws a seed that has the vault's time. Any answer tells that, so it asks about the seal, which costs no chunk and need not exist.
func drawByVault(ctx context.Context, flags *sourceFlags, rawURL string) (string, error) {
	src, err := flags.open(ctx, rawURL)
	if err != nil {
		return "", err
	} else if _, _, err := src.Seal(ctx); err != nil {
		return "", fmt.Errorf("the vault did not tell the time: %w", err)
	}
	return job.NewVaultSeed(time.Now().Add(src.Traits().PresentAhead)), nil
}
