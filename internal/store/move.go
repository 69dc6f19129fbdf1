package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"mete/internal/disk"
	"mete/internal/state"
)

// This file moves a finished stage to the output, and completes a move that was cut short.

// publishWhole writes the stage's receipt, and then moves it to the output.
func (s *Store) publishWhole(plan *accessPlan) error {
	if err := s.disown(); err != nil {
		return err
	}
	if err := s.parts.compact(0); err != nil {
		return err
	}
	stage, err := s.fs.Stat(s.path(state.Stage))
	if err != nil {
		return err
	}
	older, _, err := disk.Stat(s.fs, s.out)
	if err != nil {
		return err
	}
	st := plan.stamping
	plan.stamping = nil
	r, moving := st.receipt, st.moving
	r.stage, r.older = stage.ID, older.ID
	r.add("", entryOf(stage))
	if err := s.stampStage(st, plan); err != nil {
		return err
	}
	if err := s.folder().MakeFolders(s.path(state.Delivered)); err != nil {
		return err
	}
	if err := s.writeReceipt(state.Publishing, r); err != nil {
		return err
	}
	err = s.files.move(func() error { return s.throughGate(home.swap) })
	top, _ := s.fs.Stat(s.out)
	if err == nil {
		err = s.folder().SyncNames()
	} else if errors.Is(err, syscall.EXDEV) {
		if err := s.finishMove(); err != nil {
			return disk.Fatal(err)
		} else if err := s.liftStage(); err != nil {
			return err
		}
		err = fmt.Errorf("this disk cannot rename %s, as if it came with a container's image; move it away with mv, or remove it, "+
			"and run mete again, which has the new copy ready: %w", s.out, err)
	}
	if errors.Is(err, disk.ErrBroken) {
		return err
	}
	stamped := r.entry("") // so that the receipt is freed before the sweep reads the older one
	if err = errors.Join(err, disk.Fatal(s.finishMove())); err == nil {
		s.stampTop(stamped, top)
		s.followMove(moving)
	}
	if err == nil && s.files.sharedMistimed.Load() {
		err = s.retimeOutput()
	}
	return err
}

// swap puts the stage in the output's place.
func (h home) swap() error {
	stage := h.path(state.Stage)
	if _, exists, err := disk.Stat(h.fs, h.out); err != nil {
		return err
	} else if exists {
		defer h.fs.Unprotect(h.out)()
		defer h.fs.Unprotect(stage)()
		if err := h.keepingHolds("", func() error { return h.fs.Exchange(stage, h.out) }); err == nil && h.claimed { // so that no later move is from the stage's name
			return disk.Fatal(cmp.Or(h.folder().SyncNames(), h.sortOut(true)))
		} else if !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	return h.retire("") // for a moment there may be no tree, but never a mixed one
}

// retire moves an entry of the output among the replaced, and the staged one into its place.
func (h home) retire(name string) error {
	return h.keepingHolds(name, func() error { return h.replaceEntry(name) })
}

func (h home) replaceEntry(name string) error {
	from, to, staged := filepath.Join(h.out, name), filepath.Join(h.path(state.Replaced), name), filepath.Join(h.path(state.Stage), name)
	defer h.fs.Unprotect(from)()
	defer h.fs.Unprotect(staged)()
	old, exists, err := disk.Stat(h.fs, from)
	if err != nil {
		return err
	}
	next, err := h.fs.Stat(staged)
	if err != nil {
		return err
	}
	put := h.fs.Move
	if exists {
		if name != "" {
			if err := h.mirror(disk.Parent(name)); err != nil {
				return err
			}
		}
		// With a second name for a file, the first is never without one.
		if !old.Type.IsDir() && !next.Type.IsDir() && h.fs.Link(from, to) == nil {
			put = h.fs.Rename
		} else if err := h.fs.Move(from, to); err != nil {
			return err
		}
		if err := h.fs.SyncDir(filepath.Dir(to)); err != nil {
			return disk.Fatal(err)
		}
	}
	return put(staged, from)
}

// mirror durably makes a folder among the replaced, no more open than the output's own.
func (h home) mirror(name string) error {
	dir := filepath.Join(h.path(state.Replaced), name)
	if _, exists, err := disk.Stat(h.fs, dir); exists || err != nil {
		return err
	}
	if name != "" {
		if err := h.mirror(disk.Parent(name)); err != nil {
			return err
		}
	}
	a, err := h.fs.Access(filepath.Join(h.out, name))
	if err != nil {
		return err
	}
	a.Perm |= needed(true) | disk.OwnerWrite
	if err := h.fs.Mkdir(dir); err != nil {
		return err
	}
	if err := h.fs.SetAccess(dir, a); err != nil {
		return err
	}
	return disk.Fatal(errors.Join(h.fs.SyncDir(dir), h.fs.SyncDir(filepath.Dir(dir))))
}

// FinishPublish completes a Publish that was cut short, or takes it back. Until then the stage may be
// the older output, and not the job's files. The caller holds the output's Lock. A nil fsys means OS.
func FinishPublish(fsys disk.FS, out string, p Policy) error {
	h, err := newHome(fsys, out)
	if err != nil {
		return err
	}
	h.policy = p
	if err := h.shutOutLapsed(); err != nil {
		return err
	}
	if err := h.closeGates(); err != nil {
		return disk.Explain(err)
	}
	if _, begun, err := disk.Stat(h.fs, h.path(state.Publishing)); !begun {
		return err
	}
	if err := h.folder().Create(); err != nil {
		return err
	}
	if err := h.folder().SyncNames(); err != nil { // a process that was killed may have left renames that are only in memory
		return err
	}
	return disk.Explain(h.finishMove())
}

// finishMove completes a move to the output that was cut short, or forgets one
// that never took place, and sweeps up after it.
func (h home) finishMove() error {
	if err := h.closeGates(); err != nil {
		return err
	}
	if err := h.finishLifting(); err != nil {
		return err
	}
	next, err := h.arrived(topEntry)
	if err != nil {
		return err
	}
	if err := h.sortOut(next != nil); err != nil {
		return err
	}
	from := h.out // of a repair
	if next != nil {
		from = h.path(state.Replaced)
	}
	if err := h.sweep(from); err != nil {
		return err
	}
	if next != nil {
		if err := h.dropJobs(false); err != nil {
			return err
		}
		if err := h.fs.Rename(h.path(state.Publishing), h.path(state.Published)); err != nil {
			return err
		}
	}
	// The receipt stays until another replaces it, as a copy that is not in its place may yet come back.
	return h.folder().Remove(state.Publishing)
}

// sortOut puts the older output where it belongs after a Publish: among the
// replaced if the new one has arrived, and otherwise back in its place.
func (h home) sortOut(arrived bool) error {
	from, to := h.path(state.Stage), h.path(state.Replaced)
	if !arrived {
		if _, begun, err := disk.Stat(h.fs, h.path(state.Publishing)); !begun {
			return err
		}
		from, to = h.path(state.Replaced), h.out
	}
	if _, exists, err := disk.Stat(h.fs, from); !exists {
		return err
	}
	restore := h.fs.Unprotect(from)
	err := h.fs.Move(from, to)
	restore()
	if !arrived && errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return h.folder().SyncNames()
}
