package agent

import (
	"context"
	"errors"
	"time"

	"github.com/dustin/go-humanize"

	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/replica"
	"mete/internal/source"
	"mete/internal/store"
)

// longestRetry caps the wait between attempts at a job. Each may cost a few
// reads, so one that can never succeed must not be tried often. After a mismatch
// each costs a whole share, so there the wait goes on doubling.
const longestRetry = time.Hour

// pursue syncs and serves one version until ctx ends, whatever goes wrong.
func (a *agent) pursue(ctx context.Context, s *sighting) {
	peer := s.peer
	for wait := a.Every; ; wait *= 2 {
		err := a.attempt(ctx, peer, s)
		if ctx.Err() != nil {
			return
		}
		if _, mismatch := errors.AsType[node.MismatchError](err); !mismatch {
			wait = min(wait, max(longestRetry, a.Every))
		}
		if errors.Is(err, source.ErrChanged) {
			a.Log.Info("the version changed in mid-sync; what is unchanged will be kept")
			poke(a.stale)
		} else {
			a.Log.Error("the sync failed", "err", err, "retry_in", wait)
		}
		a.Report(node.Event{Event: "failed", Reason: err.Error()})
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		if fresh, _, err := a.Load(ctx); err == nil {
			peer.Source = fresh.Source // the credentials may have been renewed
		}
	}
}

// attempt returns only with an error, or when ctx has ended.
func (a *agent) attempt(ctx context.Context, peer node.Config, s *sighting) (err error) {
	if peer.Resolved, err = node.Resolve(ctx, peer.Source, s.listing, s.terms, peer.Roster, a.shelf.locked()); err != nil {
		return err
	}
	v := a.shelf.place(peer.Job)
	began := time.Now()
	// A new version takes its owners and permissions from the one in use.
	peer.Policy.Like, peer.Policy.SetAside = a.shelf.path(a.shelf.current()), node.ReportAside(a.Report)
	if peer.Legacy, err = a.inherit(ctx, v, peer.Job, peer.Policy); err != nil {
		return err
	}
	// The others are doing the same, some on slower disks, and are silent until they finish.
	peer.Patience += time.Since(began)

	done := make(chan struct{}, 1)
	peer.Out, peer.Linger, peer.Log = a.shelf.path(v), node.Forever, a.Log
	peer.Base = peer.Policy.Like
	peer.Report = func(e node.Event) {
		a.Report(e)
		switch e.Event {
		case "done":
			poke(done)
		case "mismatch":
			poke(a.nudge)
		}
	}
	n, stopped, err := a.Start(peer)
	if err != nil {
		return err
	}
	defer stopped()
	ended := make(chan error, 1)
	defer background(ctx, func(ctx context.Context) { ended <- n.Run(ctx) })()
	for {
		select {
		case err := <-ended:
			return err
		case <-done:
			if err := a.switchTo(ctx, v, peer.Policy); err != nil {
				return err
			}
		}
	}
}

// inherit gives a version all that the others on the shelf have of it. Those
// that were left unfinished are then of no more use.
func (a *agent) inherit(ctx context.Context, v version, j *job.Job, p store.Policy) (node.Legacy, error) {
	var donors []*replica.Replica
	for _, other := range a.shelf.versions() {
		if other == v {
			continue
		}
		if donor, err := replica.Open(a.shelf.path(other)); err != nil {
			a.Log.Warn("cannot reuse an earlier version", "err", err)
		} else {
			// A link can't spread damage to a version that is the same data, or is about to go.
			donor.Linkable = a.HardLinks || other.data == v.data || a.Keep == 1
			donors = append(donors, donor)
		}
	}
	estate, err := replica.Inherit(ctx, a.shelf.path(v), j, p, donors)
	if err != nil {
		return node.Legacy{}, err
	}
	a.Log.Info("syncing", "version", v, "unchanged", humanize.Bytes(uint64(estate.Bytes)))
	a.prune(ctx, v, p)
	return estate.Legacy, nil
}

func (a *agent) switchTo(ctx context.Context, v version, p store.Policy) error {
	if err := a.shelf.setCurrent(v); err != nil {
		return err
	}
	a.prune(ctx, v, p)
	a.Log.Info("switched", "version", v)
	a.Report(node.Event{Event: "switched", Path: a.shelf.path(v)})
	poke(a.hook.due)
	return nil
}

func (a *agent) prune(ctx context.Context, working version, p store.Policy) {
	replica.Unlinking(a.shelf.path(working), func() {
		if err := a.shelf.prune(ctx, a.Keep, working, p); err != nil && ctx.Err() == nil {
			a.Log.Warn("could not remove an old version", "err", err)
		}
	})
}
