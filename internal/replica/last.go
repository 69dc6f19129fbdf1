package replica

// This file lets a changed file start as its last version, from a twin or a clone. It reads no byte of it. The facts
// say which roots that version has, and the node leaves alone each piece that turns out to have the same.

import (
	"maps"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/seal"
)

// A lastVersion is what the last copy has under the name of one of the job's large files.
type lastVersion struct {
	size  int64
	roots map[int]dataset.Hash // by the job's piece
}

// noteLast takes some facts about one file from the last copy's log.
func (h *importer) noteLast(file int, some []facts.Fact) {
	layout := h.job.Layout
	first, end := layout.FilePieces(file)
	if end-first < 2 || h.known.judge.Same(file, some[0]) {
		return
	}
	for _, f := range some {
		if !f.Why.Final || !facts.IsRoot(h.job, file, f) {
			continue
		}
		last := h.last[file]
		if last.roots == nil || last.size != f.File.Size {
			last = lastVersion{f.File.Size, map[int]dataset.Hash{}}
		}
		if piece := first + int(f.Off/int64(layout.PieceSize())); piece < end && int64(layout.Extent(file, piece).Size) == f.Len {
			last.roots[piece] = f.Hash
		}
		h.last[file] = last
	}
}

// awaitsSeal reports whether a fact is about a finished file that has been changed since. The seal will say which
// pieces have stayed, and the job then finds those by their roots. So the file is not worth reading as a guess.
func (h *importer) awaitsSeal(file int, f facts.Fact) bool {
	was, is := *f.File, h.job.Files[file]
	changed := was.Object == is.Object && seal.NamedVersion(was) == seal.NamedVersion(is) && !was.SameByETag(is) && !facts.Relabelled(was, is)
	return h.job.Rule == job.Seal && changed && f.Why.Final
}

// beginAsLast follows the import of all files. It returns, by piece, the roots of what it has put in place.
func (h *importer) beginAsLast() (map[int]dataset.Hash, error) {
	roots := map[int]dataset.Hash{}
	for file, last := range h.last {
		if h.begun[file] {
			continue
		} else if begun, err := h.store.BeginAsLast(disk.OS, file, last.size); err != nil {
			return nil, err
		} else if begun {
			maps.Copy(roots, last.roots)
		}
	}
	h.last = nil
	return roots, h.store.ReleaseTwin()
}
