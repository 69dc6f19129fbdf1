package resolve

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source"
)

// This file joins the vault's listing with the seal that lies beside it, and with the files that the checksums name.

// complete adds the files that the seal or the checksums name and the listing hid, and
// then tries the seal, which it asks seals for. It returns the names in the checksums that the vault lacks.
func (l *Listing) complete(ctx context.Context, src, seals source.Source, t Terms, read partReader) (missing []string, err error) {
	trailer, unfit, err := l.findSeal(ctx, seals, func() partReader { return read })
	if err != nil {
		return nil, err
	}
	var hidden []string // even a stale seal shows that a copy without these would be incomplete
	// A name that leads through one of the seal's links is not in the seal, and would make the seal seem stale.
	direct, linked := t.Checksums, map[string]dataset.Checksum{}
	if trailer != nil {
		hidden = trailer.Hidden()
		follow := trailer.Follower()
		direct, linked = splitLinked(t.Checksums, func(name string) bool { return follow(name) != name })
	}
	listed := *l
	if missing, err = l.addNamed(ctx, src, hidden, direct); err != nil {
		return nil, err
	}
	if trailer != nil {
		if unfit, err = l.fit(ctx, trailer, t, read); err == nil && unfit != nil && !trailer.Whole() {
			unfit, err = l.fitListed(ctx, listed, trailer, unfit, t, read)
		}
		if err == nil && unfit != nil {
			unfit, err = l.fitFlat(ctx, trailer, unfit, t, read)
		}
		if err != nil {
			return nil, err
		}
	}
	if unfit != nil {
		more, err := l.addNamed(ctx, src, nil, linked)
		if missing = append(missing, more...); err != nil {
			return nil, err
		}
	}
	if unfit != nil && len(hidden) > 0 { // then nothing vouches for them
		unreal, err := source.Fallbacks(ctx, src, l.beyond(listed))
		if len(unreal) > 0 {
			*l = listed
			gone := func(name string) bool { _, ok := slices.BinarySearch(unreal, name); return ok }
			missing, err = l.addNamed(ctx, src, slices.DeleteFunc(slices.Clone(hidden), gone), t.Checksums)
		}
		if err != nil {
			return nil, err
		}
	}
	if unfit != nil {
		err = l.weighUnfit(ctx, src, t, trailer, unfit)
		if l.needsSeal == nil || t.SkipUnfitSeal { // otherwise the refusal gives the reason
			l.Warnings = append(l.Warnings, "going on as if there were no seal: "+unfit.Error())
		}
		return missing, err
	} else if l.Seal != nil {
		l.Files = l.Seal.Files
		missing = append(missing, unreached(l.Files, linked)...)
	}
	return missing, nil
}

// weighUnfit notes whether the data can do without its seal, which is unfit. trailer is nil if that could not be read.
// A tree cannot, as it may be half uploaded. A single file cannot be a mix, so its stale seal counts as absent.
func (l *Listing) weighUnfit(ctx context.Context, src source.Source, t Terms, trailer *seal.Trailer, unfit error) error {
	unhashed := l.Files.ContainsFunc(func(f dataset.File) bool {
		return f.Size > 0 && !t.Checksums[f.Name].Trusted() && (!f.Checksum.Trusted() || f.Checksum.Presumed())
	})
	switch {
	case t.Manifests.HasSeal(), trailer != nil && trailer.Offline() && !l.single():
		l.needsSeal = unfit
	case errors.Is(unfit, errSealFails):
		if unhashed || !l.single() {
			l.needsSeal = unfit
		}
	case trailer == nil:
		return l.missUnread(ctx, src, unfit)
	case trailer.CheckChunks(t.ChunkSize) != nil && unhashed:
		l.needsSeal = fmt.Errorf("%w. Without the seal, a file that has changed and kept its ETag would go unnoticed", trailer.CheckChunks(t.ChunkSize))
	case !l.single() && !errors.Is(unfit, seal.ErrChunkSize):
		l.needsSeal = fmt.Errorf("%w, unless a cache hides a newer one. Without it the copy could be of half an upload, or lose its unlisted files, links, empty folders or modes", unfit)
	}
	return nil
}

// addNamed adds the hidden files that a seal names, and then those that have a checksum. It returns the names of the second kind that the vault lacks.
func (l *Listing) addNamed(ctx context.Context, src source.Source, hidden []string, sums map[string]dataset.Checksum) (missing []string, err error) {
	if l.single() {
		return nil, nil
	}
	if _, err = l.addUnlisted(ctx, src, hidden); err != nil {
		return nil, fmt.Errorf("the seal names a file that the vault does not serve; have it served, or remove it and run 'mete seal' again: %w", err)
	}
	var summed []string
	for name := range sums {
		if !hasPlainFile(l.Files, name) {
			summed = append(summed, dataset.Follow(l.Files, name))
		}
	}
	if missing, err = l.addUnlisted(ctx, src, summed); err != nil {
		return nil, fmt.Errorf("--checksums names a file that the vault does not serve: %w", err)
	}
	return missing, nil
}

// fit tries a seal on the files. It returns why the seal is unfit, if it is.
func (l *Listing) fit(ctx context.Context, trailer *seal.Trailer, t Terms, read partReader) (unfit, err error) {
	if l.Seal, unfit = trailer.Fit(l.Files.Slice(), l.SealFile, t.ChunkSize); unfit != nil && t.Marker != "" {
		if marker, ok := dataset.Find(l.Files, trailer.Follower()(t.Marker)); ok {
			return l.fitAround(ctx, marker, trailer, unfit, t.ChunkSize, read)
		}
	}
	return unfit, nil
}

// fitListed is for a seal that was made without --from, and so of the listing alone. The checksums stand in for it on the hidden files that they name.
func (l *Listing) fitListed(ctx context.Context, listed Listing, trailer *seal.Trailer, was error, t Terms, read partReader) (unfit, err error) {
	hidden := l.beyond(listed)
	if len(hidden) == 0 {
		return was, nil
	}
	if unfit, err = listed.fit(ctx, trailer, t, read); unfit != nil || err != nil {
		return unfit, err
	}
	if err := listed.Seal.AddHidden(hidden, t.Checksums, t.ChunkSize); err != nil {
		return fmt.Errorf("the seal lacks the unlisted files in --checksums, and %w; run 'mete seal' again with --from", err), nil
	}
	l.Seal, l.partlySealed = listed.Seal, true
	return nil, nil
}

// fitFlat is for a seal that was made when our own vault still followed every link below a URL such as /latest/.
func (l *Listing) fitFlat(ctx context.Context, trailer *seal.Trailer, was error, t Terms, read partReader) (unfit, err error) {
	flat := Listing{Files: dataset.ListOf(dataset.Flat(l.Files.Slice())), SealFile: l.SealFile}
	if flat.Files.Len() == 0 {
		return was, nil
	}
	if unfit, err = flat.fit(ctx, trailer, t, read); unfit != nil || err != nil {
		return was, err
	}
	l.Seal = flat.Seal
	return nil, nil
}

// beyond returns the files that have been added to what the vault listed.
func (l *Listing) beyond(listed Listing) []dataset.File {
	return dataset.Beyond(l.Files, listed.Files)
}

// fitAround tries a seal that does not fit the tree on all of it but the marker. It returns why the seal is still unfit, if it is.
func (l *Listing) fitAround(ctx context.Context, marker dataset.File, trailer *seal.Trailer, was error, chunkSize int, read partReader) (unfit, err error) {
	fit, late := trailer.FitBefore(marker, l.Files.Slice(), l.SealFile, chunkSize)
	if fit == nil {
		return was, nil
	} else if marker.Size*int64(len(late)) > seal.MaxMarker {
		return fmt.Errorf("the marker %q came after it, and is too large for every peer to read; keep it within %d KiB, over all its names", marker.Name, seal.MaxMarker>>10), nil
	}
	for n, f := range late { // each is read, as a like version does not show that it is the same file
		var data []byte
		if f.Size > 0 {
			if data, err = read.marker(ctx, n, f); err != nil {
				return nil, err
			}
		}
		if unfit = fit.AddMarker(f, data, chunkSize); unfit != nil {
			return unfit, nil
		}
	}
	l.Seal = fit
	return nil, nil
}

// addUnlisted gives each name that the listing hid a page, found or not.
func (l *Listing) addUnlisted(ctx context.Context, src source.Source, names []string) (missing []string, err error) {
	listed, mirrored := l.Files.Slice(), src.Traits().Mirrored
	all, missing, err := source.Unlisted(ctx, src, listed, names)
	if l.Files = dataset.ListOf(all); err != nil || len(names) == 0 {
		return nil, err
	}
	for f := range l.Files.Values() {
		for len(listed) > 0 && listed[0].Name < f.Name {
			listed = listed[1:]
		}
		if len(listed) == 0 || listed[0] != f {
			if l.Pages = append(l.Pages, source.PageOf(f)); !l.Manifest {
				l.unlisted = append(l.unlisted, f.Name)
			}
			if mirrored != nil && !l.Manifest && mirrored(f) { // no index gives its time
				l.mayLag = append(l.mayLag, f.Name)
			}
		}
	}
	for _, name := range missing {
		if dataset.ValidName(name) {
			l.Pages = append(l.Pages, source.PageOf(dataset.File{Name: name}))
		}
	}
	return missing, nil
}
