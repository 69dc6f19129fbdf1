package replica

import (
	"cmp"
	"iter"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/verify"
)

// Each release that is begun and not finished leaves an archived job, and there may be any number of them. So only the
// newest keep their lists of files in memory. The others are closed, and are opened one at a time when their files are needed.

// openJobs is how many unfinished jobs stay open.
const openJobs = 2

// A closure is what a closed job remembers in place of its files.
type closure struct {
	bytes    int64    // in its dataset
	suspects []string // see Replica.suspects
}

// close returns a stand-in that lists no files. It keeps all that tells against other jobs' pieces.
func (r *Replica) close() *Replica {
	was := r.Job
	j := &job.Job{Spec: was.Spec, ID: was.ID, Layout: new(dataset.Layout), Faulty: was.Faulty, Liars: was.Liars, AtRisk: was.AtRisk}
	j.Files = nil
	return &Replica{Job: j, phase: r.phase, out: r.out, root: r.root, mismatched: r.mismatched, vaultSums: r.vaultSums, exposed: r.exposed,
		testimony: verify.Testimony{Refuted: r.testimony.Refuted, Pardoned: r.testimony.Pardoned},
		closed:    &closure{was.Layout.Bytes(), r.suspects()}}
}

// suspects returns the files in which this job saw the vault contradict its seal.
func (r *Replica) suspects() (names []string) {
	if r.closed != nil {
		return r.closed.suspects
	}
	for _, piece := range r.testimony.Misfits {
		for _, file := range r.testimony.Suspects(r.Job, piece) {
			names = append(names, r.Job.Files[file].Name)
		}
	}
	return names
}

// datasetBytes is the size of the job's whole dataset.
func (r *Replica) datasetBytes() int64 {
	if r.closed != nil {
		return r.closed.bytes
	}
	return r.Job.Layout.Bytes()
}

// An opener goes through bases of which some may be closed.
type opener struct {
	err error // the first failure to open one. The caller must not go on as if that base had nothing
}

// each yields the bases, open. One that was closed should not be kept beyond its turn.
func (o *opener) each(bases []*Replica) iter.Seq[*Replica] {
	return func(yield func(*Replica) bool) {
		for _, base := range bases {
			if base.closed != nil {
				var err error
				base, err = Find(base.out)
				o.err = cmp.Or(o.err, err)
			}
			if base != nil && !yield(base) {
				return
			}
		}
	}
}
