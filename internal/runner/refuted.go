package runner

import (
	"context"
	"sync"
	"time"

	"mete/internal/event"
	"mete/internal/resolve"
)

// refutedLinger is the longest that a node serves a job which a stale cache has failed, so that the other peers find that out too.
const refutedLinger = 30 * time.Second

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
			if l, err := looker.Look(ctx); err == nil && l.Bypassed() {
				looker.Peer.Log.Warn("a cache has the last version of some files; going on with the versions from past it")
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
