package resolve

import (
	"context"
	"fmt"
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/source"
	"mete/internal/source/backend"
)

// dropped names the selected plain files that the last job had, and that the listing lacks.
func (l *Listing) dropped(t Terms, out string) (names []string) {
	if t.LastOut != nil {
		out = t.LastOut()
	}
	past, err := depot.ReadPast(out)
	if err != nil {
		return nil // this peer then judges as a new one would
	}
	for _, f := range past.Job.Files {
		if _, listed := dataset.Find(l.Files, f.Name); !listed && !f.Seal && t.Selection.Has(f.Name) && f.Mode.IsRegular() {
			names = append(names, f.Name)
		}
	}
	return names
}

// checkListIsWhole keeps a list of checksums that is cut at the end of a line from passing for a smaller release. Such a list
// has no mark of its end, so a file leaves the copy only once the vault no longer serves it. See journal/bug-cut-list-hides-new-files.md.
func (l *Listing) checkListIsWhole(ctx context.Context, src source.Source, t Terms, out string) error {
	const orDrop = "to drop such files from the copy all the same, add --skip-unfit-seal for one run"
	if t.SkipUnfitSeal {
		return nil
	}
	for names := range slices.Chunk(l.dropped(t, out), 4*backend.Concurrency) { // one that is served is enough to refuse
		served, _, err := source.IfServed(ctx, src, nil, names, true) // a bucket that cannot be listed denies what it lacks
		if source.Fatal(err) {
			return fmt.Errorf("--checksums no longer names a file that may not be gone: %w; %s", err, orDrop)
		} else if err != nil {
			return err
		} else if len(served) > 0 {
			return uploading{fmt.Errorf("--checksums no longer names %q, which the vault still serves, so the list may be cut short; "+
				"finish the list, or remove the file from the vault; %s", served[0].Name, orDrop)}
		}
	}
	return nil
}
