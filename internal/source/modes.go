package source

import (
	"context"
	"io/fs"
	"path"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// WithFolderModes adds the folders above some files that were found with no listing, if the vault gives modes.
// It also returns the mode of the top folder, or 0.
func WithFolderModes(ctx context.Context, s Source, files []dataset.File) (all []dataset.File, top fs.FileMode, err error) {
	modeOf := s.Traits().FolderMode
	if modeOf == nil || !slices.ContainsFunc(files, func(f dataset.File) bool { return f.Mode.Perm() != 0 }) {
		return files, 0, nil
	}
	folders, seen := []dataset.File{{}}, map[string]bool{".": true}
	for _, f := range files {
		for dir := path.Dir(f.Name); !seen[dir]; dir = path.Dir(dir) {
			seen[dir], folders = true, append(folders, dataset.File{Name: dir})
		}
	}
	err = backend.StatEach(ctx, folders, func(dataset.File) bool { return true }, func(ctx context.Context, f dataset.File) (dataset.File, error) {
		mode, err := modeOf(ctx, strings.TrimPrefix(f.Name+"/", "/"))
		if f.Mode = fs.ModeDir | mode; Fatal(err) { // as where a proxy allows no listing
			err = nil
		}
		return f, err
	})
	if err != nil {
		return nil, 0, err
	}
	known := slices.DeleteFunc(folders[1:], func(f dataset.File) bool { return f.Mode.Perm() == 0 })
	all, err = dataset.MakeTree(slices.Concat(files, known))
	return all, folders[0].Mode.Perm(), err
}
