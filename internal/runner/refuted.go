package runner

import (
	"context"
	"sync"
	"time"

	"mete/internal/backoff"
	"mete/internal/event"
	"mete/internal/node"
	"mete/internal/resolve"
)

// refutedLinger is the longest that a node serves a job which a stale cache has failed, so that the other peers find that out too.
const refutedLinger = 30 * time.Second

// doubtLimit is the longest that a node which has not failed spends on a look past the cache.
const doubtLimit = time.Minute

const pastCacheWarning = "a cache has the last version of some files; going on with the versions from past it"

// A refutation finds out whether a job has failed its checksums only because a cache gave its versions. See resolve.Listing.Refutable.
type refutation struct {
	mu      sync.Mutex // keeps events to one at a time
	look    sync.WaitGroup
	listing *resolve.Listing // from past the cache
	linger  *time.Timer
}

// watch returns a report that notes the node's failure for later looks. If the runner follows the vault, it makes such a look
// at once, and reports the failure only if that finds the same versions. Otherwise it calls stop when the node has lingered.
func (f *refutation) watch(ctx context.Context, t *try, stop func()) func(event.Event) {
	looker, inner := *t.Runner, t.peer.Report
	if !looker.Listing.Refutable() || t.place.StandsFor != "" {
		return inner
	}
	report := func(e event.Event) {
		f.mu.Lock()
		defer f.mu.Unlock()
		inner(e)
	}
	var lookedOrDone bool
	return func(e event.Event) {
		if e.Event != event.Failed || lookedOrDone || looker.Listing.NoteRefuted(looker.Home) != nil || !looker.Follow {
			lookedOrDone = lookedOrDone || e.Event == event.Done
			report(e)
			return
		}
		lookedOrDone = true
		f.look.Go(func() {
			if l, err := looker.Look(ctx); err == nil && l.Bypassed() && l.Data != looker.Listing.Data {
				looker.Peer.Log.Warn(pastCacheWarning)
				f.listing, f.linger = &l, time.AfterFunc(refutedLinger, stop)
			} else {
				report(e)
			}
		})
	}
}

// conclude is called once the node has stopped. It adds the listing from past the cache to the findings, if there is one and nothing else was found.
func (f *refutation) conclude(found *findings) {
	if f.look.Wait(); f.listing != nil {
		if f.linger.Stop(); *found == (findings{}) {
			found.rewritten = f.listing
		}
	}
}

// awaitSplit returns once a node that has met another job should unite with it, or has found that only its cache keeps it apart, or ctx ends.
//
// An unfinished node looks past its cache before it unites, or when it is deserted. The others may have got past it already,
// and would not fail this job with it. In the united job, its old bytes would fail it alone, and release those that stay for it.
func (r *Runner) awaitSplit(ctx context.Context, n *node.Node, events *events) (split bool, past *resolve.Listing) {
	inDoubt := r.Follow && r.Listing.Refutable() && !r.Listing.Bypassed()
	for !split && backoff.Sleep(ctx, leastGap) == nil {
		if split = n.ShouldUnite(); !inDoubt || events.wasDone.Load() || !split && !n.Status().Deserted {
			continue
		}
		inDoubt = false
		looking, stop := context.WithTimeout(resolve.DoubtingCache(ctx), doubtLimit)
		l, err := r.Look(looking)
		if stop(); err == nil && l.Bypassed() && !l.HasOtherChecksums(r.Listing) && !events.wasDone.Load() {
			r.Peer.Log.Warn(pastCacheWarning)
			return false, &l
		}
		split = n.ShouldUnite() // as of now
	}
	return split, nil
}
