package resolve

import (
	"context"
	"errors"
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/backend"
)

// This file narrows a release to the operator's selection. A seal is fitted to the whole release first.

// narrow leaves only the selected files in the listing, and in the checksums, which are by the names of plain files.
func (l *Listing) narrow(t Terms, sums map[string]dataset.Checksum) error {
	part, warnings, err := t.Selection.Apply(l.Files)
	if err != nil {
		return err
	}
	l.unnarrowed, l.Files, l.Warnings = l.Files, part, append(l.Warnings, warnings...)
	if l.Seal != nil {
		l.Seal = l.Seal.Narrow(part, t.ChunkSize)
	}
	if !l.unpinned { // or else the seal names the version
		l.Data = nameData(part)
	}
	maps.DeleteFunc(sums, func(name string, _ dataset.Checksum) bool { _, ok := dataset.Find(part, name); return !ok })
	if len(sums) == 0 && len(l.missing) == 0 && (len(t.Checksums) > 0 || t.Manifests.hasChecksums()) {
		return errors.New("none of the checksums given is for a selected file; --sha256 is for a single file, and names in --checksums are relative to the URL")
	}
	return nil
}

// whole returns the files as they were before narrow.
func (l *Listing) whole() []dataset.File {
	if l.unnarrowed != nil {
		return l.unnarrowed
	}
	return l.Files
}

// selectedSums returns the checksums that bear on the selection. The vault need not have the files of the others.
func (t Terms) selectedSums(sums map[string]dataset.Checksum, tree []dataset.File) map[string]dataset.Checksum {
	if t.Selection == nil {
		return sums
	}
	sums = maps.Clone(sums)
	maps.DeleteFunc(sums, func(name string, _ dataset.Checksum) bool {
		return name != "" && !t.Selection.Has(dataset.Follow(tree, name))
	})
	return sums
}

// addHiddenNamed asks for the hidden files that --files-from names, where no seal says which there are.
func (l *Listing) addHiddenNamed(ctx context.Context, src source.Source, t Terms) error {
	names := slices.DeleteFunc(t.Selection.Named(), func(name string) bool { return !mayBeUnlisted(name) })
	if l.Seal != nil || !l.gappy || len(names) == 0 {
		return nil
	}
	listed := *l
	if _, err := l.addUnlisted(ctx, src, names); err != nil {
		return err
	}
	unreal, err := source.Fallbacks(ctx, src, l.beyond(listed))
	if len(unreal) > 0 { // so l.Files is no longer the vault's own list
		l.Files = slices.DeleteFunc(l.Files, func(f dataset.File) bool { _, ok := slices.BinarySearch(unreal, f.Name); return ok })
	}
	return err
}

// sparing returns a context in which a listing passes over what is not selected, if that is sound.
// Only a whole listing shows whether a seal fits, or whether the marker is there.
func (t Terms) sparing(ctx context.Context, seals source.Source) (_ context.Context, partial bool) {
	if t.Selection == nil || t.Marker != "" {
		return ctx, false
	} else if f, err := sealNext(ctx, seals); err != nil || f.Seal {
		return ctx, false
	}
	return backend.WithWanted(ctx, t.Selection.Wants), true
}
