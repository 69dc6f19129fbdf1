package replica

import (
	"iter"
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/source"
)

// This file forecasts an import, and reads no file's bytes to do so.

// counterparts yields each file of a job that may have the bytes of one of this copy's, with that one.
func (r *Replica) counterparts(j *job.Job) iter.Seq2[int, int] {
	return func(yield func(file, old int) bool) {
		byName, byHash := dataset.NewIndex(r.Job.Files).Finder(), map[dataset.Checksum]int{}
		for old, was := range r.Job.Files.All() {
			if is, _ := dataset.Find(j.Files, was.Name); facts.Proves(was.Checksum) && is.Checksum != was.Checksum {
				byHash[was.Checksum] = old
			}
		}
		for file, is := range j.Files.All() {
			old, named := byName(is.Name)
			if named {
				was := r.Job.Files.At(old)
				named = was.Same(is) || facts.Relabelled(was, is) || was.Size == is.Size && (was.Object == "" && len(r.Job.SealPages) > 0 || len(j.SealPages) > 0)
			}
			if moved, ok := byHash[is.Checksum]; ok && !named {
				old, named = moved, true
			}
			if named && !is.Seal && is.Size > 0 && !yield(file, old) {
				return
			}
		}
	}
}

// Unchanged returns how many bytes of a job are in files that it will take whole from this copy, unless they have
// rotted. It leaves out those that only a seal's table or a sum could show to be the same.
func (r *Replica) Unchanged(j *job.Job) (bytes int64) {
	h := newImporter(j, depot.Policy{Mirror: true}, r.output(), nil, false)
	defer h.close()
	if h.learn() != nil {
		return 0
	}
	resealed := len(j.SealPages) > 0 && !slices.Equal(j.SealPages, r.Job.SealPages)
	for file, old := range r.counterparts(j) {
		was, is := r.Job.Files.At(old), j.Files.At(file)
		sure := was.Same(is)
		switch {
		case is.Checksum.Trusted() && was.Checksum == is.Checksum:
			sure = true
		case is.Checksum.Known() && was.Checksum.Algorithm() == is.Checksum.Algorithm():
			sure = sure && was.Checksum == is.Checksum
		case source.VersionIsMtime(is):
			sure = sure && !resealed && !is.Checksum.Known()
		}
		if info, there, _ := present(r.path(old)); sure && there && info.Size == is.Size && r.hasWhole(old) && (h.wouldTake(file) || !r.hasFacts && r.Job.Rule == j.Rule) { // the next sync converts an earlier release's record
			bytes += is.Size
		}
	}
	return bytes
}

// wouldTake reports whether the facts are enough for all of a file, if its bytes are as they say and match its checksum.
func (h *importer) wouldTake(file int) bool {
	b, err := h.newFileImport(file)
	if err != nil {
		return false
	}
	var covered facts.Runs
	for _, f := range b.facts {
		named := []facts.Fact{f}
		if facts.Proves(b.is.Checksum) {
			named = append(named, facts.Fact{File: facts.Key(*b.is), Why: b.evidence(facts.Summed)})
		}
		if v := b.judge(named, nil); v.Standing == facts.Settled || v.Standing == facts.Provisional && len(h.job.SealPages) > 0 {
			covered.Add(f.Off, f.End())
		}
	}
	return covered.Cover(0, b.is.Size)
}
