package cli

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/dataset"
	"mete/internal/seal"
)

func init() { commands = append(commands, sealCommand) }

func sealCommand() *cobra.Command {
	var s sealer
	cmd := &cobra.Command{
		Use:   "seal [URL] --out FILE [--from PATH]",
		Short: "Write a seal, which lists a dataset's files and the hash of every piece",
		Long: `Seal writes a file that lists a dataset and the hash of every piece. Nodes check each
piece against the seal as it arrives, so lying nodes cost no more than crashed ones.
You do not need this command if you use 'mete publish', which seals every release.

Give the nodes FILE, or its URL, as --seal. They then ask the vault only for bytes,
so no unfinished upload or cache can mix two versions. You can instead publish FILE
as NAME` + seal.Suffix + ` beside a single file, or as ` + seal.TreeName + ` at the top of a folder. Nodes find
it there with no flag, and compare it with the vault's listing.

With --from, seal hashes your own copy and reads no data from the vault. It also
records the copy's modes, times, links, empty folders and unlisted files. If you give
a URL too, the vault must already serve that copy. With no URL you can seal before
the upload, but the nodes must then be given --seal.

Without --from, seal reads the data from the vault, and checks each file against the
vault's checksum. Over plain HTTP, it reads a file with no checksum twice.

With --reuse, the seal records what has changed since the last seal, so nodes read
only the new bytes of an edited file. Give --reuse from the first version on; its file
need not exist yet. Seal then skips each file whose name, size and ETag are unchanged,
and so misses a change that the vault's ETag misses. It still reads a file whose ETag
is only an mtime and a size, or that comes from --from, unless you give --trust-mtime.
With --from and no URL, it skips the files whose ctime proves them unchanged.`,
		Example: `  mete seal --from /data/ref --out ref.seal --peers 800
  mete seal s3://archive/ref.tar --out ref.tar.seal --peers 800
  mete seal s3://archive/grch38/ --reuse last.seal --out last.seal
  mete seal https://vault.example/ref/ --from /srv/www/ref --out /srv/www/ref/.mete.seal`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if len(args) == 0 && s.from == "" || len(args) > 0 && !namesSource(args[0]) || s.out == "" {
				return usagef("give the data's URL, or --from with the path of your own copy, and --out FILE")
			}
			if err := cmp.Or(s.cut.check(), s.readTwice.check()); err != nil {
				return err
			}
			if s.copyUnsafe && s.keepUnsafe {
				return usagef("give --copy-unsafe-links or --keep-unsafe-links, not both")
			}
			s.vault.options.HangUpsDeny = s.skipDenied
			if len(args) > 0 {
				if s.source, err = s.vault.open(cmd.Context(), args[0]); err != nil {
					return err
				}
			}
			s.log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			return s.write(cmd.Context(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.StringVar(&s.out, "out", "", "the `FILE` to write; one that exists must be empty or a seal")
	f.StringVar(&s.from, "from", "", "the `PATH` of your own copy, which is hashed instead of the vault; the seal then also records modes, links, empty folders and files that the vault does not list")
	// Off by default, since a link such as a venv's python3 means the node's own file, and what lies outside the tree may be private.
	// It gains no speed. Turn it on if such links bring in data from another disk. See journal/manifest.md.
	f.BoolVar(&s.copyUnsafe, "copy-unsafe-links", false, "with --from, seal what a link leads to, and not the link, if it is absolute or leaves the tree")
	// Off by default, since data that the vault serves behind such a link would leave every copy. It gains no speed.
	// Turn it on if the links mean each node's own files, and the vault follows them. See journal/outward-links.md.
	f.BoolVar(&s.keepUnsafe, "keep-unsafe-links", false, "with --from, seal a link that is absolute or leaves the tree as a link, even if the vault serves what it leads to")
	// Spares reading the files that have not changed, and cut a fleet's bill for an insertion from 49,862 chunks to 523. Off, since it needs
	// the last seal, and believes it. Give it when you seal each night. See journal/changes-in-the-seal.md.
	f.StringVar(&s.reuse, "reuse", "", "the last seal's `FILE`, which may be --out; the new seal records what has changed since, and reuses the hashes of unchanged files")
	// Off by default, since the new seal would vouch for old bytes wherever a change keeps its mtime. It spares reading
	// the unchanged files on nginx and its like. Turn it on if every change gets a new mtime. See journal/bugs/kept-etag-hides-change.md.
	f.BoolVar(&s.trustMtime, "trust-mtime", false, "with --reuse, count a file as unchanged by an ETag that is only an mtime and a size; safe only if every change gets a new mtime")
	// Off by default, since damage on the way could then be sealed in. It gains no speed. Turn it on
	// for a vault whose ETags or CRCs are wrong. See journal/bugs/seal-keeps-flipped-bit.md.
	f.BoolVar(&s.skipWeak, "skip-weak-checksums", false, "do not check files against the vault's CRCs and ETags, for a vault that gets them wrong")
	// Off by default, since a denial that passes would leave a file out of every copy. It gains no speed. Turn it on
	// for a vault that follows no links, or is meant to deny some. See journal/bugs/denied-link-leaves-seal.md.
	f.BoolVar(&s.skipDenied, "skip-denied-links", false, "with --from, leave out files behind links if the vault denies them, as a server that follows no links does; a temporary denial then also leaves them out")
	f.StringVar((*string)(&s.readTwice), "read-twice", "auto", "`when` to read a file that has no checksum twice: always, never, or auto, which is over plain HTTP from another machine")
	f.StringSliceVar(&s.allow, "allow", nil, "waive the guards of these `kinds`, as for get; only the kind mirror affects a seal, which may then mix two versions")
	s.cut.register(f)
	s.vault.register(f)
	return cmd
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
	sizeVar(flags, &s.chunkSize, "chunk-size", dataset.DefaultChunkSize, "the vault's billing unit, in `BYTES`")
	sizeVar(flags, &s.pieceSize, "piece-size", 0, "`BYTES` in a sealed piece, rounded down to whole chunks (default: chosen from --peers)")
	flags.IntVar(&s.peers, "peers", 1000, "size the pieces for a fleet of about `K` members")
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
	return seal.PieceChunksFor(files, s.peers, s.chunkSize)
}
