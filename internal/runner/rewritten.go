package runner

import (
	"context"
	"errors"
	"slices"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/resolve"
)

// A time of writing may be part of a job's name. So a member that starts after the same bytes were uploaded again has
// another job than the peers that stay for it. They join it, and the fleet reads those objects again.

// ErrRewritten ends a Run that follows the vault, as ErrResealed does.
var ErrRewritten = errors.New("some objects were written again under their ETags; joining the peers that have seen that")

// awaitRewrite returns a listing whose files differ from j's only in their times of writing, or nil when ctx ends.
// It asks the vault only once it is prompted, and then at doubling gaps, so liars can prompt only a few looks.
func (r *Runner) awaitRewrite(ctx context.Context, j *job.Job, prompted func() bool) *resolve.Listing {
	timed := slices.ContainsFunc(j.Files, func(f dataset.File) bool { return f.Timed })
	alike := func(a, b dataset.File) bool { return a.Name == b.Name && a.SameByETag(b) }
	for gap := leastGap; timed && backoff.Sleep(ctx, gap) == nil; {
		if !prompted() {
			continue
		}
		gap = backoff.Doubled(gap, Never, 1)
		l, err := r.Look(ctx)
		if err == nil && l.Seal == nil && slices.EqualFunc(l.Files, r.Listing.Files, alike) && !slices.EqualFunc(l.Files, r.Listing.Files, dataset.File.Same) {
			return &l
		}
	}
	<-ctx.Done()
	return nil
}
