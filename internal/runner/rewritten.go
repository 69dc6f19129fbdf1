package runner

import (
	"context"
	"errors"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/resolve"
)

// A time of writing may be part of a job's name. So a node that starts after the same bytes were uploaded again has
// another job than the peers that stay for it. They join it, and the fleet reads those objects again.

// ErrRewritten ends a Run that follows the vault, as ErrResealed does.
var ErrRewritten = errors.New("some objects were written again under their ETags, or are now described otherwise; joining the peers that have seen that")

// awaitRewrite returns what rewritten finds, once n may move to that, or nil when ctx ends.
// Each other version that n meets prompts a look, which is followed up since a listing may lag. Both kinds of gap double, so liars can prompt only a few looks.
func (r *Runner) awaitRewrite(ctx context.Context, j *job.Job, n *node.Node) *resolve.Listing {
	var looked time.Time
	known, prompts, followUps := 0, 0, 0
	due := func(earlier int) bool { return time.Since(looked) >= backoff.Doubled(leastGap, Never, earlier) }
	for backoff.Sleep(ctx, leastGap) == nil {
		switch count := n.VersionsWorthJoining(); {
		case count > known && due(prompts):
			known, prompts, followUps = count, prompts+1, 1
		case count > 0 && due(followUps):
			followUps++
		default:
			continue
		}
		if l := r.rewritten(ctx, j); l != nil && n.MayReadAnew(ctx) {
			return l
		}
		looked = time.Now()
	}
	return nil
}

// rewritten looks at the vault again, if times of writing are part of j's name. It returns the listing if only those have changed.
func (r *Runner) rewritten(ctx context.Context, j *job.Job) *resolve.Listing {
	if !j.Files.ContainsFunc(func(f dataset.File) bool { return f.Timed }) {
		return nil
	}
	l, err := r.Look(ctx)
	if err != nil || l.Seal != nil || !r.hasSameETags(l) || l.Files.EqualFunc(r.Listing.Files, dataset.File.Same) {
		return nil
	}
	return &l
}

func (r *Runner) hasSameETags(l resolve.Listing) bool {
	return l.Files.EqualFunc(r.Listing.Files, func(a, b dataset.File) bool { return a.Name == b.Name && a.SameByETag(b) })
}
