package replica

import (
	"context"
	"slices"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/state"
	"mete/internal/store"
)

// Where a disk can hide a write, each file that leaves the output is hashed first. That is just before the new copy
// is published, when a second list of files would be a night's peak. So the import keeps the roots of those files alone.

// outgoing returns a published copy cut down to the files that j cannot share with it. That serves only for reclaimAlone.
// It returns nil if they are many, or if their roots depend on the other files.
func (r *Replica) outgoing(j *job.Job) *Replica {
	was := r.Job
	if was.OldPlaces || was.PartSize != 0 {
		return nil
	}
	few := &Replica{Job: &job.Job{Spec: was.Spec}, phase: published, out: r.out, root: r.root, settled: map[int]dataset.Hash{}}
	few.Job.Files = nil
	find := dataset.NewIndex(j.Files).Finder()
	for old, f := range was.Files {
		if file, stays := find(f.Name); f.Seal || !f.Mode.IsRegular() || stays && f.Size > 0 && f.Same(j.Files[file]) && f.ModTime == j.Files[file].ModTime {
			continue
		} else if len(few.Job.Files) > len(was.Files)/8 {
			return nil
		}
		few.Job.Files = append(few.Job.Files, f)
		for _, root := range r.roots(old) {
			few.settled[len(few.settled)] = root
		}
	}
	var err error
	if few.Job.Layout, err = dataset.NewLayout(few.Job.Files, was.ChunkSize, was.PieceChunks); err != nil || few.Job.Layout.Pieces() != len(few.settled) {
		return nil
	}
	return few
}

// reclaimAlone is Reclaim for what outgoing has returned. It reports false, and does nothing, if that copy has been replaced or another file is in doubt.
func (r *Replica) reclaimAlone(ctx context.Context) (bool, error) {
	archived, _ := store.Archived(r.root)
	if !slices.Contains(archived, store.ArchivedJob{Out: r.out, Stands: true}) || !store.UntouchedBut(r.root, dataset.NewIndex(r.Job.Files).Has) {
		return false, nil
	}
	return true, r.Reclaim(ctx)
}

// outgoingOf is outgoing for the copy that stands at an output, on a disk that needs that.
func outgoingOf(out string, own []*Replica, j *job.Job) *Replica {
	if at := slices.IndexFunc(own, (*Replica).Published); at >= 0 && disk.OS.HidesWrites(state.Dir(out)) {
		if r, _ := own[at].open(); r != nil {
			return r.outgoing(j)
		}
	}
	return nil
}
