package source

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source/backend"
	"mete/internal/source/web"
)

// Unlisted asks the vault for those names that a tree's files lack, since a listing
// may hide some. It returns the files with what it found, and the names that
// the vault does not have. Any other refusal is an error.
func Unlisted(ctx context.Context, s Source, files []dataset.File, names []string) (all []dataset.File, missing []string, err error) {
	return unlisted(ctx, s, files, names, Absent)
}

// IfServed is Unlisted for names that the vault may rightly withhold, as it does if it follows no links. A name
// also counts as missing if the vault answers with its fallback page or, with skipDenied, denies it or redirects it to a web page.
func IfServed(ctx context.Context, s Source, files []dataset.File, names []string, skipDenied bool) (all []dataset.File, missing []string, err error) {
	all, missing, err = unlisted(ctx, s, files, names, func(err error) bool {
		return Absent(err) || skipDenied && (Denied(err) || errors.Is(err, web.ErrDiverted))
	})
	if err != nil || len(missing) == len(names) {
		return all, missing, err
	}
	added := dataset.Beyond(all, files)
	unreal, err := Fallbacks(ctx, s, added)
	if err != nil || len(unreal) == 0 {
		return all, missing, err
	}
	added = slices.DeleteFunc(added, func(f dataset.File) bool { _, ok := slices.BinarySearch(unreal, f.Name); return ok })
	all, err = dataset.MakeTree(slices.Concat(files, added))
	return all, append(missing, unreal...), err
}

func unlisted(ctx context.Context, s Source, files []dataset.File, names []string, lacks func(error) bool) (all []dataset.File, missing []string, err error) {
	var asked []dataset.File
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if name == seal.TreeName {
			continue
		}
		if !dataset.ValidName(name) {
			missing = append(missing, name)
		} else if f, ok := dataset.Find(files, name); !ok || f.Mode.IsDir() {
			asked = append(asked, dataset.File{Name: name})
		}
	}
	err = backend.StatEach(ctx, asked, func(dataset.File) bool { return true }, func(ctx context.Context, f dataset.File) (dataset.File, error) {
		found, err := s.Stat(ctx, f.Name)
		if lacks(err) {
			return f, nil
		}
		return found, err
	})
	if err != nil {
		return nil, nil, err
	}
	for _, f := range asked {
		if f.Version == "" {
			missing = append(missing, f.Name)
		}
	}
	found := slices.DeleteFunc(asked, func(f dataset.File) bool { return f.Version == "" })
	if len(found) == 0 {
		return files, missing, nil
	}
	var tree backend.TreeBuilder
	for _, part := range [][]dataset.File{files, found} {
		for _, f := range part {
			if err := tree.Add(f); err != nil {
				return nil, nil, err
			}
		}
	}
	all, err = tree.Finish()
	return all, missing, err
}

// Fallbacks returns the names of those files that are nothing but the page with which some servers answer
// for any name that they lack. It asks for a name beside each that is not there.
func Fallbacks(ctx context.Context, s Source, files []dataset.File) (names []string, err error) {
	beside := slices.Clone(files)
	err = backend.StatEach(ctx, beside, func(dataset.File) bool { return true }, func(ctx context.Context, f dataset.File) (dataset.File, error) {
		other, err := s.Stat(ctx, f.Name+".mete-absent")
		if Fatal(err) {
			return dataset.File{}, nil
		}
		return other, err
	})
	for i, f := range files {
		if err == nil && beside[i].Version == f.Version && beside[i].Size == f.Size {
			names = append(names, f.Name)
		}
	}
	return names, err
}

// CheckNotDenied asks for files that have left a tree's listing, since an index may leave out whatever
// its server may not read. It returns a fatal error if one is denied. One file stands for each folder that has gone.
func CheckNotDenied(ctx context.Context, s Source, tree dataset.List, hides backend.Hiding, dropped []string) error {
	var names []string
	asked := map[string]bool{}
	for _, name := range dropped {
		gone := name
		for dir := path.Dir(gone); dir != "." && !dataset.HasName(tree, dir); dir = path.Dir(dir) {
			gone = dir
		}
		if !asked[gone] {
			asked[gone], names = true, append(names, name)
		}
	}
	_, _, err := Unlisted(ctx, s, nil, names)
	if Fatal(err) { // which may be how this server answers for every name that it lacks
		_, never := Insist(ctx, func() (dataset.File, error) { return s.Stat(ctx, "mete-absent") })
		if never != nil && !Fatal(never) {
			return never
		} else if never != nil && !Absent(never) && (!Denied(never) || hides != backend.HidesAnyName) { // Apache can deny all but some names
			_, _, err = unlisted(ctx, s, nil, names, func(err error) bool { return Absent(err) || Fatal(err) && Denied(err) == Denied(never) })
		}
	}
	if Fatal(err) {
		return fmt.Errorf("the index leaves out a file of the last version that may be denied, and not gone: %w", err)
	}
	return err
}
