package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/event"
	"mete/internal/state"
)

// This file readies a finished version before Current may lead to it: it carries over the local files, and runs --prepare.
//
// A version is marked as unprepared from before its folder appears until it has passed, and Current does not lead to it meanwhile. The mark lies beside
// the folder and not in the private state folder, because 'mete run' must see it as any user.

const (
	previousVariable = "METE_PREVIOUS"
	changedVariable  = "METE_CHANGED"

	unpreparedSuffix = ".unprepared"

	// These are in a state folder.
	prepareLock state.Name = "prepare-lock"
	changedList state.Name = "changed" + disk.TempSuffix
)

// markOf returns the path of the mark of the version at path.
func markOf(path string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+unpreparedSuffix)
}

func (s *versions) prepared(v version) bool { return gone(markOf(s.path(v))) }

// setPrepared removes or makes a version's mark, durably.
func (s *versions) setPrepared(v version, prepared bool) error {
	if s.prepared(v) == prepared {
		return nil
	}
	fenced, mark := state.Fenced(s.pin.Name), markOf(filepath.Join(s.pin.Target, v.String()))
	if prepared {
		return cmp.Or(fenced.Remove(mark), fenced.SyncDir(s.pin.Target))
	}
	f, err := disk.Create(fenced, mark)
	if err != nil {
		return disk.Explain(err)
	}
	return cmp.Or(f.Close(), fenced.SyncDir(s.pin.Target))
}

// removeStaleMarks removes the marks of versions that are gone.
func (s *versions) removeStaleMarks(working version) {
	entries, _ := os.ReadDir(s.locked())
	for _, e := range entries {
		name, isMark := strings.CutSuffix(e.Name(), unpreparedSuffix)
		if v := versionNamed(name); isMark && v != working && gone(s.path(v)) && gone(state.Dir(s.path(v))) {
			_ = s.setPrepared(v, true) // it does no harm if it stays
		}
	}
}

// markUnprepared marks a version that is about to be made, or made again, of these files.
func (a *agent) markUnprepared(v version, files dataset.List) error {
	s, path := a.versions, a.versions.path(v)
	lost := gone(path) || emptied(path, files)
	if a.PrepareCommand == "" && a.Local == nil || !lost && s.prepared(v) && (s.hasNote(v, digestNote) || s.leadsTo(v)) {
		return nil
	}
	if err := createState(path); err != nil { // and so the folder of the versions
		return err
	}
	if lost {
		if err := cmp.Or(a.hook.forgetLostWork(v), a.keepLastCopies(v)); err != nil {
			return err
		}
	}
	return s.unprepare(v, lost)
}

// unprepare marks a version. If it may have been offered for use, that is first undone.
func (s *versions) unprepare(v version, offered bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if offered {
		if err := s.withdraw(v); err != nil {
			return err
		}
	}
	return s.setPrepared(v, false)
}

// takeBack marks a version that the command has yet to test, or returns errHeld if a job is using it.
// If it stands in for a held folder of the same release, no further job may start on that one either.
func (s *versions) takeBack(v version) error {
	release, err := s.excludeJobs(v)
	if err != nil {
		return err
	}
	defer release()
	if kept := s.folderOf(s.labelOf(v).Release.Name); kept != v && kept != (version{}) && !gone(s.path(kept)) && s.untested(kept) {
		if err := s.unprepare(kept, true); err != nil {
			return err
		}
	}
	return s.unprepare(v, true)
}

// passedNote says that the command has passed a version. The lack of a mark does not, since the agent may have had no command then.
var passedNote = state.Bytes("note-passed")

// untested reports whether a version has neither passed the command nor ever been in use.
func (s *versions) untested(v version) bool {
	_, shown := s.uses([]version{v})[v]
	return !shown && !s.hasNote(v, passedNote) && v != s.inUse() && v != s.chosen()
}

// withdraw durably removes the names that say that a version is ready for use. The switch makes them anew. The caller holds mu.
func (s *versions) withdraw(v version) error {
	var names []string
	if s.leadsTo(v) {
		names = append(names, s.inFolder(Current))
	}
	if name := s.labelOf(v).Release.Name; name != "" && s.folderOf(name) == v {
		names = append(names, s.inFolder(filepath.Join(releasesDir, name+".json")))
	}
	fenced := state.Fenced(s.pin.Name)
	for _, name := range names {
		if err := fenced.Remove(name); err != nil && !disk.Missing(err) {
			return err
		} else if err := fenced.SyncDir(filepath.Dir(name)); err != nil {
			return err
		}
	}
	return nil
}

func createState(out string) error {
	folder, err := state.FolderOf(nil, out)
	if err != nil {
		return err
	}
	return disk.Explain(folder.Create())
}

// A rejection says why a version has failed --prepare. It lasts until the agent restarts, or begins on another release or move.
type rejection struct {
	version version
	release *observation
	why     string
}

func (r *rejection) Error() string { return r.why }

// prepareOnce readies a version unless it has passed already.
func (t *target) prepareOnce(ctx context.Context, v version) (err error) {
	if t.PrepareCommand != "" && t.versions.untested(v) {
		if err := t.versions.takeBack(v); err != nil {
			return fmt.Errorf("cannot prepare %s: %w", t.versions.nameOf(v), err)
		}
	}
	if t.versions.prepared(v) {
		return nil
	} else if r := t.standing.rejectionOf(func(r *rejection) bool { return r.version == v }); r != nil {
		if r.release != t.release { // another job has come in between
			r = &rejection{v, t.release, r.why}
			t.standing.reject(r)
		}
		return r // the job is done again after a repair, which the command itself may have made necessary
	}
	defer t.finishing.preparing.begin()(ctx)
	previous := t.versions.lastInUse() // once, so that the local files and the list of changes are of one version
	if err := t.carryLocal(ctx, v, previous); err != nil {
		return err
	}
	if t.PrepareCommand != "" {
		var before map[string]outline
		if before, err = t.hook.noteBeforeRun(v); err != nil {
			return err
		}
		defer func() {
			if passed := t.versions.prepared(v); passed || disk.Full(err) {
				t.deleteRemade(v, before, passed)
			}
		}()
		if why, err := t.runPrepare(ctx, v, previous); err != nil {
			return err
		} else if why != "" {
			r := &rejection{v, t.release, fmt.Sprintf("--prepare has rejected %s: %s", t.versions.nameOf(v), why)}
			t.standing.reject(r)
			t.tellStatus()
			t.Log.Error(r.why)
			t.Report(event.Event{Event: event.Rejected, Reason: r.why, Path: t.versions.path(v)})
			return r
		} else if err := t.notePassedRun(v, before); err != nil {
			return err
		} else if err := passedNote.Write(t.versions.path(v), []byte("yes")); err != nil {
			return err
		}
	}
	if err := t.saveLocal(v); err != nil {
		return err
	} else if err := t.versions.setPrepared(v, true); err != nil {
		return err
	}
	_ = beforeRunNote.Remove(t.versions.path(v)) // it counts only while the version is marked
	return nil
}

// runPrepare runs the command, and returns why the version is rejected, or "".
func (t *target) runPrepare(ctx context.Context, v, previous version) (why string, err error) {
	overrides, err := t.versions.overrides()
	if err == nil { // the version may have been made before there was a command
		err = overrides.PartAll(t.versions.path(v))
	}
	if err != nil {
		return "", fmt.Errorf("cannot copy the files that the version shares, as --prepare needs: %w", disk.Explain(err))
	}
	changed := changedList.In(state.Dir(t.versions.path(v)))
	defer os.Remove(changed)
	previousPath, _ := filepath.EvalSymlinks(t.versions.link()) // Current may lead to a folder that is no version
	if previous == v || t.lostLocal(previous) {
		if t.versions.leadsTo(previous) {
			previousPath = ""
		}
		previous = version{}
	} else if t.versions.leadsTo(previous) || gone(t.versions.link()) {
		previousPath = t.versions.publicPath(previous)
	}
	if err := t.versions.listChanges(ctx, previous, v, changed); err != nil {
		return "", fmt.Errorf("cannot list the changes for --prepare: %w", disk.Explain(err))
	}
	output, err := copyOutput(os.Stderr)
	if err != nil {
		return "", err
	}
	t.Log.Info("running --prepare", "version", v)
	t.preparing = v
	t.openShelf(jobRunning) // the command may take hours
	wasFull := t.versions.watchRoom(ctx)
	failure := guarded{command: t.PrepareCommand, arg: t.versions.publicPath(v), lock: prepareLock, output: output.writer, outputReader: output.reader,
		env: []string{previousVariable + "=" + previousPath, changedVariable + "=" + changed}}.run(ctx, t.versions.locked(), t.Log)
	output.finish()
	said := output.lastLine()
	t.closeShelf()
	switch full := wasFull(output.saidFull.Load()); {
	case ctx.Err() != nil:
		return "", ctx.Err()
	case failure != nil && full: // which says nothing of the data
		return "", disk.Explain(fmt.Errorf("--prepare failed: %s (%v): %w%s", cmp.Or(said, "it printed nothing"), failure, syscall.ENOSPC, t.leftoversAdvice(v)))
	case errors.As(failure, new(interface{ ExitCode() int })):
		return cmp.Or(said, "it printed nothing") + " (" + failure.Error() + ")", nil
	case failure != nil: // it could not be started
		return "", failure
	}
	if intact, _, err := t.versions.inspect(ctx, v); err != nil {
		return "", fmt.Errorf("cannot check the version after --prepare: %w", err)
	} else if !intact {
		return "the command has changed or removed a file of the release", nil
	}
	return "", nil
}
