package replica

import (
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/source"
)

// quarantined returns the pieces that were not taken only because they were read once or guessed, with the sum that could still bear them out.
func (h *importer) quarantined(bases []*Replica, p depot.Policy) (files []depot.Private) {
	j, found := h.job, map[int]bool{}
	for r := range h.opener.each(bases) {
		if r.Finished() || r.judged(j) || signs(j) || p.HashWasWrong || !j.HashesLike(r.Job) {
			continue
		}
		for _, f := range pairs(j, r) {
			d, is, sum := r.doubts(j, f, p, bases), j.Files[f.file], r.Job.Files[f.old].Checksum
			// A packed file is whole, so its sum has been tried. Under an mtime, the sum may have been taken away because the file has changed.
			if found[f.file] || j.Layout.Packed(f.file) || !d.readOnce && !d.guessed || !sum.Known() || sum.Presumed() || d.failure != noFailure || is.Checksum.Known() || source.VersionIsMtime(is) {
				continue
			}
			if roots := h.untaken(r, f); len(roots) > 0 && plain(r.path(f.old)) {
				files, found[f.file] = append(files, depot.Private{File: f.file, Path: r.path(f.old), Sum: sum, Roots: roots}), true
			}
		}
	}
	return files
}

// untaken returns the roots of a file's pieces that a base has settled, and the importer lacks.
func (h *importer) untaken(base *Replica, f pair) map[int]dataset.Hash {
	first, _ := h.job.Layout.FilePieces(f.file)
	all := base.roots(f.old)
	roots := map[int]dataset.Hash{}
	for n, root := range all {
		if root != (dataset.Hash{}) && !h.held[first+n] {
			roots[first+n] = root
		}
	}
	return roots
}
