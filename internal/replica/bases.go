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
	"mete/internal/state"
	"mete/internal/store"
)

// This file finds the jobs that are on record beside an output. A job is passed over only if its record is absent or damaged.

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
	for file, f := range r.Job.Files.All() {
		if !r.hasWhole(file) && !f.Seal {
			return false
		}
	}
	return len(r.settled) > 0
}

// dropFalseRepairs is for a published job that is resumed. What is on its stage counts as a repair, and is
// preferred to the output. But a restore from backup can bring back the stage of an older sync.
func (r *Replica) dropFalseRepairs(ctx context.Context) error {
	both := r.withRepairs()
	if len(both) == 1 {
		return nil
	}
	repairs, output := both[0].newStoredReader(false), r.newStoredReader(false)
	for file, f := range r.Job.Files.All() {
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

// before returns stand-ins for the jobs that have been archived beside an output, newest first.
func before(out string) (bases []*Replica, err error) {
	jobs, err := store.Archived(out)
	for i := 1; i < len(jobs); i++ { // a copy that spared a job counts as older than that job
		if jobs[i-1].Stands && jobs[i].Spared {
			jobs[i-1], jobs[i] = jobs[i], jobs[i-1]
		}
	}
	for _, earlier := range jobs {
		r := &Replica{out: earlier.Out, home: out, root: state.StagePath(earlier.Out)}
		if earlier.Stands {
			r.phase, r.root = published, out
		}
		bases = append(bases, r)
	}
	if exists(state.LastNight.In(state.Dir(out))) {
		bases = append(bases, &Replica{out: out, root: out, phase: published, recalled: true})
	}
	return bases, err
}

// withRepairs makes two bases of a published job that has files under repair: those, and the output.
func (r *Replica) withRepairs() []*Replica {
	repairs := *r
	repairs.phase, repairs.root = refetching, state.StagePath(r.out)
	if _, err := disk.OS.Stat(repairs.root); !r.Published() || r.recalled || disk.Missing(err) {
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
		if r, _ := bases[at].open(); r != nil {
			return r
		}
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

// present returns what is at a base's path, or nothing if the base has lost it.
func present(path string) (info disk.Info, ok bool, err error) { return presentIn(disk.OS, path) }

func presentIn(fsys disk.FS, path string) (info disk.Info, ok bool, err error) {
	info, err = fsys.Stat(path)
	if disk.Missing(err) {
		return info, false, nil
	}
	return info, err == nil && info.Type == 0, err
}
