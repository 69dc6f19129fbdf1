package replica

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
)

// unversion takes from a Mirrored base the versions of the files whose hashes j does not have. Their bytes may be another mirror's.
func (r *Replica) unversion(j *job.Job) {
	if !r.Job.Mirrored || len(j.SealPages) > 0 {
		return
	}
	restated := *r.Job
	restated.Files = slices.Clone(restated.Files)
	for i, was := range restated.Files {
		if is, _ := dataset.Find(j.Files, was.Name); was.Checksum.Trusted() && !is.Checksum.Trusted() {
			restated.Files[i].Version = ""
		}
	}
	r.Job = &restated
}
