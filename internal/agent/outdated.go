package agent

// This file has --prepare run again on a waiting version, if another version has come into use since the command passed it.
// The command brings the local files of one version up to date with the changes from that version. The files of any other version
// describe other data, and must not be mixed with its work.

import (
	"context"
	"fmt"
	"maps"

	"mete/internal/carry"
	"mete/internal/disk"
	"mete/internal/state"
)

// A passedRun is what a version held beside its release before and after the run of --prepare that passed it.
type passedRun struct{ Before, After map[string]outline }

var passedRunNote = state.Gob[passedRun]("note-passed-run")

// notePassedRun keeps what reopen needs to undo a run.
func (t *target) notePassedRun(v version, before map[string]outline) error {
	if t.Local == nil {
		return nil
	}
	after, err := t.hook.extrasOf(v)
	if err != nil {
		return err
	}
	return disk.Explain(passedRunNote.WriteIn(after.Folder, passedRun{before, after.outlines()}))
}

// outdatedBy returns the version whose local files a waiting version would get at its switch, if it was prepared with those of another.
// Otherwise it returns the zero version.
func (a *agent) outdatedBy(v version) version {
	s := a.versions
	if a.PrepareCommand == "" || a.Local == nil || gone(s.path(v)) || !s.prepared(v) || s.turnOf(v) > 0 {
		return version{}
	}
	inUse := s.lastInUse()
	from := s.localSource(v, inUse)
	if inUse == v || carry.LastCameFrom(s.path(v), s.path(from)) || a.lostLocal(from) {
		return version{}
	}
	return from
}

// prepare readies a version, unless it has passed already and that still stands. If the command fails, the error is a *rejection.
func (t *target) prepare(ctx context.Context, v version) error {
	for last := (version{}); ; { // Current may be moved by hand while the command runs
		if err := t.prepareOnce(ctx, v); err != nil {
			return err
		}
		from := t.outdatedBy(v)
		if from == (version{}) || from == last {
			return nil
		}
		t.Log.Info("another version has come into use since --prepare passed this one, so it runs again", "version", v, "previous", from)
		if err := t.reopen(v); err != nil {
			return fmt.Errorf("cannot prepare %s again: %w", t.versions.nameOf(v), disk.Explain(err))
		}
		last = from
	}
}

// reopen marks a version as if its run had failed, so that clearLeftovers undoes that run. It returns errHeld if a job is using the version.
func (t *target) reopen(v version) error {
	release, err := t.versions.excludeJobs(v)
	if err != nil {
		return err
	}
	defer release()
	now, err := t.hook.extrasOf(v)
	if err != nil {
		return err
	}
	run, _ := passedRunNote.ReadIn(now.Folder) // with no note, everything counts as new
	// A copy that somebody has written since the run must count as new too, or a fresh copy would replace it.
	maps.DeleteFunc(run.Before, func(name string, _ outline) bool { return outlineOf(now.entries[name]) != run.After[name] })
	if err := beforeRunNote.WriteIn(now.Folder, run.Before); err != nil {
		return err
	}
	return t.versions.unprepare(v, true)
}
