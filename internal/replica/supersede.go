package replica

import (
	"errors"
	"maps"
	"path"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/store"
)

// A job that publishes removes the unfinished jobs before it, but only if it moves on from them. One that brings no
// new file does not: it may be the last release's command, or a narrower one, and the right command may follow.

// A fileSet holds versions of files, wherever in a tree they lie.
type fileSet map[uint64]bool

func keyOfFile(f dataset.File) uint64 {
	key := clue{size: f.Size, version: f.Version, base: path.Base(f.Object)}
	return key.hash()
}

func setOf(j *job.Job) fileSet {
	set := fileSet{}
	for _, f := range j.Files {
		if !f.Seal && f.Size > 0 {
			set[keyOfFile(f)] = true
		}
	}
	return set
}

// without returns the files that a job does not have.
func (s fileSet) without(j *job.Job) fileSet {
	rest := maps.Clone(s)
	for _, f := range j.Files {
		delete(rest, keyOfFile(f))
	}
	return rest
}

// markSpared tells the store which of the jobs that are archived beside out are to outlast j's Publish.
func markSpared(out string, j *job.Job, places []*place) error {
	var unfinished, finished []*Replica
	for _, p := range places {
		if p.Published() {
			finished = append(finished, p.Replica)
		} else if !p.Finished() {
			unfinished = append(unfinished, p.Replica)
		}
	}
	if len(unfinished) == 0 {
		return nil
	}
	wanted := setOf(j)
	brought, spared := wanted, map[string]bool{}
	unopened := openAll(finished, func(base *Replica) { brought = brought.without(base.Job) })
	unopened = errors.Join(unopened, openAll(unfinished, func(base *Replica) {
		spared[base.out] = !base.Finished() && len(brought.without(base.Job)) == 0 && base.holdsBeyond(wanted)
	}))
	jobs, err := store.Archived(out)
	if err = errors.Join(err, unopened); err != nil {
		return err
	}
	for _, earlier := range jobs {
		err = errors.Join(err, store.Spare(out, earlier, spared[earlier.Out]))
	}
	return err
}

// holdsBeyond reports whether a job has saved any of a file that is not in a set.
func (r *Replica) holdsBeyond(set fileSet) bool {
	unsynced := r.unsyncedFiles()
	for file, f := range r.Job.Files {
		if !f.Seal && f.Size > 0 && !set[keyOfFile(f)] && (r.holdsAny(file) || unsynced[file]) && exists(r.path(file)) {
			return true
		}
	}
	return false
}
