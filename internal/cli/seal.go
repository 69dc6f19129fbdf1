package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source"
)

func init() { commands = append(commands, sealCommand) }

// A sealer writes the seal of what a vault holds now.
type sealer struct {
	cut                    sealFlags
	vault                  sourceFlags
	out, from, reuse       string
	trustMtime, skipWeak   bool
	copyUnsafe, keepUnsafe bool
	skipDenied             bool
	readTwice              twiceFlag

	source  source.Source // nil with no URL
	folder  *seal.Folder  // nil with no --from
	doubted int           // files that --reuse would have spared, with --trust-mtime
	log     *slog.Logger
	read    atomic.Int64   // bytes
	reader  *source.Reader // of source
	// etagsAreSums says that the last presumed sum that the vault was asked about was right.
	etagsAreSums atomic.Bool
}

func sealCommand() *cobra.Command {
	var s sealer
	cmd := &cobra.Command{
		Use:   "seal [URL] --out FILE [--from PATH]",
		Short: "Write a release's listing and piece hashes, for peers to go by",
		Long: `Seal writes the listing of a release, and the hash of every piece. Peers then check
each piece as it arrives, so liars cost them no more than crashes do.

Give peers FILE, or its URL, as --seal. They then ask the vault for nothing but
bytes, so no upload or cache can mix two releases. Or serve FILE as URL` + seal.Suffix + `, or
for a tree as ` + seal.TreeName + ` at its top. Peers find it there, and compare it with the
vault's listing. A stale seal then stops a tree; a single file's counts as absent.

With --from, seal hashes your own copy and reads nothing from the vault. It also
takes modes, mtimes, links, empty folders and hidden files from there, which most
vaults do not list. With a URL too, the vault must already serve that copy. With
none, you can seal before the upload, but peers must be given the seal as --seal.

Without --from, seal reads the data from the vault. Each file is held to the vault's
own sum. One that has none is read twice, if it comes over plain HTTP from another
machine; see --read-twice.

With --reuse, a file whose name, size and version are as in the last seal is not
read. The seal then misses a change that the vault's ETag misses. So a file whose
ETag is only its mtime and size, or that comes from --from, is read all the same,
unless --trust-mtime is given.`,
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
	f.StringVar(&s.from, "from", "", "the `PATH` of your own copy: its bytes are hashed, and its modes, links, empty folders and hidden files sealed")
	// Off by default, since a link such as a venv's python3 means the node's own file, and what lies outside the tree may be private.
	// It gains no speed. Turn it on if such links bring in data from another disk. See journal/manifest.md.
	f.BoolVar(&s.copyUnsafe, "copy-unsafe-links", false, "with --from, seal what a link leads to, and not the link, if it is absolute or leaves the tree")
	// Off by default, since data that the vault serves behind such a link would leave every copy. It gains no speed.
	// Turn it on if the links mean each node's own files, and the vault follows them. See journal/outward-links.md.
	f.BoolVar(&s.keepUnsafe, "keep-unsafe-links", false, "with --from, seal a link that is absolute or leaves the tree as a link, even if the vault serves what it leads to")
	// Spares reading the files that have not changed; the gain was not measured. Off, since it needs the last seal, and believes it. Give
	// it when you seal each night. See journal/seal-format.md.
	f.StringVar(&s.reuse, "reuse", "", "take the hashes of unchanged files from the last seal, in this `FILE`, which may be --out")
	// Off by default, since the new seal would vouch for old bytes wherever a change keeps its mtime. It spares reading
	// the unchanged files on nginx and its like. Turn it on if every change gets a new mtime. See journal/bug-kept-etag-hides-change.md.
	f.BoolVar(&s.trustMtime, "trust-mtime", false, "with --reuse, take a file for unchanged by an ETag that is only mtime and size; only if every change gets a new mtime")
	// Off by default, since damage on the way could then be sealed in. It gains no speed. Turn it on
	// for a vault whose ETags or CRCs are wrong. See journal/bug-seal-keeps-flipped-bit.md.
	f.BoolVar(&s.skipWeak, "skip-weak-checksums", false, "check no ETag or CRC, for a vault that gets them wrong")
	// Off by default, since a denial that passes would leave a file out of every copy. It gains no speed. Turn it on
	// for a vault that follows no links, or is meant to deny some. See journal/bug-denied-link-leaves-seal.md.
	f.BoolVar(&s.skipDenied, "skip-denied-links", false, "with --from, leave out the files behind links that the vault denies, as one that follows no links does; a passing denial then loses them too")
	f.StringVar((*string)(&s.readTwice), "read-twice", "auto", "`when` to read a file that has no sum twice: always, never, or auto, which is over plain HTTP from another machine")
	s.cut.register(f)
	s.vault.register(f)
	return cmd
}

func (s *sealer) write(ctx context.Context, report io.Writer) error {
	if err := s.checkOut(); err != nil {
		return err
	}
	ctx = source.WithOnRetry(ctx, s.retrying)
	listing, err := s.list(ctx)
	if err != nil {
		return err
	}
	subject, err := s.describe(ctx, listing)
	if err != nil {
		return err
	}
	subject.ChunkSize, subject.PieceChunks = s.cut.chunkSize, s.cut.pieceChunks(subject.Listed)
	if err := s.reuseLast(&subject); err != nil {
		return err
	}
	var b bytes.Buffer
	if s.source != nil {
		expectsTLS := s.readTwice == "auto" && !s.readTwice.from(s.source)
		s.reader = &source.Reader{Source: s.source, ChunkSize: s.cut.chunkSize, OnRetry: s.retrying, RefusePlaintext: expectsTLS}
	}
	open := func(f dataset.File) (io.ReadCloser, error) { return s.openChecked(ctx, f) }
	if err := seal.Write(&b, subject, open); err != nil {
		return err
	}
	if s.doubted > 0 {
		s.log.Warn("some ETags are only mtime and size, so those files are read again; if every change gets a new mtime, add --trust-mtime", "files", s.doubted)
	}
	if changed, err := s.changedSince(ctx, listing); err != nil {
		return err
	} else if changed {
		return errors.New("the data changed while it was being sealed; seal it once it is complete")
	}
	// It is made in its own folder, so as to get the group and the access list that this hands down.
	if err := renameio.WriteFile(s.out, b.Bytes(), 0o644, renameio.WithTempDir(filepath.Dir(s.out))); err != nil {
		return err
	}
	next := "Publish it beside the data, or give it to peers as --seal."
	if subject.Offline {
		next = "Give it to peers as --seal FILE|URL; to be found beside the data, a seal must be made with the data's URL."
	}
	fmt.Fprintf(report, "Wrote %s (%s), for pieces of %s, after reading %s. %s\n",
		s.out, humanize.Bytes(uint64(b.Len())), humanize.Bytes(uint64(subject.PieceChunks*subject.ChunkSize)), size(s.read.Load()), next)
	return nil
}

// orOffline ends an error that comes of comparing --from with the vault.
const orOffline = "to seal --from as it is, whatever the vault shows, leave out the URL"

// list returns an empty listing if there is no URL.
func (s *sealer) list(ctx context.Context) (l source.Listing, err error) {
	if s.source == nil {
		return l, nil
	}
	err = source.Retry(ctx, s.retrying, func() (err error) {
		l, err = s.source.List(ctx)
		return err
	})
	if source.Fatal(err) && s.from != "" {
		err = fmt.Errorf("%w; %s", err, orOffline)
	}
	return l, err
}

func (s *sealer) changedSince(ctx context.Context, before source.Listing) (bool, error) {
	if s.folder != nil {
		if changed, err := s.folder.Changed(); changed || err != nil {
			return changed, err
		}
	}
	now, err := s.list(ctx)
	return seal.Versions(now.Files) != seal.Versions(before.Files), err
}

// checkOut refuses to write over what may be somebody's data.
func (s *sealer) checkOut() error {
	info, err := os.Stat(s.out)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		return nil
	} else if err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	if info.Mode().IsRegular() {
		f, err := os.Open(s.out)
		if err != nil {
			return fmt.Errorf("--out: %w", err)
		}
		defer f.Close()
		if seal.Is(f, info.Size()) {
			return nil
		}
	}
	return fmt.Errorf("%s is there already, and is no seal; give --out another name, such as one that ends in %s, or remove that first", s.out, seal.Suffix)
}

// reuseLast gives the subject the seal that --reuse names. On the first night there is none.
func (s *sealer) reuseLast(subject *seal.Subject) error {
	if s.reuse == "" {
		return nil
	}
	b, err := os.ReadFile(s.reuse)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--reuse: %w", err)
	}
	if err == nil {
		subject.Last, err = seal.ParseLast(b)
	}
	if err != nil {
		s.log.Warn("there is no seal to reuse, so every file is read", "why", err)
		return nil
	}
	subject.Last.Unchanged = s.unchanged
	if s.cut.pieceSize == 0 {
		subject.PieceChunks = subject.Last.PieceChunks(subject.PieceChunks, subject.ChunkSize)
	}
	return nil
}

// unchanged reports whether a file may keep the hashes that it had in the last seal.
func (s *sealer) unchanged(was, is seal.Entry) bool {
	switch {
	case s.folder != nil: // a cache may have given the version
		return s.trustMtime && is.Modified != 0 && was.Modified == is.Modified
	case !was.Same(is.File):
		return false
	case !s.trustMtime && source.VersionIsMtime(is.File):
		s.doubted++
		return false
	}
	return true
}

// describe joins the vault's listing with what --from shows.
func (s *sealer) describe(ctx context.Context, l source.Listing) (subject seal.Subject, err error) {
	subject.Listed, subject.TopMode = l.Files, l.TopMode
	if s.from == "" {
		for _, gap := range l.Gaps {
			s.log.Warn(gap)
		}
		return subject, nil
	}
	folder, err := seal.Scan(s.from, seal.ScanOptions{CopyUnsafeLinks: s.copyUnsafe, Out: s.out})
	if err != nil {
		return subject, fmt.Errorf("--from: %w", err)
	}
	for _, name := range folder.Skipped {
		s.log.Warn("this is no plain file, nor a link that stays inside the tree; peers get what the vault serves for it, if anything", "name", name)
	}
	s.folder, subject.Folder, subject.TopMode, subject.Offline = folder, folder, folder.TopMode(), s.source == nil
	if subject.Offline {
		subject.Notes, subject.Listed, err = folder.OfflineNotes()
	} else if err = s.compare(ctx, l, &subject); err != nil && ctx.Err() == nil && !errors.Is(err, errLinksUnsaid) {
		err = fmt.Errorf("%w; %s", err, orOffline)
	}
	if links := folder.Outward; len(links) > 0 && !s.keepUnsafe && err == nil {
		s.log.Warn("some links may lead out of the tree, and peers get them as links; to seal what they lead to, add --copy-unsafe-links", "links", len(links), "first", links[:min(len(links), 10)])
	}
	for _, name := range folder.Unseen {
		s.log.Warn("this folder behind a link cannot be read, or leads in a circle; no hidden file in it is sealed", "name", name)
	}
	return subject, err
}

// compare finds each file of --from in the vault, and notes what the vault's listing lacks.
func (s *sealer) compare(ctx context.Context, l source.Listing, subject *seal.Subject) error {
	folder := subject.Folder
	var missing []string
	err := source.Retry(ctx, s.retrying, func() (err error) {
		subject.Listed, missing, err = source.Unlisted(ctx, s.source, l.Files, folder.Files)
		return err
	})
	if err != nil {
		return err
	}
	if len(missing) > 0 {
		return fmt.Errorf("the vault lacks %d of the files in %s, such as %q", len(missing), s.from, missing[0])
	}
	ask := func(tree []dataset.File, names []string) (all []dataset.File, err error) {
		err = source.Retry(ctx, s.retrying, func() (err error) {
			all, missing, err = source.IfServed(ctx, s.source, tree, names, s.skipDenied)
			return err
		})
		if source.Denied(err) {
			return nil, fmt.Errorf("%w; if the vault is meant to deny what lies behind a link, add --skip-denied-links", err)
		}
		return all, err
	}
	if err := s.checkOutwardLinks(subject.Listed, ask); err != nil {
		return err
	}
	subject.Notes, subject.Listed, err = folder.Notes(l.Files, subject.Listed, func(tree []dataset.File, names []string) ([]dataset.File, error) {
		all, err := ask(tree, names)
		if len(missing) > 0 {
			s.log.Warn("the vault does not serve some files behind links, so they are not sealed", "files", len(missing), "such_as", missing[0])
		}
		return all, err
	})
	return err
}

var errLinksUnsaid = errors.New("add --copy-unsafe-links to seal what such links lead to, as for data on another disk, " +
	"or --keep-unsafe-links to seal them as links, as for a venv's python")

// checkOutwardLinks refuses to guess whether a link that the vault follows out of the tree stands for itself or for the data behind it.
func (s *sealer) checkOutwardLinks(served []dataset.File, ask seal.Asker) error {
	if s.keepUnsafe {
		return nil
	}
	followed, err := s.folder.Followed(served, ask)
	if source.Fatal(err) {
		return fmt.Errorf("cannot tell whether the vault follows the links that leave the tree: %w; or %w", err, errLinksUnsaid)
	} else if len(followed) > 0 {
		return fmt.Errorf("the vault serves files behind links that are absolute or leave the tree, such as %q; %w", followed[:min(len(followed), 10)], errLinksUnsaid)
	}
	return err
}

func (s *sealer) retrying(err error, wait time.Duration) {
	s.log.Warn("the vault did not answer", "err", err, "retry_in", wait)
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
	return seal.PieceChunksFor(files, s.peers, s.chunkSize)
}
