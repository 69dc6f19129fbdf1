package store

import (
	"cmp"
	"io/fs"
	"sync/atomic"

	"mete/internal/dataset"
	"mete/internal/disk"
)

// A published copy follows the source's modes in place. Somebody may have changed them, and those that are no part of the job can change with no new copy.

// withMode gives an entry the source's mode, if only the policy has that. The dataset need not list it.
func (p Policy) withMode(f dataset.File) dataset.File {
	if mode, known := p.Modes[f.Name]; known && mode.Type() == f.Mode.Type() {
		f.Mode = mode
	} else if f.Name == "" && f.Mode == fs.ModeDir {
		f = topFolder(p.TopMode)
	} else if f.Name == "" && f.Mode == 0 {
		f.Mode = p.TopMode
	}
	return f
}

// misfitsShared reports whether a published file has a wrong mode, and another name that must keep it.
func (s *Store) misfitsShared(fsys disk.FS, c *standing, f dataset.File) bool {
	if _, given := s.policy.Modes[f.Name]; !given && !s.files.misfitting.Load() {
		return false
	}
	e, misfits := c.misfit(fsys, f)
	return misfits && e.info.Links > 1
}

// misfit finds an entry, and reports whether the source's mode takes something from it, or gives something back.
func (c *standing) misfit(fsys disk.FS, f dataset.File) (e standingEntry, misfits bool) {
	if f = c.policy.withMode(f); f.Mode.Perm() == 0 {
		return e, false
	}
	e, found := c.find(fsys, f.Name)
	return e, found && e.info.Type == f.Mode.Type() && (!fits(e.Perm, f) || regained(e.owed, f) != 0)
}

// refit leaves a shared file below the top as it is.
func (c *standing) refit(fsys disk.FS, f dataset.File) error {
	e, misfits := c.misfit(fsys, f)
	if !misfits || regular(f) && f.Name != "" && e.info.Links > 1 {
		return nil
	}
	e.Perm, e.owed = fitOwed(e.Perm, e.owed, c.policy.withMode(f))
	return c.set(fsys, f.Name, e)
}

// refitByPolicy refits what has its mode from the policy, and saves the receipt.
func (c *standing) refitByPolicy() error {
	defer c.save()
	for name, mode := range c.policy.Modes {
		if err := c.refit(c.fs, dataset.File{Name: name, Mode: mode}); err != nil {
			return err
		}
	}
	top, _ := c.fs.Stat(c.out)
	return c.refit(c.fs, dataset.File{Mode: top.Type})
}

// refit mends the modes and times of a published output. Shared files with a wrong mode have been replaced instead.
func (s *Store) refit() (err error) {
	c := s.standing()
	var mistimed atomic.Bool
	if s.files.misfitting.Load() {
		err = s.eachOutput(func(fsys disk.FS, _ int, f dataset.File) error {
			info, exists, _ := disk.StatIn(fsys, s.out, f.Name)
			if exists && regular(f) && info.Type == 0 && info.Links <= 1 && !hasTime(info, f) {
				mistimed.Store(true)
			}
			if fits(info.Perm, f) {
				return nil
			}
			return c.refit(fsys, f)
		})
	}
	if err = cmp.Or(err, c.refitByPolicy()); err == nil && mistimed.Load() {
		err = s.retimeOutput()
	}
	return err
}

// Refit has a copy that no job is working on follow the modes that only the policy has.
func Refit(out string, p Policy) error {
	c, err := openStanding(out, p)
	if err != nil {
		return err
	}
	return c.refitByPolicy()
}

// FilesFit reports whether the files of a copy agree with the modes that only the policy has.
func FilesFit(out string, p Policy) bool {
	c, err := openStanding(out, p)
	if err != nil {
		return false
	}
	for name, mode := range p.Modes {
		if _, misfits := c.misfit(c.fs, dataset.File{Name: name, Mode: mode}); misfits && mode.IsRegular() {
			return false
		}
	}
	return true
}
