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
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source"
)

// A sealer writes the seal of what a vault holds now.
type sealer struct {
	cut                    sealFlags
	vault                  sourceFlags
	out, from, reuse       string
	trustMtime, skipWeak   bool
	copyUnsafe, keepUnsafe bool
	skipDenied             bool
	readTwice              twiceFlag
	allow                  []string

	source      source.Source              // nil with no URL
	folder      *seal.Folder               // nil with no --from
	followsSkip bool                       // see checkListing
	doubted     int                        // files that --reuse would have spared, with --trust-mtime
	lastSeal    func() (*seal.Last, error) // awaits the seal at --reuse, or else at --out
	log         *slog.Logger
	read        atomic.Int64   // bytes
	reader      *source.Reader // of source
	digests     sync.Map       // see noteDigest
	// etagsAreSums says that the last presumed sum that the vault was asked about was right.
	etagsAreSums atomic.Bool
}

func (s *sealer) write(ctx context.Context, report io.Writer) error {
	if err := s.checkOut(); err != nil {
		return err
	}
	s.readLastSeal()
	ctx = source.WithOnRetry(ctx, s.retrying)
	listing, err := s.list(ctx)
	if err != nil {
		return err
	}
	subject, err := s.describe(ctx, listing)
	if err != nil {
		return err
	}
	subject.SkipsDenied = s.skipDenied || s.followsSkip
	if s.source != nil && s.folder == nil {
		mount, err := source.MountOf(ctx, s.source)
		if subject.Mounted = mount.Whole(); err != nil {
			return err
		}
	}
	if err := s.checkMounts(listing, &subject); err != nil {
		return err
	}
	subject.ChunkSize, subject.PieceChunks = s.cut.chunkSize, s.cut.pieceChunks(subject.Listed)
	if err := s.reuseLast(&subject); err != nil {
		return err
	}
	var b bytes.Buffer
	if s.source != nil {
		expectsTLS := s.readTwice == "auto" && !s.readTwice.from(s.source)
		s.reader = &source.Reader{Source: source.WatchDigests(s.source, s.noteDigest), ChunkSize: s.cut.chunkSize, OnRetry: s.retrying, RefusePlaintext: expectsTLS}
	}
	open := func(f dataset.File) (io.ReadCloser, error) { return s.openChecked(ctx, f) }
	hashed, err := seal.Hash(subject, open)
	if err == nil {
		err = hashed.Write(&b)
	}
	if err != nil {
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
	hashed.SaveMemo()
	// The temporary file lies beside the seal, so that it inherits that folder's group and access list.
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
	l.Files = s.withoutLastSeal(l.Files)
	return l, err
}

// withoutLastSeal drops from a listing the seal that is about to be replaced, if the tree has it. No peer could get that as it is now.
// Unless --from shows it to be that very file, it is known by its size and the end of its path.
func (s *sealer) withoutLastSeal(files []dataset.File) []dataset.File {
	last, err := os.Stat(s.out)
	if err != nil {
		return files
	}
	out, _ := filepath.Abs(s.out)
	return slices.DeleteFunc(files, func(f dataset.File) bool {
		if !f.Mode.IsRegular() || filepath.Base(f.Name) != filepath.Base(out) {
			return false
		} else if own, err := os.Stat(filepath.Join(s.from, f.Name)); err == nil && s.from != "" {
			return os.SameFile(own, last)
		}
		return f.Size > 0 && f.Size == last.Size() && strings.HasSuffix(out, "/"+f.Name)
	})
}

func (s *sealer) changedSince(ctx context.Context, before source.Listing) (bool, error) {
	if s.folder != nil {
		if changed, err := s.folder.Changed(); changed || err != nil {
			return changed, err
		}
	}
	now, err := s.list(ctx)
	sameWrite := func(a, b dataset.File) bool { return a.Written == b.Written } // a gateway may have kept the ETag
	return seal.Versions(now.Files) != seal.Versions(before.Files) || !slices.EqualFunc(now.Files, before.Files, sameWrite), err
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

// readLastSeal sets lastSeal. That of a large tree takes as long to decode as the tree does to list, so the two go side by side.
func (s *sealer) readLastSeal() {
	var last *seal.Last
	var reading errgroup.Group
	reading.Go(func() error {
		b, err := os.ReadFile(cmp.Or(s.reuse, s.out))
		if err == nil {
			last, err = seal.ParseLast(b)
		}
		return err
	})
	s.lastSeal = func() (*seal.Last, error) {
		err := reading.Wait()
		return last, err
	}
}

// reuseLast gives the subject the seal that --reuse names. On the first night there is none.
func (s *sealer) reuseLast(subject *seal.Subject) error {
	if s.reuse == "" {
		return nil
	}
	subject.Tracking = &seal.Tracking{Peers: s.cut.peers}
	if subject.Offline && !s.trustMtime { // with a URL, each file is read so as to compare it with the vault's
		from, _ := filepath.Abs(s.from) // the name only keeps memos apart
		subject.Memo = seal.ReadMemo(memoFor(from), false)
	}
	var err error
	subject.Last, err = s.lastSeal()
	if _, unread := errors.AsType[*fs.PathError](err); unread && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--reuse: %w", err)
	} else if err != nil {
		s.log.Warn("there is no seal to reuse, so every file is read", "why", err)
		return nil
	}
	subject.Tracking.Before = subject.Last.Before
	ofAnotherCopy := subject.Last.Whole && s.folder == nil // which only the vault's sums have tied to the vault's bytes
	remounted := subject.Mounted != 0 && subject.Mounted != subject.Last.Mounted
	subject.Last.Unchanged = func(was, is seal.Entry) bool {
		summed := is.Checksum.Sum() != "" && (!s.skipWeak || is.Checksum.Trusted())
		return !remounted && (!ofAnotherCopy || summed) && s.unchanged(was, is)
	}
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
	case source.AnyVersion(is.File) && (is.Modified == 0 || was.Modified != is.Modified): // every file has that version, so only its mtime can tell
		return false
	case is.Written != 0 && was.Modified != 0 && was.Modified/1e9 != is.Modified/1e9: // a gateway may have kept the ETag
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
		return subject, s.checkListing(ctx, l)
	}
	folder, err := seal.Scan(s.from, seal.ScanOptions{CopyUnsafeLinks: s.copyUnsafe, Out: s.out})
	if err != nil {
		return subject, fmt.Errorf("--from: %w", err)
	}
	for _, name := range folder.Skipped {
		s.log.Warn("this is neither a plain file nor a link that stays inside the tree; peers get what the vault serves for it, if anything", "name", name)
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
		s.log.Warn("this folder behind a link leads in a circle; the seal has only the files in it that the vault lists", "name", name)
	}
	if err == nil {
		err = s.checkFolder(subject)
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
