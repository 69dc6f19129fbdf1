package seal

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"path"
	"slices"

	"mete/internal/dataset"
)

// A publisher writes its marker last, and so after the seal. Each peer reads the marker
// for itself, and adds its hashes to those that it has from the trailer.

// MaxMarker is the most bytes that such a marker may have, since every peer pays for them.
const MaxMarker = 64 << 10

// FitBefore is Fit for the tree as it was before one of its files was written. It returns nil if that does not fit either.
func (t *Trailer) FitBefore(marker string, listed []dataset.File, file dataset.File, chunkSize int) *Fit {
	follow := t.Follower() // a web server lists it again below each link to its folder
	var rest []dataset.File
	ways := map[string]bool{} // the folders above it, under all their names
	for _, f := range listed {
		if f.Name != marker && !(f.Mode.IsRegular() && follow(f.Name) == marker) {
			rest = append(rest, f)
			continue
		}
		for dir := path.Dir(f.Name); dir != "."; dir = path.Dir(dir) {
			ways[dir] = true
		}
	}
	for dir := path.Dir(marker); ; dir = path.Dir(dir) { // any folder on the way to it may have been there, and empty
		before := slices.Clip(rest)
		for name := range ways {
			before = append(before, dataset.File{Name: name, Mode: fs.ModeDir})
		}
		before, err := dataset.Tree(before)
		if fit, unfit := t.Fit(before, file, chunkSize); err == nil && unfit == nil {
			return fit
		} else if dir == "." {
			return nil
		}
		maps.DeleteFunc(ways, func(name string, _ bool) bool { return follow(name) == dir })
	}
}

// AddMarker completes a fit from FitBefore with the marker and its bytes.
func (f *Fit) AddMarker(marker dataset.File, data []byte, chunkSize int) (err error) {
	if f.Files, err = dataset.Tree(append(slices.Clip(f.Files), marker)); len(data) > 0 {
		f.Marker = marker.Name
	}
	for piece := range slices.Chunk(data, f.PieceChunks*chunkSize) {
		f.MarkerRoots = append(f.MarkerRoots, sha256.Sum256(piece))
	}
	return err
}
