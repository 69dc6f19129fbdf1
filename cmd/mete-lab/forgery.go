package main

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"mete/internal/cli"
	"mete/internal/lab"
	"mete/internal/vault"
)

func init() { commands = append(commands, forgeryCommand) }

func forgeryCommand() *cobra.Command {
	var config vault.Config
	var size int64
	var seed uint64
	var oneIn int
	server := &http.Server{ReadHeaderTimeout: time.Minute}
	cmd := &cobra.Command{
		Use:   "forgery --generate BYTES",
		Short: "Serve what 'mete vault --generate' serves, but for a few flipped bits",
		Long: `Forgery passes for the vault that has the same --generate and --seed, and flips a bit in some
chunks. The peers that read from it become liars who agree. bench/forgers.py starts it.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if size < 1 || oneIn < 1 {
				return cli.Usagef("--generate and --one-in must be at least 1")
			}
			config.Data = vault.Generate(size, seed)
			config.Forge = func(_, _ string, chunk int64, data []byte) { lab.Forge(seed, oneIn, chunk, data) }
			if server.Handler, err = vault.New(config); err != nil {
				return err
			}
			defer context.AfterFunc(cmd.Context(), func() { server.Close() })()
			if err = server.ListenAndServe(); errors.Is(err, http.ErrServerClosed) {
				return nil
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.Int64Var(&size, "generate", 0, "the `bytes` of pseudo-random data")
	flags.Uint64Var(&seed, "seed", 1, "the `number` that the data and the forgeries follow from")
	flags.IntVar(&oneIn, "one-in", 2000, "forge one in so many `chunks`")
	flags.IntVar(&config.ChunkSize, "chunk-size", 10000, "the `bytes` in a chunk")
	flags.Float64Var(&config.Rate, "rate", 0, "`chunks` a second for each reader (default no limit)")
	flags.StringVar(&server.Addr, "listen", "127.0.0.1:8400", "the `address` to listen on")
	return cmd
}
