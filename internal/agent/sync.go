package agent

import (
	"context"
	"errors"
	"time"

	"mete/internal/backoff"
	"mete/internal/event"
	"mete/internal/node"
	"mete/internal/protocol/step"
	"mete/internal/runner"
	"mete/internal/source"
)

// longestRetry caps the wait between attempts at a job. Each may cost a few
// reads, so one that can never succeed must not be tried often. After a mismatch, or
// on a bad disk, each may cost a whole share, so there the wait goes on doubling.
const longestRetry = time.Hour

// failedPatiences is how long an agent that has found the hash wrong serves others, who need it to find that too.
const failedPatiences = 10

// errWithdrawn ends a sync at once, since the job that takes its place may be a whole outage away, and liars could use that time.
var errWithdrawn = errors.New("the seed has been replaced, so the sync under the old one stops; what is saved will be kept")

// withdrawn reports whether the operator has replaced the seed of an observation.
func (a *agent) withdrawn(ctx context.Context, s *observation) bool {
	_, terms, err := a.Load(ctx)
	return err == nil && terms.Seed != s.terms.Seed
}

// awaitSeed reports whether the seed of an observation was put back before ctx ended. Files that cannot be loaded do not show that.
func (a *agent) awaitSeed(ctx context.Context, s *observation) bool {
	for {
		if _, terms, err := a.Load(ctx); err == nil && terms.Seed == s.terms.Seed {
			return true
		}
		if backoff.Sleep(ctx, a.Every) != nil {
			return false
		}
	}
}

// sync syncs and serves one version until ctx ends, whatever goes wrong.
func (a *agent) sync(ctx context.Context, s *observation) {
	peer := s.peer
	for wait := a.Every; ; wait *= 2 {
		err := a.attempt(ctx, peer, s)
		if ctx.Err() != nil {
			return
		}
		peer.Began = time.Time{} // the next attempt may follow a done
		if errors.Is(err, errWithdrawn) {
			if a.Log.Warn(err.Error()); !a.awaitSeed(ctx, s) {
				return
			}
			wait /= 2
			continue
		}
		if errors.Is(err, errMoved) {
			a.Log.Warn(err.Error())
			wait /= 2
			continue
		}
		mismatch, isMismatch := errors.AsType[node.MismatchError](err)
		var urged chan struct{} // nil where a try is dear, or needs the others
		if !isMismatch && !errors.Is(err, step.ErrBadDisk) {
			wait, urged = min(wait, max(longestRetry, a.Every)), a.again
		}
		select {
		case <-a.again: // from before the failure
		default:
		}
		pause := wait
		if mismatch.Rest > 0 {
			wait, pause = together(time.Now(), a.Every, wait, mismatch.Rest)
		}
		if errors.Is(err, source.ErrChanged) {
			a.Log.Info("the version changed in mid-sync; what is unchanged will be kept")
			poke(a.stale)
		} else {
			a.Log.Error("the sync failed", "err", err, "retry_in", pause)
		}
		a.Report(event.Event{Event: event.Failed, Reason: err.Error()})
		for again := true; again; again = errors.Is(err, errAway) && errors.Is(a.versions.check(), errAway) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(pause):
			case <-urged:
			}
		}
		if fresh, _, err := a.Load(ctx); err == nil {
			peer.Source = fresh.Source // the credentials may have been renewed
		}
	}
}

// together times the next try after a mismatch that the fleet did not see out. One that an agent makes alone fails, and so does
// one that meets another's last. So it rests, and then begins at a multiple of the wait, by the clock. The waits
// double from one Every, so the multiples of a longer one are those of a shorter too, and agents that are out of step meet again.
func together(now time.Time, every, wait, rest time.Duration) (longer, pause time.Duration) {
	for longer = every; longer < max(wait, rest); {
		longer *= 2
	}
	return longer, now.Add(rest).Truncate(longer).Add(longer).Sub(now).Round(time.Millisecond)
}

// attempt syncs and serves a release. It returns only with an error, or when ctx has ended.
func (a *agent) attempt(ctx context.Context, peer node.Config, s *observation) error {
	if err := a.versions.rejoin(); err != nil {
		return err
	}
	a.versions.noteDisk()
	peer.Linger, peer.FailedLinger, peer.Log = node.Forever, failedPatiences*peer.Patience, a.Log
	peer.Report = func(e event.Event) {
		if a.Report(e); e.Event == event.Mismatch {
			poke(a.strangers)
		}
	}
	r := runner.Runner{Peer: peer, Terms: a.versions.billed(s.terms), Listing: s.listing, Home: a.versions.locked(), Start: a.Start,
		Target: &target{agent: a, release: s}}
	err := r.Run(ctx)
	if away := a.versions.check(); err != nil && errors.Is(away, errAway) { // which is then the cause
		return away
	}
	return err
}
