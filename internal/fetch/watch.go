package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/source"
)

const (
	// leastGap is the shortest time between two questions about the seal, or about the data.
	leastGap   = time.Second
	longestGap = 10 * time.Minute
	// longWait is how long a peer that has met no other job waits, before it asks whether the data has been replaced.
	longWait = 5 * time.Minute
)

// watchSeal returns the listing of a job that is to replace j, or nil when ctx ends.
//
// A stranger's word is never believed: it only prompts one small request. The core
// reports each peer once, so liars can prompt one each. After that the gaps double,
// for a seal that the stranger's cache shows sooner than this peer's.
func (f *Fetch) watchSeal(ctx context.Context, j *job.Job, strangers <-chan struct{}) *node.Listing {
	var again <-chan time.Time
	for gap := leastGap; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-strangers:
		case <-again:
			again = nil
			gap *= 2
		}
		if next := f.resealed(ctx, j); next != nil {
			return next
		}
		if again == nil {
			again = time.After(gap)
		}
		select {
		case <-ctx.Done():
		case <-time.After(leastGap):
		}
	}
}

// resealed returns a new listing if the data is as it was, but its seal makes another job than j.
func (f *Fetch) resealed(ctx context.Context, j *job.Job) *node.Listing {
	if !f.sealWatch.Prompted(ctx) {
		return nil
	}
	l, err := f.look(ctx)
	if err != nil || l.Data != f.listing.Data {
		return nil
	}
	r, err := f.resolve(ctx, l)
	if err != nil || r.Job.ID == j.ID {
		return nil
	}
	return &l
}

// watchData returns an error if the data is replaced while the peer waits, and nil when ctx ends.
//
// A change is otherwise found by a read, and a peer that waits reads nothing. One that only waits for late peers
// must cost no request, so it asks once it has met another job, or has waited for long. The gaps double, and
// nothing resets them, so liars can prompt only a few rounds. A peer that is done does not ask.
func (f *Fetch) watchData(ctx context.Context, listing node.Listing, waiting, met func() bool) error {
	pages := listing.Pages
	differs := func(page source.Page) bool {
		sum, err := f.Peer.Source.Peek(ctx, page)
		return err == nil && sum != page.Sum || errors.Is(err, source.ErrNotFound)
	}
	for gap, since := leastGap, time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(gap):
		}
		if !waiting() {
			since = time.Now()
			continue
		}
		if !met() && time.Since(since) < longWait {
			continue
		}
		gap = min(2*gap, longestGap)
		if !slices.ContainsFunc(pages, func(page source.Page) bool { return waiting() && differs(page) }) {
			continue
		}
		// A page may differ where the data does not, as between mirrors. Only a listing tells.
		switch l, err := node.Look(ctx, f.Peer.Source, f.Terms, f.Peer.Out, f.Peer.Log); {
		case ctx.Err() != nil || !waiting():
		case l.Data == listing.Data:
			pages = l.Pages
		case l.Data != dataset.Hash{} || errors.Is(err, source.ErrNotFound):
			return fmt.Errorf("%w while this peer waited; run again to sync the new version", source.ErrChanged)
		}
	}
}

// waitAtCeiling is for a peer that has no read left for the seal. It waits as one with no read left for the data
// does: until it is stopped, gives way, or finds the data replaced. With no job it can meet nobody, so it asks from the start.
func (f *Fetch) waitAtCeiling(ctx context.Context, l node.Listing, why error) error {
	f.capped.Store(true)
	f.report(node.Event{Event: "waiting", Reason: why.Error()})
	return cmp.Or(f.watchData(ctx, l, f.capped.Load, f.capped.Load), fmt.Errorf("stopped before it was done: %w", why))
}
