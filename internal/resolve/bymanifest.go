package resolve

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/seal"
	"mete/internal/source"
)

// This file makes a Listing of a manifest alone. The vault is not listed, so no cache or upload can mix two releases.

// errNoListing means that there is no seal, or one of an earlier release, which only amends the vault's listing.
var errNoListing = errors.New("the seal has no listing")

// usesSeal reports whether a seal, if there is one, will judge the job's bytes. Under other rules only the vault's versions can pin them.
func (t Terms) usesSeal() bool { return t.Rule == "" || t.Rule == job.Seal || t.Rule == job.Direct }

// bySeal returns the release that the seal describes.
func bySeal(ctx context.Context, src source.Source, t Terms, readerFor readerFor) (l Listing, err error) {
	var unfit error
	err = source.Retry(ctx, source.OnRetry(ctx), func() (err error) {
		l = Listing{Manifest: true, unpinned: true}
		unfit, err = l.readRelease(ctx, src, t, readerFor)
		return err
	})
	if err == nil && unfit != nil {
		err = unfitSeal{unfit}
	}
	return l, err
}

// An unfitSeal is an ErrUnfitSeal that keeps its own words.
type unfitSeal struct{ error }

func (e unfitSeal) Unwrap() []error { return []error{e.error, ErrUnfitSeal} }

// readRelease makes one attempt. It returns why the seal is unfit, if it is.
func (l *Listing) readRelease(ctx context.Context, src source.Source, t Terms, readerFor readerFor) (unfit, err error) {
	var read partReader
	trailer, unfit, err := l.findSeal(ctx, src, func() partReader {
		l.account = sha256.Sum256(fmt.Append(nil, l.SealFile)) // the data is not known yet
		read = readerFor(l.account, dataset.List{})
		return read
	})
	if unfit != nil || err != nil {
		return unfit, err
	} else if trailer == nil {
		return errNoListing, nil
	} else if !trailer.HasListing() {
		return errNoListing, nil
	} else if t.SkipUnfitSeal && !trailer.Offline() {
		return errors.New("only the vault's listing can show whether the seal is stale, and so to be skipped"), nil
	} else if unfit := trailer.CheckChunks(t.ChunkSize); unfit != nil {
		return unfit, nil
	}
	listing, err := read.listing(ctx, l.SealFile, trailer)
	if err != nil {
		return sortSealError(err)
	}
	fit, unfit := trailer.Release(listing, t.ChunkSize)
	if unfit != nil {
		return unfit, nil
	}
	l.Seal, l.Files = fit, fit.Files
	l.Data = sha256.Sum256(fmt.Append(nil, nameData(l.Files), fit.Pages))
	if t.Manifests.HasSeal() && l.single() == src.Traits().Tree {
		return errors.New(`of the seal and the URL, one is a tree's and the other a single file's; a tree's URL ends in "/"`), nil
	}
	return nil, nil
}

// byChecksums returns the release that the checksums name. They give no sizes, so each file takes a HEAD.
func byChecksums(ctx context.Context, src source.Source, t Terms) (l Listing, err error) {
	sums, err := t.sums.byName(dataset.List{})
	if err != nil {
		return l, err
	}
	names := slices.Collect(maps.Keys(t.selectedSums(sums, dataset.List{})))
	var missing []string
	err = source.Retry(ctx, source.OnRetry(ctx), func() (err error) {
		l = Listing{Manifest: true}
		missing, err = l.addUnlisted(ctx, src, names)
		return err
	})
	if err != nil {
		return l, fmt.Errorf("--checksums names a file that the vault does not serve: %w", err)
	} else if len(missing) > 0 {
		return l, uploading{lacksSummed("the vault", missing)}
	}
	l.Modes, l.TopMode, l.ModePages = source.TakeModes(ctx, src, l.Files.Slice()) // which changes them in place, as they are not packed yet
	l.Data, l.Heads = nameData(l.Files), l.Files.Len()
	return l, nil
}

// An uploading error is a source.ErrChanged that keeps its own words: the vault does not serve what a manifest names, but soon may.
type uploading struct{ error }

func (e uploading) Unwrap() []error { return []error{e.error, source.ErrChanged} }

func lacksSummed(who string, missing []string) error {
	return fmt.Errorf("%s lacks %d of the files in --checksums, such as %q; the copy would be incomplete", who, len(missing), missing[0])
}

// unreached returns the names that lead to no plain file of a tree, in order. One behind a link that leaves the tree is no part of the copy.
func unreached(tree dataset.List, sums map[string]dataset.Checksum) (missing []string) {
	for name := range sums {
		f, ok := dataset.Find(tree, dataset.Follow(tree, name))
		if outward := f.Link.String() != "" && !dataset.SafeLink(f.Name, f.Link.String()); (!ok || !f.Mode.IsRegular()) && !outward && name != seal.TreeName {
			missing = append(missing, name)
		}
	}
	slices.Sort(missing)
	return missing
}
