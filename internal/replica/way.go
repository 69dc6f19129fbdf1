package replica

import (
	"context"
	"errors"
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/legacy"
	"mete/internal/state"
	"mete/internal/store"
)

// This file decides whether a run may go on with the journal that is at its output. It may if that was judged for the
// run's own terms, or is that of a finished copy whose every piece the facts uphold. Any other journal is archived.

// A way is how a run begins.
type way struct {
	storedAs *job.Job
	terms    depot.Judgement
	finished bool // it goes on with a published copy
	strays   []string
	marks    depot.Marks // that the job gains with that copy
}

func makeWay(ctx context.Context, out string, j *job.Job, p depot.Policy) (w way, err error) {
	if err := legacy.Convert(out); err != nil {
		return w, err
	} else if err := reclaimReplaced(ctx, out); err != nil {
		return w, err
	} else if err := store.FinishPublish(nil, out, p.Output); err != nil {
		return w, err
	}
	log, err := facts.Scan(state.At(disk.OS, out), nil)
	if err != nil {
		return w, err
	}
	w.storedAs, w.terms = j, depot.JudgementOf(j, p, log.Retractions)
	if depot.PublishedUnlike(out, j) { // which spares the memory for a second list of files
		return w, state.Bytes(state.LastNight).Remove(out)
	}
	last, err := Recover(ctx, out)
	if last == nil || err != nil {
		return w, err
	} else if last.Published() {
		err = state.Bytes(state.LastNight).Remove(out)
	} else {
		err = last.Reclaim(ctx)
	}
	own := last.storeID == j.ID
	stays := own && (last.judged == w.terms || last.blank)
	if err == nil && !stays && last.Published() && last.hasPiecesFor(j) {
		if stays, w.marks, err = last.upheld(ctx, j, p); stays && !own {
			w.storedAs = last.host()
		}
	}
	switch {
	case err != nil || !stays && !own: // the store archives another job as it opens
		return w, err
	case !stays:
		return w, store.Archive(nil, out, p.Output)
	case !last.Published():
		return w, nil
	}
	w.finished, w.strays = true, last.strays()
	return w, last.dropFalseRepairs(ctx)
}

// Serves reports whether the finished copy at out is another job's, which Import would have j serve as it stands. A new seed,
// roster or release makes a new job of the same data, and then no file moves, and an analysis that is running there sees nothing.
func Serves(ctx context.Context, out string, j *job.Job, p depot.Policy) bool {
	if !depot.PublishedAlike(out, j) || legacy.Convert(out) != nil {
		return false
	}
	r, _ := Find(out)
	if r == nil || !r.Published() || !r.hasPiecesFor(j) {
		return false
	}
	upheld, _, _ := r.upheld(ctx, j, p)
	return upheld
}

func (r *Replica) hasPiecesFor(j *job.Job) bool {
	if r.storeID == j.ID {
		return dataset.Tag(r.Job.Files) == dataset.Tag(j.Files) || j.HasPiecesOf(r.Job)
	}
	return j.HasPiecesOf(r.Job) && !depot.HasUnreadableFile(r.out, r.Job)
}

// host returns the job under whose name the copy is stored.
func (r *Replica) host() *job.Job {
	host := *r.Job
	host.StoreID = r.storeID
	return &host
}

var errNotUpheld = errors.New("the facts do not uphold a piece")

// upheld reports whether j may take each piece in the journal of this finished copy as settled, with no more votes. If so, it returns the marks that j must then have.
func (r *Replica) upheld(ctx context.Context, j *job.Job, p depot.Policy) (bool, depot.Marks, error) {
	h := newImporter(j, p, r.out, placesOf(r.out, nil, nil, true), true)
	defer h.close()
	err := h.learn()
	if err == nil {
		err = disk.Each(disk.OS, j.Files.Len(), func(fsys disk.FS, file int) error {
			if j.Files.At(file).Seal || j.Files.Size(file) == 0 || ctx.Err() != nil {
				return ctx.Err()
			}
			return h.auditFile(ctx, fsys, file, r)
		})
	}
	if errors.Is(err, errNotUpheld) {
		return false, depot.Marks{}, nil
	}
	return err == nil, h.marks, err
}

// auditFile needs no bytes where a fact has the very root that the journal has. The node then holds the bytes to that root.
func (h *importer) auditFile(ctx context.Context, fsys disk.FS, file int, copy *Replica) error {
	b, err := h.newFileImport(file)
	if err != nil {
		return err
	}
	defer b.close()
	sameSeal := h.job.Rule == job.Seal && copy.Job.Rule == job.Seal && slices.Equal(h.job.SealPages, copy.Job.SealPages)
	upholds := func(v facts.Verdict) bool {
		return v.Standing == facts.Settled && (v.Confirmed || !facts.Signs(h.job)) && !b.needsSum(v) ||
			v.Standing == facts.Provisional && !v.Guess && sameSeal // which has judged the journal's roots, and left older seals' facts as they were
	}
	for piece := b.first; piece < b.end; piece++ {
		root, e := copy.rootOf(file, piece), h.job.Layout.Extent(file, piece)
		if _, lost := copy.lost[piece]; lost || root == (dataset.Hash{}) {
			continue
		}
		roots := b.rootFacts(e)
		v := b.judge(roots, nil)
		if slices.ContainsFunc(roots, func(f facts.Fact) bool { return f.Hash != root }) || !upholds(v) {
			if err := b.findCandidates(ctx, fsys); err != nil {
				return err
			}
			x, err := b.assemble(b.newSpan(piece, piece+1), e)
			if err = errors.Join(err, b.refusal(x)); err != nil {
				return err
			} else if v = x.weakest(); v.Standing != facts.Settled || !v.Confirmed && facts.Signs(h.job) || h.job.ExtentRoot(e, x.data) != root {
				return errNotUpheld
			}
		}
		b.inherit(facts.Verdict{ByHash: v.ByHash})
	}
	return nil
}
