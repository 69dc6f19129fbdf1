package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/source"
)

// step looks at the vault, starts on what it finds once that has settled, and
// says when the next look is due, if one is.
func (a *agent) step(ctx context.Context) error {
	wasIdle := a.seen != nil && a.seen.same(a.syncing)
	a.beginLook()
	defer a.Turn.Look()()
	a.queued.version = nil
	s, err := a.observe(ctx)
	if err != nil {
		if a.roster != nil { // otherwise the operator's files failed to load, which says nothing of the vault
			a.seen = nil
		}
		return a.retry(err)
	}
	a.failing = 0
	// An outage can make a look last for days, and the operator may have withdrawn its seed meanwhile.
	if _, terms, err := a.Load(ctx); err != nil || terms.Seed != s.terms.Seed {
		a.lookAt(time.Now())
		return nil
	}
	// A tree is not listed in one instant, so only a second look shows that it stood still.
	again := s.sameVault(a.seen)
	if again {
		s.since = a.seen.since
	}
	if s.same(a.seen) {
		s.peer.Began = a.seen.peer.Began
	}
	if a.syncing != nil && a.syncing.terms.Seed == s.terms.Seed { // the seed has had its job, so its age now counts
		s.peer.Began = time.Time{}
	}
	a.seen = s.withoutFiles()
	if s.same(a.syncing) {
		a.Log.Info("listed the vault; nothing has changed")
		a.syncing.marker, a.unsettled, a.queued = s.marker, 0, queued{}
		a.syncing.sealFile.Store(new(s.listing.SealFile))
		if a.urged {
			poke(a.again)
		}
		if a.ordered { // an agent that came later may be waiting for its hours
			a.notifier.passOrder(ctx, a.urged)
		}
		if a.raised != nil {
			a.raised.notBefore = time.Now().Add(a.raised.calm.next(a.Every, longestBackoff*a.Every))
		}
		return nil
	}
	a.pageAlarm, a.signAlarm = alarm{}, alarm{}
	if !again {
		for _, warning := range s.listing.Warnings {
			a.Log.Warn(warning)
		}
	}
	switch err = a.awaitHours(ctx, s); {
	case err != nil:
	case time.Since(s.since) < a.SealWait && a.missesSeal(s):
		a.lookAt(s.since.Add(a.SealWait))
		err = fmt.Errorf("the last version had a seal and this one has none yet; waiting up to %v (--seal-wait) for it", a.SealWait)
	case time.Since(s.since) < source.CacheLife && a.doubtsMarker(s):
		a.lookAt(s.since.Add(source.CacheLife))
		err = fmt.Errorf("the marker %q is not listed, and a cache may still show one that has been removed; waiting %v, or for a new one", a.terms.Marker, source.CacheLife)
	case again && time.Since(s.since) >= a.Settle, a.isWhole(s), a.fleetIsSyncing(ctx, s, s.since.Add(a.Settle)):
		if a.finishesFirst(s) {
			return nil
		}
		a.beginInTurn(ctx, s)
		a.unsettled = 0
		return nil
	case again:
		a.lookAt(s.since.Add(a.Settle))
	default:
		err = a.awaitStillness()
	}
	if wasIdle {
		a.tell(ctx, 0)
	}
	return err
}

// vouchedFor reports whether an order speaks for what a look has found. It spoke of the vault as that was then, and not after an outage.
func (a *agent) vouchedFor() bool {
	return a.ordered && time.Unix(0, a.retriedAt.Load()).Sub(a.looked) < max(a.Settle, shortestOutage)
}

const shortestOutage = 5 * time.Second

// isWhole reports whether something other than time shows that the upload is over.
func (a *agent) isWhole(s *observation) bool {
	switch {
	case a.vouchedFor(), s.bySealAlone(), s.named.Name != "", s.sameVault(a.syncing):
		return true
	case a.syncing == nil:
		return s.listing.Seal != nil || a.terms.Marker != "" || a.versions.latestHas(s.listing.Files)
	}
	return s.listing.Seal != nil && s.listing.SealFile != a.syncing.listing.SealFile || s.marker != a.syncing.marker
}

// doubtsMarker reports whether new data has nothing to show that it is whole but a marker that may be the last version's.
// That is so only if the marker is not listed, and a cache of open files may have answered the HEAD for it.
func (a *agent) doubtsMarker(s *observation) bool {
	if !source.VersionIsMtime(s.listing.Marker) || s.listing.Seal != nil || a.vouchedFor() {
		return false
	} else if a.syncing != nil {
		return s.marker == a.syncing.marker && s.listing.Data != a.syncing.listing.Data
	}
	return s.marker == *a.firstMarker && !a.versions.latestHas(s.listing.Files)
}

// missesSeal reports whether the job that was begun last had a seal, and s is the
// worse for having none: it needs a quorum, rests on mtimes, or lacks the modes and links that the seal gave.
func (a *agent) missesSeal(s *observation) bool {
	if s.listing.Seal != nil {
		return false
	}
	sealed, hadModes := a.lastJob()
	unsure := func(f dataset.File) bool { return f.Size > 0 && source.VersionIsMtime(f) && !f.Checksum.Trusted() }
	return sealed &&
		(s.dear || s.listing.Files.ContainsFunc(unsure) || hadModes && !hasModes(s.listing.Files))
}

// lastJob reports whether the job that was begun last had a published seal, and if so whether its files had modes.
// A full disk may have kept one from being recorded, and the disk may be away.
func (a *agent) lastJob() (sealed, hadModes bool) {
	all, _ := a.versions.list()
	for _, v := range all {
		if last, err := depot.ReadOutline(a.versions.path(v)); err == nil {
			sealed = len(last.SealPages) > 0 && last.PartSize == 0
			return sealed, sealed && last.MayList(hasMode)
		}
	}
	sealed = a.syncing != nil && a.syncing.listing.Seal != nil
	return sealed, sealed && hasModes(a.syncing.listing.Files)
}

// lookAt sets the next look. Until then only a new marker or seal is of interest.
func (a *agent) lookAt(t time.Time) {
	if a.due = t; a.watcher != nil {
		a.watcher.Pause()
	}
}

// The longest waits between looks, in multiples of Every.
const (
	longestRefused = 2  // at a tree that has changed, and could not be synced last time
	longestSettle  = 8  // at a tree that keeps changing
	longestBackoff = 60 // after looks that failed or found nothing
)

// settleRange bounds the waits between looks at a tree that keeps changing.
func (a *agent) settleRange() (least, most time.Duration) {
	return max(2*a.Settle, a.Every/2), longestSettle * a.Every
}

var errRestless = errors.New("the vault keeps changing; waiting for it to stand still for --settle, or for a new --marker or seal")

// awaitStillness waits longer each time that the vault is found to have changed again. The operator should hear of that.
func (a *agent) awaitStillness() (err error) {
	if a.unsettled > 0 {
		err = errRestless
	}
	wait := a.Settle
	if !a.joined {
		wait = max(wait, a.unsettled.next(a.settleRange()))
	}
	a.lookAt(time.Now().Add(wait))
	a.Log.Info("found a change; waiting for it to settle", "for", wait)
	return err
}

// retry sets the look that follows a failed one. It returns what the operator should hear.
func (a *agent) retry(err error) error {
	switch {
	case errors.Is(err, source.ErrUnsteady):
		return a.awaitStillness()
	case errors.As(err, new(untilChanged)):
		// During an upload each file changes a page, and each look that this brings on is refused again. A new sign is not put off.
		if a.raised == &a.pageAlarm {
			a.pageAlarm.notBefore = time.Now().Add(a.pageAlarm.calm.next(a.Every/4, longestRefused*a.Every))
		}
	case errors.Is(err, errAway):
		a.lookAt(time.Now().Add(a.Every))
	case errors.Is(err, source.ErrChanged) && a.terms.Manifests.NamesRelease(): // the list of checksums is ahead of the upload
		a.lookAt(time.Now().Add(max(a.Every/4, a.failing.next(a.Every/2, longestRefused*a.Every))))
	case errors.Is(err, source.ErrDenied), errors.Is(err, source.ErrNotFound):
		a.source = nil // the credentials may have been renewed
		a.lookAt(time.Now().Add(a.Every))
	default:
		a.lookAt(time.Now().Add(max(a.Every, a.failing.next(2*a.Every, longestBackoff*a.Every))))
	}
	return err
}
