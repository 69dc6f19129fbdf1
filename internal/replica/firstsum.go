package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/store"
)

// A file that is left to its reader has none if it is saved already. If it was saved with no sum, the importer does
// the reader's part. That comes before the job, so a damaged file is neither signed nor served, and needs no verdict undone.

// failsFirstSum reports whether a whole file, open as from, fails the presumed sum that it now has, and the vault stands by that.
func (r *Replica) failsFirstSum(old int, from io.ReaderAt, is dataset.File, confirm depot.ConfirmSum) (bool, error) {
	if !r.hasWhole(old) || r.passes(old, from, is.Checksum) {
		return false, nil
	}
	actual, err := confirm(is)
	return err == nil && actual.Known() && !r.passes(old, from, actual), err
}

// asking is how many files anyFailsFirstSum asks the vault about at once.
const asking = 16

// anyFailsFirstSum is failsFirstSum for all the files of j, which has this job's name. That does not cover weak sums.
func (r *Replica) anyFailsFirstSum(ctx context.Context, j *job.Job, confirm depot.ConfirmSum) (bool, error) {
	found := errors.New("a file fails")
	group, searching := errgroup.WithContext(ctx)
	group.SetLimit(asking)
	for _, file := range j.GainedSums(r.Job) {
		group.Go(func() error {
			if _, ok, err := present(r.path(file)); !ok || searching.Err() != nil {
				return err
			}
			from, err := store.OpenSaved(r.out, r.path(file))
			if errors.Is(err, fs.ErrPermission) { // so it will be fetched again
				return nil
			} else if err != nil {
				return err
			}
			defer from.Close()
			fails, err := r.failsFirstSum(file, from, j.Files[file], confirm)
			if err = cmp.Or(from.Outage(), err); err == nil && fails {
				return found
			}
			return err
		})
	}
	if err := group.Wait(); err != found {
		return false, cmp.Or(err, ctx.Err())
	}
	return true, nil
}
