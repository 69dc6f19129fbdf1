package seal

import (
	"slices"

	"mete/internal/dataset"
)

// Narrow returns the fit for some of f's files. The table stays whole, as the trailer vouches only for whole pages.
func (f *Fit) Narrow(part dataset.List, chunkSize int) *Fit {
	narrow := *f
	narrow.Files, narrow.Markers, narrow.MarkerRoots, narrow.folders = part, nil, nil, nil
	roots, entries := f.MarkerRoots, 0
	for file := range f.Files.Values() {
		pieces := int(dataset.ChunksIn(file.Size, f.PieceChunks*chunkSize))
		switch _, kept := dataset.Find(part, file.Name); {
		case slices.Contains(f.Markers, file.Name):
			if kept {
				narrow.Markers, narrow.MarkerRoots = append(narrow.Markers, file.Name), append(narrow.MarkerRoots, roots[:pieces]...)
			}
			roots = roots[pieces:]
		case kept:
			entries += pieces
		default:
			narrow.TableGaps = narrow.TableGaps.Add(entries, pieces)
		}
	}
	return &narrow
}
