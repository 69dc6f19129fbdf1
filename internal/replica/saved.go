package replica

import (
	"os"
	"slices"

	"mete/internal/dataset"
	"mete/internal/disk"
)

// Saved reads what has been saved, for the layers below this one.
type Saved struct {
	// IfPaid passes over the jobs in which this node read nothing from the vault, as a follower does not.
	IfPaid bool
}

// At returns a function that fills buf from one version of a file, as the jobs beside an output have saved it.
// That reports false if they lack some of those bytes, or the bytes are no longer the ones on record.
func (s Saved) At(out string) func(f dataset.File, off int64, buf []byte) bool {
	jobs := slices.DeleteFunc(All(out), func(r *Replica) bool { return s.IfPaid && r.reads == 0 })
	return func(f dataset.File, off int64, buf []byte) bool {
		for _, r := range jobs {
			if file, ok := dataset.Search(r.Job.Files, f.Name); ok && r.Job.Files[file].Same(f) && r.readRange(file, off, buf) {
				return true
			}
		}
		return false
	}
}

func (r *Replica) readRange(file int, off int64, buf []byte) bool {
	from, err := disk.OS.OpenFile(r.path(file), os.O_RDONLY)
	if err != nil {
		return false
	}
	defer from.Close()
	first, end := r.Job.Layout.FilePieces(file)
	for piece := min(first+int(off/int64(r.Job.Layout.PieceSize())), end-1); piece < end && len(buf) > 0; piece++ {
		e := r.Job.Layout.Extent(file, piece)
		extent := make([]byte, e.Size)
		if !r.read(from, file, piece, extent) {
			return false
		}
		n := copy(buf, extent[off-e.Offset:])
		off, buf = off+int64(n), buf[n:]
	}
	return len(buf) == 0
}
