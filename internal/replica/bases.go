package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/source"
	"mete/internal/state"
	"mete/internal/store"
)

// This file finds a job's bases, the earlier jobs that it can import from. To overlook a base means paying the
// vault again for its bytes, so a base is skipped only if its record is absent or damaged.

// Find is Open for an output that may have no record, in which case it returns nil.
func Find(out string) (*Replica, error) { return find(out, "") }

func find(out, publishedAt string) (*Replica, error) {
	r, err := load(out, publishedAt)
	if err != nil && !disk.Missing(err) && !errors.Is(err, depot.ErrBadRecord) {
		return nil, fmt.Errorf("can't read what is saved of %s, which is kept for the next try: %w", out, err)
	}
	return r, nil
}

// Recover is Find for the holder of the output's lock. It gives a finished copy a new receipt, if that has been lost.
func Recover(ctx context.Context, out string) (*Replica, error) {
	r, err := Find(out)
	if r == nil || r.Finished() || !r.hasAll() {
		return r, err
	}
	if reissued, err := store.Reissue(r.out, r.storeID, r.Job.Files); err != nil || !reissued {
		return r, err
	}
	if r, err = Find(out); r == nil {
		return nil, err
	}
	return r, r.Reclaim(ctx)
}

// hasAll reports whether every piece of the dataset is settled, and it has some.
func (r *Replica) hasAll() bool {
	for file, f := range r.Job.Files {
		if !r.hasWhole(file) && !f.Seal {
			return false
		}
	}
	return len(r.settled) > 0
}

// makeWay readies the last job at out to be resumed, or to be archived if it is another than j.
// It returns that job, if there is one, and again as resumed if it is j, and finished.
func makeWay(ctx context.Context, out string, j *job.Job, p depot.Policy) (last, resumed *Replica, err error) {
	if err := reclaimReplaced(ctx, out); err != nil {
		return nil, nil, err
	}
	if err := store.FinishPublish(nil, out, p.Output); err != nil {
		return nil, nil, err
	}
	if last, err = Recover(ctx, out); last == nil || err != nil {
		return nil, nil, err
	}
	if err := last.checkHost(j, p, nil); err != nil {
		return nil, nil, err
	}
	if last.Published() {
		err = lastNight.Remove(out)
	} else {
		err = last.Reclaim(ctx)
	}
	damaged := false
	if err == nil && last.Job.ID == j.ID {
		damaged, err = last.anyFailsFirstSum(ctx, j, p.ConfirmSum)
	}
	switch {
	case err != nil || last.Job.ID != j.ID:
		return last, nil, err
	case damaged || last.refuted() || last.outlivesSum(j, p): // it begins again, as the importer of no more than it can prove
		return last, nil, store.Archive(nil, out, p.Output)
	case !last.Published():
		return last, nil, nil
	}
	return last, last, last.dropFalseRepairs(ctx)
}

// dropFalseRepairs is for a published job that is resumed. What is on its stage counts as a repair, and is
// preferred to the output. But a restore from backup can bring back the stage of an older sync.
func (r *Replica) dropFalseRepairs(ctx context.Context) error {
	both := r.withRepairs()
	if len(both) == 1 {
		return nil
	}
	repairs, output := both[0].newStoredReader(false), r.newStoredReader(false)
	for file, f := range r.Job.Files {
		_, staged, err := present(repairs.path(file))
		if staged && !f.Seal && !repairs.matches(ctx, file) && output.matches(ctx, file) {
			err = state.Fenced(r.out).Remove(repairs.path(file))
		}
		if err != nil {
			return err
		}
	}
	return r.Reclaim(ctx) // a restored file that is replaced all the same is no user's work
}

// strays returns what a published output holds besides its dataset, by name, apart from folders.
func (r *Replica) strays() (names []string) {
	var mu sync.Mutex
	ours := dataset.NewIndex(r.Job.Files)
	_ = disk.WalkReachable(disk.OS, r.root, func(_ disk.FS, name string, info disk.Info) error {
		if !info.Type.IsDir() && !ours.Has(name) {
			mu.Lock()
			defer mu.Unlock()
			names = append(names, name)
		}
		return nil
	})
	slices.Sort(names)
	return names
}

// before returns the jobs that have been archived beside an output, newest first. The older unfinished ones are closed.
func before(out string) (bases []*Replica, err error) {
	jobs, err := store.Archived(out)
	if err != nil {
		return nil, err
	}
	for i := 1; i < len(jobs); i++ { // a copy that spared a job counts as older than that job
		if jobs[i-1].Stands && jobs[i].Spared {
			jobs[i-1], jobs[i] = jobs[i], jobs[i-1]
		}
	}
	open := 0
	for _, earlier := range jobs {
		publishedAt := ""
		if earlier.Stands {
			publishedAt = out
		}
		r, err := find(earlier.Out, publishedAt)
		switch {
		case err != nil:
			return nil, err
		case r == nil:
		case earlier.Stands:
			bases = append(bases, r.withRepairs()...)
		case open < openJobs:
			bases, open = append(bases, r), open+1
		default:
			bases = append(bases, r.close())
		}
	}
	last, err := recall(out)
	if last != nil {
		bases = append(bases, last)
	}
	return bases, err
}

// withRepairs makes two bases of a published job that has files under repair: those, and the output.
func (r *Replica) withRepairs() []*Replica {
	repairs := *r
	repairs.phase, repairs.root = refetching, state.StagePath(r.out)
	if _, err := disk.OS.Stat(repairs.root); !r.Published() || disk.Missing(err) {
		return []*Replica{r}
	}
	return []*Replica{&repairs, r}
}

// Last returns the copy that stands at an output, or else the job that is under way there, or nil.
func Last(out string) *Replica { return lastBy(Open, out) }

// lastBy takes no lock, so it looks in the order in which a record moves: in place, leaving, archived, and superseded by the one in place.
func lastBy(open func(string) (*Replica, error), out string) *Replica {
	last, _ := open(out)
	out, err := state.Locate(out)
	if err != nil || last != nil && last.Published() {
		return last
	}
	if leaving := store.Leaving(out); leaving != "" {
		if r, _ := find(leaving, out); r != nil && len(r.settled) > 0 {
			return r
		}
	}
	bases, _ := before(out)
	if at := slices.IndexFunc(bases, (*Replica).Published); at >= 0 && exists(out) {
		return bases[at]
	}
	last, _ = open(out)
	return last
}

// All returns each job that is on record beside an output and can be read, newest first.
func All(out string) (jobs []*Replica) {
	if last, _ := Open(out); last != nil {
		jobs = append(jobs, last)
	}
	if out, err := state.Locate(out); err == nil {
		earlier, _ := before(out)
		jobs = append(jobs, earlier...)
	}
	return jobs
}

// checkHost refuses to take a file for the one that another host had, if only an ETag that is
// no hash says so. To read it afresh instead would make a peer pay for moving to a true mirror.
// lacks, if not nil, reports whether j still needs a file.
func (r *Replica) checkHost(j *job.Job, p depot.Policy, lacks func(file int) bool) error {
	if p.Mirror || r.host == "" || p.HasHost(r.host) || len(j.SealPages) > 0 {
		return nil
	}
	for _, pair := range pairs(j, r) {
		if lacks != nil && !lacks(pair.file) {
			continue
		}
		begun := r.holdsAny(pair.old) || r.Job.ID == j.ID // which would resume its parts too
		if f := j.Files[pair.file]; begun && !f.Checksum.Trusted() && !source.VersionIsUnique(f) {
			evidence := "its time and size say"
			if !source.VersionIsMtime(f) {
				evidence = "an ETag that is no hash says"
			}
			return fmt.Errorf("%s was read from %s, and only %s that %s has the same file; "+
				"give --canonical with the data's usual path if that is a mirror, or with a new name if it is not", f.Object, r.host, evidence, p.Host)
		}
	}
	return nil
}

// present returns what is at a base's path, or nothing if the base has lost it.
func present(path string) (info disk.Info, ok bool, err error) { return presentIn(disk.OS, path) }

func presentIn(fsys disk.FS, path string) (info disk.Info, ok bool, err error) {
	info, err = fsys.Stat(path)
	if disk.Missing(err) {
		return info, false, nil
	}
	return info, err == nil && info.Type == 0, err
}
