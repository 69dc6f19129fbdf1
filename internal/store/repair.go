package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"mete/internal/disk"
	"mete/internal/state"
)

// This file publishes repaired files into an output that is in place already.

// publishRepairs moves what is on the stage into the output, entry by entry.
func (s *Store) publishRepairs(plan *accessPlan) error {
	_, staged, err := disk.Stat(s.fs, s.path(state.Stage))
	if err != nil || !staged {
		return errors.Join(err, s.refit())
	}
	var moving []bool
	r, err := s.readReceipt(state.Published)
	if err == nil && r != nil {
		s.forgetReusedNumber(r, s.out)
		st := s.newStamping(r, true)
		moving, err = st.moving, s.stampStage(st, plan)
	}
	if err != nil {
		return err
	}
	if err := s.files.move(func() error { return s.throughGate(home.graft) }); err != nil {
		s.broken = err // some files may have moved, and only Open can tell which
		return err
	}
	// The damaged files are judged by the old receipt. A crash before the new one is
	// written leaves the repaired files in doubt, which is the safe side.
	if err := s.sweep(s.out); err != nil {
		return disk.Fatal(err)
	}
	if r != nil {
		if err := s.writeReceipt(state.Published, r); err != nil {
			return err
		}
	}
	if err := s.restoreFolderTimes(); err != nil {
		return err
	}
	if err := s.folder().Remove(state.Stage); err != nil {
		return err
	}
	s.followMove(moving)
	return s.refit()
}

// restoreFolderTimes follows a graft, which leaves on the stage the folders that it has moved something into.
func (s *Store) restoreFolderTimes() error {
	return disk.Walk(s.fs, s.files.stage, func(name string, info disk.Info) error {
		if file, listed := s.files.index.Find(name); listed && info.Type.IsDir() {
			folder := disk.Join(s.out, name)
			return errors.Join(setTime(s.fs, folder, s.layout.Files.At(file)), s.fs.SyncDir(folder))
		}
		return nil
	})
}

// graft durably moves each staged entry to its place in the output.
func (h home) graft() error {
	stage := h.path(state.Stage)
	changed := []string{filepath.Dir(h.out), h.dir}
	err := disk.Walk(h.fs, stage, func(name string, info disk.Info) error {
		place := filepath.Join(h.out, name)
		old, _, err := disk.Stat(h.fs, place)
		switch {
		case err != nil:
			return err
		case old.Mount:
			return fmt.Errorf("won't repair %s, because %s is a mount point; unmount it", h.out, place)
		case old.Type.IsDir() && info.Type.IsDir():
			// Even if nothing moves now: a process that was killed may have moved it.
			changed = append(changed, place, filepath.Join(stage, name))
			return nil
		case name != "":
			defer h.fs.Unprotect(filepath.Dir(place))()
			defer h.fs.Unprotect(filepath.Join(stage, disk.Parent(name)))()
		}
		if err := h.retire(name); err != nil {
			return err
		}
		return fs.SkipDir
	})
	for _, dir := range changed {
		err = errors.Join(err, h.fs.SyncDir(dir))
	}
	return err
}
