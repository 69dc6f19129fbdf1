package replica

// This file lets a changed file start as its last version, from a twin or a clone. It reads no byte of it. The facts
// say which roots that version has, and the node leaves alone each piece that turns out to have the same.

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/facts"
)

// A lastVersion is what the last copy's log says of some version of one of the job's large files.
type lastVersion struct {
	dataset.File
	roots map[int]dataset.Hash // by the job's piece
	there bool                 // the last copy's record says that it has this version
}

// noteLast takes some facts about one file from the last copy's log.
func (h *importer) noteLast(file int, some []facts.Fact) {
	layout := h.job.Layout
	first, end := layout.FilePieces(file)
	if end-first < 2 || h.known.judge.Same(file, some[0]) {
		return
	}
	at := slices.IndexFunc(h.last[file], func(v *lastVersion) bool { return v.Same(*some[0].File) })
	if at < 0 {
		at, h.last[file] = len(h.last[file]), append(h.last[file], &lastVersion{File: *some[0].File, roots: map[int]dataset.Hash{}})
	}
	for _, f := range some {
		piece := first + int(f.Off/int64(layout.PieceSize()))
		if f.Why.Final && facts.IsRoot(h.job, file, f) && piece < end && int64(layout.Extent(file, piece).Size) == f.Len {
			h.last[file][at].roots[piece] = f.Hash
		}
	}
}

// listLast takes an entry of the last copy's record. Calls for different files may overlap.
func (h *importer) listLast(file int, was dataset.File) {
	for _, v := range h.last[file] {
		v.there = v.Same(was)
	}
}

// superseded returns a function that reports whether one of some facts is about a finished version which a file has replaced.
//
// A seal will say which pieces have stayed, and the job then finds those by their roots, so it reads no guess for them. Elsewhere
// a new checksum may be all that shows the change. A part of a read is never Final, and must not pass for one of the new version.
// A guess does not show that its version was finished, since it may be an older read that was restated.
// A file that was finished by its hash alone has not been replaced, but only the peer's own reads are known to be of its version.
func (h *importer) superseded(file int, all []facts.Fact) func(facts.Fact) bool {
	is, judge := h.job.Files.Ref(file), h.known.judge
	var sealedOver, finished, byHash []*dataset.File
	for _, f := range all {
		was := f.File
		if !f.Why.Final || f.Why.Guessed || was.Name != is.Name || judge.Same(file, f) || slices.ContainsFunc(finished, versionOf(f)) {
			continue
		} else if finished = append(finished, was); judge.Replaced(file, f) {
			sealedOver = append(sealedOver, was)
		} else if judge.OnlyHashed(file, f) {
			byHash = append(byHash, was)
		}
	}
	return func(f facts.Fact) bool {
		if f.Why.Kind == facts.Read && slices.ContainsFunc(byHash, versionOf(f)) && judge.TiesToVersion(file, f) {
			return false
		}
		return slices.ContainsFunc(sealedOver, versionOf(f)) || !f.Why.Final && judge.Same(file, f) && slices.ContainsFunc(finished, versionOf(f))
	}
}

// versionOf returns a function that reports whether a fact is about a file, with the same checksum.
func versionOf(f facts.Fact) func(*dataset.File) bool {
	return func(other *dataset.File) bool {
		return f.File.Name == other.Name && f.File.Same(*other) && f.File.Checksum == other.Checksum
	}
}

// beginAsLast follows the import of all files. It notes the roots of what it has put in place, and returns Imported.Patched.
func (h *importer) beginAsLast() (patched []string, err error) {
	for file, versions := range h.last {
		at := slices.IndexFunc(versions, func(v *lastVersion) bool { return v.there })
		if at < 0 {
			continue
		} else if patched = append(patched, h.job.Files.At(file).Name); h.begun[file] {
			continue
		}
		begun, err := h.store.BeginAsLast(disk.OS, file, versions[at].Size)
		if err != nil {
			return nil, err
		} else if begun {
			for piece, root := range versions[at].roots {
				h.inPlace[piece] = depot.EncodeMembers(h.job, []dataset.Hash{root})
			}
		}
	}
	h.last = nil
	return patched, h.store.ReleaseTwin()
}
