package replica

import (
	"slices"
	"sync"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/state"
)

// restate gives a base's files the versions that j has for them, where release dea0d410 had another name for that very version.
func (r *Replica) restate(j *job.Job, p depot.Policy) {
	var files []dataset.File
	finder := sync.OnceValue(func() func(string) (int, bool) { return dataset.NewIndex(r.Job.Files).Finder() })
	recorded := sync.OnceValue(func() time.Time {
		at, _ := state.Bytes(state.Job).Written(r.out) // if that is unknown, nothing is older
		return time.Unix(0, at).Add(p.VaultAhead)
	})
	retimed := sync.OnceValue(r.retimed)
	for _, f := range j.Files {
		reread := f.Timed && retimed()[f.Name] == f.Written
		mayBeRenamed := f.Dated && !f.Seal && p.FormerVersion != nil
		if !mayBeRenamed && !reread && (!f.Timed || f.HiddenWrite() == 0) {
			continue
		}
		old, ok := finder()(f.Name)
		if !ok {
			continue
		}
		was := r.Job.Files[old]
		renamed := mayBeRenamed && was.Size == f.Size && was.Version != f.Version && was.Version == p.FormerVersion(f)
		if !renamed && !(reread && was.SameByETag(f)) && !notWrittenSince(recorded(), was, f) {
			continue
		}
		if files == nil {
			files = slices.Clone(r.Job.Files)
		}
		files[old].Version, files[old].Written = f.Version, f.Written
		if failed, ok := r.mismatched[f.Name]; ok {
			failed.Version, failed.Written = f.Version, f.Written
			r.mismatched[f.Name] = failed
		}
	}
	if files != nil {
		restated := *r.Job
		restated.Files, r.Job = files, &restated
	}
}

// notWrittenSince is for an object whose record has no time of writing. An overwrite can be backdated, so the store's sum must name the old bytes too.
func notWrittenSince(recorded time.Time, was, is dataset.File) bool {
	return was.Written == 0 && is.Timed && int64(is.Written) < recorded.Unix() &&
		was.SameByETag(is) && was.ModTime == is.ModTime && is.Checksum.Known() && was.Checksum == is.Checksum
}
