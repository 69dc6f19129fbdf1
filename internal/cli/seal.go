package cli

import (
	"bytes"
	"fmt"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/vault"
)

func init() { commands = append(commands, sealCommand) }

func sealCommand() *cobra.Command {
	var cut sealFlags
	cmd := &cobra.Command{
		Use:   "seal PATH",
		Short: "Write piece hashes beside a file or folder, for publishing with it",
		Long: `Seal hashes every piece of the data, and writes the hashes to PATH` + seal.Suffix + `, or to
PATH/` + seal.TreeName + ` for a folder. Peers that find a seal in the vault check each piece
as it arrives, so liars cost them no more than crashes do.

Peers trust the seal as they trust the vault. Seal again whenever the data changes.`,
		Example: "  mete seal /srv/vault/reference --peers 800",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := cut.check(); err != nil {
				return err
			}
			return untilStopped(cmd, func() error { return writeSeal(cmd, args[0], cut) })
		},
	}
	cut.register(cmd.Flags())
	return cmd
}

func writeSeal(cmd *cobra.Command, path string, cut sealFlags) error {
	data, err := vault.OnDisk(path)
	if err != nil {
		return err
	}
	files, err := vault.Files(data)
	if err != nil {
		return err
	}
	pieceChunks := cut.pieceChunks(files)
	var b bytes.Buffer
	if err := vault.WriteSeal(&b, data, files, cut.chunkSize, pieceChunks); err != nil {
		return err
	}
	out := path + seal.Suffix
	if data.Single() == "" {
		out = filepath.Join(path, seal.TreeName)
	}
	if err := renameio.WriteFile(out, b.Bytes(), 0o644); err != nil {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Wrote %s (%s), for pieces of %s. Publish it beside the data.\n",
		out, humanize.Bytes(uint64(b.Len())), humanize.Bytes(uint64(pieceChunks*cut.chunkSize)))
	return nil
}

// untilStopped runs work that takes no context, and leaves it behind on a signal.
func untilStopped(cmd *cobra.Command, work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-cmd.Context().Done():
		return fmt.Errorf("%s was interrupted", cmd.Name())
	}
}

// sealFlags say how data is cut up for a seal.
type sealFlags struct{ chunkSize, pieceSize, peers int }

func (s *sealFlags) register(flags *pflag.FlagSet) {
	flags.IntVar(&s.chunkSize, "chunk-size", dataset.DefaultChunkSize, "the vault's billing unit, in `BYTES`")
	flags.IntVar(&s.pieceSize, "piece-size", 0, "`BYTES` in a sealed piece, rounded down to whole chunks (default: chosen from --peers)")
	flags.IntVar(&s.peers, "peers", 1000, "size sealed pieces for a fleet of about `K` peers")
}

func (s sealFlags) check() error {
	if s.chunkSize < 1 || s.pieceSize < 0 || max(s.chunkSize, s.pieceSize) > dataset.MaxPieceSize {
		return usagef("--chunk-size and --piece-size must be between 1 and %d", dataset.MaxPieceSize)
	}
	if s.peers < 1 || s.peers > dataset.MaxPieces {
		return usagef("--peers must be between 1 and %d", dataset.MaxPieces)
	}
	return nil
}

func (s sealFlags) pieceChunks(files []dataset.File) int {
	if s.pieceSize > 0 {
		return max(1, s.pieceSize/s.chunkSize)
	}
	var size int64
	for _, f := range files {
		size += f.Size
	}
	return seal.PieceChunks(size, s.peers, s.chunkSize)
}
