package replica

// This file lets a changed file start as its last version, from a twin or a clone. It reads no byte of it. The facts
// say which roots that version has, and the node leaves alone each piece that turns out to have the same.

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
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

// superseded returns the finished versions, among some facts, that a sealed job's file has replaced. The seal will say which
// pieces have stayed, and the job then finds those by their roots. So such a version is not worth reading as a guess.
func (h *importer) superseded(file int, all []facts.Fact) (versions []string) {
	is := &h.job.Files[file]
	for _, f := range all {
		was := f.File
		if h.job.Rule == job.Seal && f.Why.Final && was.Version != is.Version && was.Name == is.Name && was.Object == is.Object &&
			seal.NamedVersion(*was) == seal.NamedVersion(*is) && !slices.Contains(versions, was.Version) && !facts.Relabelled(*was, *is) {
			versions = append(versions, was.Version)
		}
	}
	return versions
}

// beginAsLast follows the import of all files. It notes the roots of what it has put in place.
func (h *importer) beginAsLast() error {
	for file, last := range h.last {
		if h.begun[file] {
			continue
		}
		begun, err := h.store.BeginAsLast(disk.OS, file, last.size)
		if err != nil {
			return err
		} else if begun {
			for piece, root := range last.roots {
				h.inPlace[piece] = depot.EncodeMembers(h.job, []dataset.Hash{root})
			}
		}
	}
	h.last = nil
	return h.store.ReleaseTwin()
}
