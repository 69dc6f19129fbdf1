package folder

import (
	"path"
	"slices"

	"mete/internal/dataset"
)

// MountsAbove returns the folders below the top of a tree at dir that are mount points and have some of its files, in order. Each ends in "/".
func MountsAbove(dir string, files []dataset.File) (mounts []string) {
	root, err := NewRoot(dir, true)
	if err != nil {
		return nil
	}
	asked := map[string]bool{".": true}
	for _, f := range files {
		if !f.Mode.IsRegular() {
			continue
		}
		for above := path.Dir(f.Name); !asked[above]; above = path.Dir(above) {
			if asked[above] = true; root.IsMount(above + "/") {
				mounts = append(mounts, above+"/")
			}
		}
	}
	slices.Sort(mounts)
	return mounts
}
