package agent

import (
	"cmp"
	"context"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
	"mete/internal/disk"
	"mete/internal/store"
)

// The caretaker looks after the version in use, whichever job is running and even if none is. It finds damage (scrub.go),
// has a job repair it (pick.go), and says when the node is ready. All that is known of a version's health is in its verdict.

// care is what the caretaker shares with the main loop and the running job.
type care struct {
	// other is the pointer's current release, while the job is that of a roll-out. Other nodes may have nowhere else to get it.
	other atomic.Pointer[string]
	// repair is not nil while the version in use has the job, though the vault gives this node another release.
	repair atomic.Pointer[repairTurn]
}

// lookAfterCurrent runs until ctx ends. scrub is the period of the scrub, or zero for none.
func (a *agent) lookAfterCurrent(ctx context.Context, scrub time.Duration) {
	defer background(ctx, func(ctx context.Context) { a.keepScrubbing(ctx, scrub) })()
	last, wasGone, hookOwed := a.versions.current(), false, a.Hook != ""
	watchAccess, watchEntries, watchChoice := a.watchAccess(), a.watchEntries(), a.watchChoice()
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
		look()
		watchEntries()
		watchChoice()
		a.seekRepairs()
		current := a.versions.current()
		if !a.Status.Ready() && a.inOrder(current) {
			a.Ready()
		}
		if a.serving.Load() { // that job puts back the link, and has the hook run
			wasGone, hookOwed = false, false
			continue
		}
		last = cmp.Or(current, last)
		isGone := gone(filepath.Join(a.versions.dir, Current))
		if v := cmp.Or(a.versions.chosen(), last); isGone && wasGone && a.mayShow(ctx, v) { // twice, since ln -sfn takes the name away for a moment
			a.putBack(v)
		} else if hookOwed && a.stalled.Load() && a.versions.rejected() == (version{}) && !a.worksOn(current) && a.inOrder(current) { // or else it would hold up the next version's
			if hookOwed = false; !a.hook.handOn(ctx, current) {
				poke(a.hook.due)
			}
		}
		wasGone = isGone
	}
}

// inOrder reports whether Current leads to v at this moment, and v has passed --prepare, has been read back, and is whole as far as is known.
func (a *agent) inOrder(v version) bool {
	d := a.versions.verdicts.of(v)
	if d.health != intact || !a.versions.leadsTo(v) || !a.versions.prepared(v) {
		return false
	}
	_, wrong := a.firstWrong(v, d.sample)
	return !wrong
}

// watchEntries returns a function that looks at the entries of the versions which the node must have whole.
// Once in a while it also frees what is left of ended holds and pruned versions.
func (a *agent) watchEntries() func() {
	lookouts := map[version]*lookout{}
	var tidied time.Time
	return func() {
		needed := []version{a.versions.inUse(), a.otherRelease(), *cmp.Or(a.atWork.Load(), new(version))}
		maps.DeleteFunc(lookouts, func(v version, _ *lookout) bool { return !slices.Contains(needed, v) })
		for i, v := range needed {
			if v == (version{}) || slices.Index(needed, v) < i {
				continue
			} else if a.worksOn(v) && !a.isInPlace() { // the job is checking or filling it
				delete(lookouts, v)
				continue
			}
			lookouts[v] = cmp.Or(lookouts[v], &lookout{due: a.versions.verdicts.of(v).read.Add(leastPause)})
			lookouts[v].look(a, v)
		}
		if time.Since(tidied) >= leastPause && !a.versions.away() {
			tidied = time.Now()
			a.versions.verdicts.keepOnly(a.versions.list)
			all, _ := a.versions.list()
			for _, v := range all {
				_ = store.DropEndedHolds(a.versions.path(v)) // the others have not ended
			}
		}
	}
}

// watchChoice returns a function that has the main loop pick again if, during a roll-out, a restored backup brings back the choice of another release.
func (a *agent) watchChoice() func() {
	last := a.versions.chosen()
	return func() {
		chosen, other := a.versions.chosen(), *cmp.Or(a.care.other.Load(), new(""))
		if chosen != last && other != "" && a.versions.nameOf(chosen) != other && !a.worksOn(chosen) {
			a.freshness.ask()
		}
		last = chosen
	}
}

// otherRelease returns the version of care.other, or the zero version.
func (a *agent) otherRelease() version {
	if name := a.care.other.Load(); name != nil && *name != "" {
		return a.versions.folderOf(*name)
	}
	return version{}
}

// worksOn reports whether a job is checking, repairing or serving a version, and so will see to it.
func (a *agent) worksOn(v version) bool {
	working := a.atWork.Load()
	return working != nil && *working == v
}

// mayShow reads a version, and reports whether Current may come back to it. One that was found damaged is not read again.
// A job that serves a version without showing it has just read it.
func (a *agent) mayShow(ctx context.Context, v version) bool {
	if d := a.versions.verdicts.of(v); d.damaged() || gone(a.versions.path(v)) || !a.versions.prepared(v) {
		return false
	} else if a.worksOn(v) {
		return d.health == intact && a.stalled.Load() && a.isInPlace()
	}
	intact, _, err := a.versions.inspect(ctx, v)
	if !intact && !disk.Starved(err) && ctx.Err() == nil && !a.worksOn(v) {
		a.versions.verdicts.condemn(v, rotten)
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
