package seal

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"

	"mete/internal/dataset"
)

// A publisher writes its marker last, and so after the seal. Each peer reads the marker
// for itself, and adds its hashes to those that it has from the trailer.

// MaxMarker is the most bytes that such a marker may have, under all its names together, since every peer pays for them.
const MaxMarker = 64 << 10

// maxMarkerNames is how many files of a copy it may be.
const maxMarkerNames = 100

// FitBefore is Fit for the tree as it was before its marker was written. It returns nil if that does not fit either, and else the files
// that came since, in order. A link that the seal does not carry shows the marker again, as a file of its own with the same version.
func (t *Trailer) FitBefore(marker dataset.File, listed []dataset.File, file dataset.File, chunkSize int) (*Fit, []dataset.File) {
	follow := t.Follower()
	var folders, alike []dataset.File
	for _, f := range listed {
		if f.Mode.IsDir() {
			folders = append(folders, f)
		}
	}
	for f := range dataset.EachWithoutFolderModes(listed) {
		if f.Name == marker.Name || f.Mode.IsRegular() && f.Version == marker.Version && f.Size == marker.Size && follow(f.Name) == f.Name {
			alike = append(alike, f)
		}
	}
	namesakes := slices.DeleteFunc(slices.Clone(alike), func(f dataset.File) bool { return path.Base(f.Name) != path.Base(marker.Name) })
	// A file that was sealed may have that version too.
	for _, late := range slices.CompactFunc([][]dataset.File{{marker}, namesakes, alike}, slices.Equal) {
		if len(late) > maxMarkerNames {
			break
		} else if fit := t.fitWithout(late, listed, file, chunkSize); fit != nil {
			fit.folders = folders
			return fit, late
		}
	}
	return nil, nil
}

func (t *Trailer) fitWithout(late, listed []dataset.File, file dataset.File, chunkSize int) *Fit {
	follow := t.Follower() // a web server lists them again below each link to their folders
	names := map[string]bool{}
	for _, f := range late {
		names[f.Name] = true
	}
	isLate := func(f dataset.File) bool { return names[f.Name] || f.Mode.IsRegular() && names[follow(f.Name)] }
	ways := map[string]bool{} // the folders above them, under all their names
	for f := range dataset.EachWithoutFolderModes(listed) {
		if isLate(f) {
			for dir := path.Dir(f.Name); dir != "."; dir = path.Dir(dir) {
				ways[dir] = true
			}
		}
	}
	room := dataset.NewList(len(listed) + len(ways))
	for inner := names; ; { // any folder on the way to them may have been there, and empty
		before := slices.DeleteFunc(slices.AppendSeq(room, dataset.EachWithoutFolderModes(listed)), isLate)
		for name := range ways {
			before = append(before, dataset.File{Name: name, Mode: fs.ModeDir})
		}
		before, err := dataset.MakeTree(before)
		if fit, unfit := t.Fit(before, file, chunkSize); err == nil && unfit == nil {
			return fit
		}
		dirs := map[string]bool{}
		for name := range inner {
			dirs[path.Dir(name)] = true
		}
		if delete(dirs, "."); len(dirs) == 0 {
			return nil
		}
		inner = dirs
		maps.DeleteFunc(ways, func(name string, _ bool) bool { return dirs[follow(name)] })
	}
}

// AddMarker completes a fit from FitBefore with the next of its files, and the bytes of that.
func (f *Fit) AddMarker(marker dataset.File, data []byte, chunkSize int) (err error) {
	before := f.Files
	files, err := dataset.MakeTree(append(before.Clone(), marker))
	if err != nil {
		return err
	}
	files, err = withFolders(files, func(_ int, name string) dataset.File {
		sealed, _ := dataset.Find(before, name)
		listed, _ := dataset.Find(f.folders, name)
		return dataset.File{Mode: dataset.BothAllow(sealed.Mode, listed.Mode), ModTime: cmp.Or(sealed.ModTime, listed.ModTime)}
	})
	if f.Files = dataset.ListOf(files); len(data) > 0 {
		f.Markers = append(f.Markers, marker.Name)
		f.MarkerChunks += dataset.CountChunks([]dataset.File{marker}, chunkSize)
	}
	for piece := range slices.Chunk(data, f.PieceChunks*chunkSize) {
		f.MarkerRoots = append(f.MarkerRoots, sha256.Sum256(piece))
	}
	return err
}

// AddHidden completes a fit with files that the listing hid, in order, and that have checksums. It takes no read,
// as the SHA-256 of a file of one piece is the hash of that piece.
func (f *Fit) AddHidden(hidden []dataset.File, sums map[string]dataset.Checksum, chunkSize int) (err error) {
	if len(hidden) > maxMarkerNames {
		return fmt.Errorf("they are more than %d", maxMarkerNames)
	}
	pieceSize := int64(f.PieceChunks * chunkSize)
	for _, file := range hidden {
		root, known := sums[file.Name].SHA256()
		if file.Size == 0 {
			continue
		} else if !known || file.Size > pieceSize {
			return fmt.Errorf("%q has no SHA-256, or more than %d bytes", file.Name, pieceSize)
		}
		at, _ := slices.BinarySearch(f.Markers, file.Name)
		after := 0 // the pieces of the markers that come later
		for _, name := range f.Markers[at:] {
			marker, _ := dataset.Find(f.Files, name)
			after += int((marker.Size + pieceSize - 1) / pieceSize)
		}
		f.Markers, f.MarkerRoots = slices.Insert(f.Markers, at, file.Name), slices.Insert(f.MarkerRoots, len(f.MarkerRoots)-after, root)
	}
	files, err := dataset.MakeTree(slices.Concat(f.Files.Slice(), hidden))
	f.Files = dataset.ListOf(files)
	return err
}
