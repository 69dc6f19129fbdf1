package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/doubt"
	"mete/internal/resolve"
	"mete/internal/seal"
	"mete/internal/source"
	"mete/internal/source/backend"
	"mete/internal/source/folder"
)

// Peers delete whatever a seal leaves out, and believe whatever it names. So these checks refuse to seal what a peer would refuse to copy.

// checkListing is for a seal of the vault's listing alone.
func (s *sealer) checkListing(ctx context.Context, l source.Listing) error {
	allowed, err := doubt.Parse(s.allow)
	if err != nil {
		return usageError{err}
	} else if err := source.CheckMirrors(l, func(string) bool { return !allowed.Has(doubt.Mirror) }, "seal a copy with --from"); err != nil {
		return err
	}
	cached := source.Cached(s.source, dataset.ListOf(l.Files), func(string) bool { return !allowed.Has(doubt.Mirror) })
	if err := source.CheckCaches(source.WithOnRetry(ctx, s.retrying), s.source, cached, "seal a copy with --from"); err != nil {
		return err
	}
	if i := slices.IndexFunc(l.Files, func(f dataset.File) bool { return f.WebPage && f.Size > 0 }); i >= 0 {
		return fmt.Errorf("the vault serves %s as a web page, as it would during maintenance; try again later, or if that page is the data, seal a copy of it with --from", l.Files[i].Object)
	}
	switch err := source.Retry(ctx, s.retrying, func() error { return resolve.CheckNoFallback(ctx, s.source, dataset.ListOf(l.Files)) }); {
	case errors.Is(err, resolve.ErrFallback):
		return fmt.Errorf("%w; try again later, or if that is the data, seal a copy of it with --from", resolve.ErrFallback)
	case err != nil:
		return err
	}
	if l.Hides == backend.HidesNothing || s.skipDenied {
		return nil
	}
	last, err := s.lastSeal()
	if err != nil {
		return nil // nothing says what the last release had
	}
	// A peer may have missed the seal that left out denied files. It need not ask about them while every seal since has passed this check.
	s.followsSkip = last.SkipsDenied
	err = source.Retry(ctx, s.retrying, func() error {
		return source.CheckNotDenied(ctx, s.source, dataset.ListOf(l.Files), l.Hides, last.Dropped(l.Files))
	})
	if source.Fatal(err) {
		return fmt.Errorf("%w; to leave such files out of the seal, add --skip-denied-links", err)
	}
	return err
}

// checkMounts notes the tree's mount points in the subject, and refuses it if a disk of the last seal is away.
func (s *sealer) checkMounts(l source.Listing, subject *seal.Subject) error {
	mounts := slices.DeleteFunc(slices.Clone(l.Mounts), func(prefix string) bool { return prefix == "" })
	if s.from != "" {
		mounts = append(mounts, folder.MountsAbove(s.from, subject.Listed)...)
	}
	slices.Sort(mounts)
	subject.Mounts = slices.Compact(mounts)
	dead := l.DeadLinks
	if s.folder != nil {
		dead = slices.Concat(dead, s.folder.Dead)
	}
	if last, err := s.lastSeal(); err == nil {
		if i := slices.IndexFunc(dead, last.Followed); i >= 0 {
			return fmt.Errorf("the link %q now leads to nothing; mount its disk, or if its files are gone for good, remove the link or %s first", dead[i], cmp.Or(s.reuse, s.out))
		}
		if away := last.Unmounted(*subject); away != "" {
			return fmt.Errorf("files are missing below %q, where a file system is no longer mounted, or is now empty; mount it, or if they are gone for good, remove %s first", away, cmp.Or(s.reuse, s.out))
		}
	}
	return nil
}

// checkFolder is for a seal with --from. What lies behind a link may go unread only if the vault does not serve it either.
func (s *sealer) checkFolder(subject seal.Subject) error {
	for _, name := range slices.Sorted(maps.Keys(s.folder.Unread)) {
		err := s.folder.Unread[name]
		if subject.Offline || dataset.HasName(subject.Listed, name) {
			return fmt.Errorf("--from: %q lies behind a link and cannot be read, so the seal would lack it: %w", name, err)
		}
		s.log.Warn("this name behind a link cannot be read, and the vault does not list it; it is not sealed", "name", name, "err", err)
	}
	if len(subject.Listed)+len(subject.Notes.Links)+len(subject.Notes.Folders) == 0 {
		return fmt.Errorf("--from: %s is empty; check that its file system is mounted", s.from)
	}
	return nil
}
