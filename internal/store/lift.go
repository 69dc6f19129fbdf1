package store

import (
	"cmp"
	"errors"
	"path/filepath"
	"syscall"

	"mete/internal/disk"
	"mete/internal/state"
)

// An overlay renames no folder that came with a container's image. Nobody reads mete's own folders, so
// such a one is lifted: built anew from links to its files, and then removed.

// moveOwn is FS.Move for anything of mete's in a state folder, or for that folder. A crash may leave some of it under both names.
func (h home) moveOwn(from, to string) error {
	err := h.fs.Move(from, to)
	if errors.Is(err, syscall.EXDEV) {
		err = h.lift(from, to)
	}
	return err
}

func (h home) lift(from, to string) error {
	unfinished := to + disk.TempSuffix
	for _, step := range []func() error{
		func() error { return disk.RemoveAll(h.fs, unfinished) },
		func() error { return disk.LinkTree(h.fs, from, unfinished) },
		func() error { return h.fs.Move(unfinished, to) },
		func() error { return h.fs.SyncDir(filepath.Dir(to)) },
		state.Folder{FS: h.fs, Dir: from}.Destroy,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return h.fs.SyncDir(filepath.Dir(from))
}

// liftStage follows a move to the output that the disk has refused. It returns ErrCopied if the stage was the cause, and no longer is.
func (s *Store) liftStage() error {
	s.files.moving.Lock()
	defer s.files.moving.Unlock()
	err := s.fs.Move(s.files.stage, s.path(state.Lifted))
	refused := errors.Is(err, syscall.EXDEV)
	if refused {
		s.files.closeAll()
		err = s.lift(s.files.stage, s.path(state.Lifted))
	}
	if err = cmp.Or(err, s.finishLifting()); err != nil {
		s.broken = err // only Open can tell where the stage is
	} else if refused {
		err = ErrCopied
	}
	return err
}

// finishLifting puts a lifted stage in the place of what is left of the first.
func (h home) finishLifting() error {
	if _, lifted, err := disk.Stat(h.fs, h.path(state.Lifted)); !lifted {
		return err
	} else if err := h.folder().Remove(state.Stage); err != nil {
		return err
	}
	return cmp.Or(h.fs.Move(h.path(state.Lifted), h.path(state.Stage)), h.folder().SyncNames())
}
