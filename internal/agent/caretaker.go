package agent

import (
	"cmp"
	"context"
	"path/filepath"

	"mete/internal/backoff"
	"mete/internal/disk"
)

// lookAfterCurrent does for the version in use what a job does once it is done: it puts back the link, and has the hook
// run if that has not succeeded. No job may be done for a long time, as during an upload or an outage. It runs until ctx ends.
func (a *agent) lookAfterCurrent(ctx context.Context) {
	last, wasGone, hookOwed := a.versions.current(), false, a.Hook != ""
	watchAccess := a.watchAccess()
	look := func() {
		if err := a.versions.follow(); err != nil {
			a.Log.Warn("could not close the version in use as the last one was", "err", err)
		}
		a.versions.mu.Lock() // a sync may be taking up the folder in a new place
		watchAccess(ctx.Err() != nil)
		a.versions.mu.Unlock()
		a.tellStatus()
	}
	look()
	defer look()
	for backoff.Sleep(ctx, min(a.Every, checkWhileServing)) == nil {
		if look(); a.serving.Load() {
			wasGone, hookOwed = false, false
			continue
		}
		current := a.versions.current()
		last = cmp.Or(current, last)
		isGone := gone(filepath.Join(a.versions.dir, Current))
		if v := cmp.Or(a.versions.chosen(), last); isGone && wasGone && a.mayShow(ctx, v) { // twice, since ln -sfn takes the name away for a moment
			a.putBack(v)
		} else if hookOwed && a.stalled.Load() && current != (version{}) && a.versions.rejected() == (version{}) && !a.worksOn(current) { // or else it would hold up the next version's
			if hookOwed = false; !a.hook.handOn(ctx, current) && a.mayShow(ctx, current) {
				poke(a.hook.due)
			}
		}
		wasGone = isGone
	}
}

// worksOn reports whether a job is checking or repairing a version, and so will see to it.
func (a *agent) worksOn(v version) bool {
	working := a.atWork.Load()
	return working != nil && *working == v
}

// mayShow reports whether a version is whole and right. One that was found damaged is not read again.
func (a *agent) mayShow(ctx context.Context, v version) bool {
	if v == a.damaged || a.worksOn(v) || gone(a.versions.path(v)) || !a.versions.prepared(v) {
		return false
	}
	intact, _, err := a.versions.inspect(ctx, v)
	if !intact && !disk.Starved(err) {
		a.damaged = v
	}
	return intact
}

// putBack points Current at a version, unless a job has made the link meanwhile.
func (a *agent) putBack(v version) {
	s := a.versions
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.check() != nil || !gone(filepath.Join(s.dir, Current)) {
		return
	}
	a.Log.Warn("the link to the version in use has been removed, and is put back", "link", Current)
	r, err := s.record()
	if r.Chosen.version() != v {
		digest, _ := digestNote.Read(s.path(v))
		r.Chosen = choice{Version: v.String(), Content: contentID{Digest: string(digest)}}
	}
	if err == nil {
		err = s.showLocked(r.Chosen)
	}
	if err != nil {
		a.Log.Warn("could not put back the link", "err", err)
	}
}
