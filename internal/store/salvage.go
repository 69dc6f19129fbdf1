package store

import (
	"errors"
	"path/filepath"
	"slices"

	"mete/internal/disk"
	"mete/internal/state"
)

// Salvage has the next sweep set aside whatever is on the stage under a name that is not mete's.
// Earlier releases moved the whole output there to repair it, with any files of the user's, and a
// restore from backup can bring back another job's. Folders that are empty and not mete's are removed.
// The caller holds the output's Lock.
func Salvage(fsys disk.FS, out string, ours func(name string) bool) error {
	h, err := newHome(fsys, out)
	if err != nil {
		return err
	}
	return h.salvage(h.path(state.Stage), ours)
}

// SalvageArchived sets aside whatever an earlier job's stage has under a name that is not mete's. The caller holds the output's Lock.
func SalvageArchived(out string, j ArchivedJob, p Policy, ours func(name string) bool) error {
	h, err := newHome(disk.OS, out)
	if h.policy = p; err != nil {
		return err
	} else if err := h.salvage(state.StagePath(j.Out), ours); err != nil {
		return err
	}
	return h.sweep(h.out)
}

// salvageRepairs comes before a published job is archived or discarded. It sets aside what others have put among its files under repair.
func (h home) salvageRepairs() error {
	if _, staged, err := disk.Stat(h.fs, h.path(state.Stage)); !staged {
		return err
	}
	last, err := h.folder().ReadMemo(state.Job)
	if last == nil {
		return err
	}
	r, err := h.readReceipt(state.Published)
	if r == nil || r.job != last.Job {
		return err
	}
	if err := h.salvage(h.path(state.Stage), r.names); err != nil {
		return err
	}
	return h.sweep(h.out)
}

func (h home) salvage(stage string, ours func(name string) bool) error {
	if _, moving, err := disk.Stat(h.fs, h.path(state.Publishing)); moving || err != nil {
		return err // the stage may be the older output, which is swept as a whole
	}
	replaced := h.path(state.Replaced)
	var folders []string
	defer func() {
		for _, folder := range slices.Backward(folders) {
			_ = h.fs.Remove(folder) // which fails if it holds anything
		}
	}()
	return disk.Walk(h.fs, stage, func(name string, info disk.Info) error {
		if name == "" || ours(name) {
			return nil
		} else if info.Type.IsDir() {
			folders = append(folders, filepath.Join(stage, name))
			return nil
		}
		from, to := filepath.Join(stage, name), filepath.Join(replaced, name)
		if err := h.folder().MakeFolders(filepath.Dir(to)); err != nil {
			return err
		}
		private, err := h.fs.Access(replaced)
		if private.Perm &^= 0o077; err == nil {
			err = h.fs.SetAccess(replaced, private)
		}
		if err != nil {
			return err
		}
		defer h.fs.Unprotect(filepath.Dir(from))()
		return errors.Join(h.fs.Move(from, to), h.fs.SyncDir(filepath.Dir(to)))
	})
}
