package depot

import (
	"maps"

	"mete/internal/dataset"
	"mete/internal/job"
)

// HeardSums are the weak sums of a job, by file.
type HeardSums struct {
	Job  dataset.Hash
	Sums map[int]dataset.Checksum
}

// SharesSums reports whether one peer's read can settle a piece for another, with only a sum to check it.
func SharesSums(j *job.Job) bool { return j.Rule == job.Crash || j.Rule.Signed() && j.Liars == 0 }

// KeepsSums reports whether a saved piece may rest on one read and a weak sum. That sum must then outlast a restart, though the vault hides it.
func KeepsSums(j *job.Job) bool {
	return SharesSums(j) || j.Rule == job.Direct && len(j.SealPages) == 0
}

// HasWeakSum reports whether a file has a sum that another peer may lack. A presumed one is in the listing, for all to see.
func HasWeakSum(f dataset.File) bool {
	return f.Size > 0 && f.Checksum.Known() && !f.Checksum.Trusted() && !f.Checksum.Presumed()
}

// WeakSums returns those of a job.
func WeakSums(j *job.Job) HeardSums {
	h := HeardSums{j.ID, map[int]dataset.Checksum{}}
	for n, f := range j.Files.All() {
		if HasWeakSum(f) {
			h.Sums[n] = f.Checksum
		}
	}
	return h
}

// NewTo returns those of the sums that a job lacks.
func (h HeardSums) NewTo(j *job.Job) map[int]dataset.Checksum {
	sums := maps.Clone(h.Sums)
	maps.DeleteFunc(sums, func(n int, sum dataset.Checksum) bool {
		return h.Job != j.ID || n < 0 || n >= j.Files.Len() || j.Files.At(n).Checksum.Known() || !sum.Known() || sum.Trusted() || sum.Presumed()
	})
	return sums
}
