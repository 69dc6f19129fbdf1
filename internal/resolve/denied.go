package resolve

import (
	"context"
	"fmt"
	"path"

	"mete/internal/dataset"
	"mete/internal/source"
)

// checkNoneDenied keeps a denial from passing for a removal. Apache's index leaves out whatever it would deny,
// so the vault is asked for what the last job had and the listing lacks. One file stands for each folder that has gone.
func (l *Listing) checkNoneDenied(ctx context.Context, src source.Source, t Terms, out string) error {
	if !l.hidesDenied || l.Seal != nil || t.SkipUnfitSeal {
		return nil
	}
	var names []string
	asked := map[string]bool{}
	for _, name := range l.dropped(t, out) {
		gone := name
		for dir := path.Dir(gone); dir != "." && !hasFolder(l.Files, dir); dir = path.Dir(dir) {
			gone = dir
		}
		if !asked[gone] {
			asked[gone], names = true, append(names, name)
		}
	}
	_, _, err := source.Unlisted(ctx, src, l.Files, names)
	if source.Fatal(err) {
		return fmt.Errorf("the index leaves out a file of the last version that may be denied, and not gone: %w; to drop such files from the copy, add --skip-unfit-seal for one run", err)
	}
	return err
}

func hasPlainFile(tree []dataset.File, name string) bool {
	i, ok := dataset.Search(tree, name)
	return ok && tree[i].Mode.IsRegular()
}

func hasFolder(tree []dataset.File, name string) bool {
	_, isEntry := dataset.Find(tree, name)
	return isEntry || dataset.HasBelow(tree, name)
}
