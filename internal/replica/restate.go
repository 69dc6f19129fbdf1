package replica

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
)

// restate gives a base's files the versions that j has for them, where release dea0d410 had another name for that very version.
func (r *Replica) restate(j *job.Job, former func(dataset.File) string) {
	var files []dataset.File
	find := dataset.NewIndex(r.Job.Files).Finder()
	for _, f := range j.Files {
		if !f.Dated || f.Seal {
			continue
		}
		old, ok := find(f.Name)
		if !ok || r.Job.Files[old].Size != f.Size || r.Job.Files[old].Version == f.Version || r.Job.Files[old].Version != former(f) {
			continue
		}
		if files == nil {
			files = slices.Clone(r.Job.Files)
		}
		files[old].Version = f.Version
		if failed, ok := r.mismatched[f.Name]; ok {
			failed.Version = f.Version
			r.mismatched[f.Name] = failed
		}
	}
	if files != nil {
		restated := *r.Job
		restated.Files, r.Job = files, &restated
	}
}
