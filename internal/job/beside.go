package job

import (
	"slices"

	"mete/internal/dataset"
)

// RootsBeside is ExtentRoots for data that lacks some extents. known has the roots of those, and zeros for the others.
func (j *Job) RootsBeside(piece int, data []byte, known []dataset.Hash) []dataset.Hash {
	roots, nth := slices.Clone(known), 0
	for e := range j.Layout.Extents(piece) {
		if roots[nth] == (dataset.Hash{}) {
			roots[nth] = j.ExtentRoot(e, e.Of(data))
		}
		nth++
	}
	return roots
}
