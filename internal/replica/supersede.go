package replica

import (
	"cmp"
	"errors"
	"maps"
	"path"
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/state"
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
	for f := range j.Files.Values() {
		if !f.Seal && f.Size > 0 {
			set[keyOfFile(f)] = true
		}
	}
	return set
}

// without returns the files that a job does not have.
func (s fileSet) without(j *job.Job) fileSet {
	rest := maps.Clone(s)
	for f := range j.Files.Values() {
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
	for file, f := range r.Job.Files.All() {
		if !f.Seal && f.Size > 0 && !set[keyOfFile(f)] && (r.holdsAny(file) || unsynced[file]) && exists(r.path(file)) {
			return true
		}
	}
	return false
}

// keptUnfinished is how many of the latest unfinished jobs stay though they hold nothing more. A job that comes back takes its count of reads and its seal's table from there.
const keptUnfinished = 3

// redundant returns the older unfinished jobs that hold nothing which the job lacks. Each would add the reading of its whole list of files to every later start.
func (h *importer) redundant(bases []*Replica) (jobs []store.ArchivedJob) {
	if h.log == nil { // their facts and retractions have not been taken in this run
		return nil
	}
	bases = slices.DeleteFunc(slices.Clone(bases), (*Replica).Published)
	for base := range unfinished(bases[min(len(bases), keptUnfinished):]) {
		if !base.Finished() && h.hasAllOf(base) {
			jobs = append(jobs, store.ArchivedJob{Out: base.out})
		}
	}
	return jobs
}

// hasAllOf reports whether the job has, whole and in the same version, every file of which an unfinished job has saved anything.
func (h *importer) hasAllOf(base *Replica) bool {
	loose, err := depot.LooseBytes(base.Job, base.out)
	unsynced, find := base.unsyncedFiles(), dataset.NewIndex(h.job.Files).Finder()
	for old, was := range base.Job.Files.All() {
		if was.Seal || !base.holdsAny(old) && !unsynced[old] && loose[old] == nil {
			continue
		}
		file, ok := find(was.Name)
		if !ok || !was.Same(h.job.Files.At(file)) || h.lacksFile(file) || h.guessed.Has(file) || h.mayDiffer(file, base, old) {
			return false
		}
		// A file that is not settled is on no record unless its whole pack has come.
		piece, _ := h.job.Layout.FilePieces(file)
		if !h.held[piece] && !h.members.of(file).settled && !slices.ContainsFunc(h.places, func(p *place) bool { return p.Published() && p.record().listed.Has(file) }) {
			return false
		}
	}
	return err == nil
}

// mayDiffer reports whether an unfinished job may have settled other bytes of a file than the job has taken, as when a vault keeps an ETag.
func (h *importer) mayDiffer(file int, base *Replica, old int) bool {
	layout := h.job.Layout
	if !h.job.HashesFileLike(file, base.Job, old) || h.job.Files.At(file).Checksum != base.Job.Files.At(old).Checksum {
		return true
	}
	first, end := layout.FilePieces(file)
	oldFirst, _ := base.Job.Layout.FilePieces(old)
	for nth, root := range h.store.Roots(first, end) {
		if layout.Packed(file) {
			root = cmp.Or(h.members.of(file).root, h.packs[root].Root(h.job, nthExtent(layout, file, first)))
		}
		if was := base.rootOf(old, oldFirst+nth); was != (dataset.Hash{}) && was != root {
			return true
		}
	}
	return false
}

// dropJobs removes some archived jobs, once the import is durable. One that cannot be removed stays for the next.
func dropJobs(out string, jobs []store.ArchivedJob, p store.Policy) {
	for _, job := range jobs {
		if ours, err := stagedNames(job.Out, out); err == nil && store.SalvageArchived(out, job, p, ours) == nil {
			_ = disk.RemoveAll(state.Fenced(out), state.Dir(job.Out))
		}
	}
}
