package store

import (
	"cmp"
	"errors"
	"os"
	"slices"

	"mete/internal/disk"
	"mete/internal/state"
)

// This file removes archived jobs when a later one publishes. Two kinds stay: the record of the copy at the
// output, until that copy has been swept, and any unfinished job that the new copy does not supersede.

// Spare says whether an unfinished job that was archived beside an output is to outlast the next Publish. The caller holds the output's Lock.
func Spare(out string, j ArchivedJob, spared bool) error {
	h, err := newHome(disk.OS, out)
	if err != nil || j.Spared == spared {
		return err
	}
	mark := state.Spared.In(state.Dir(j.Out))
	if !spared {
		return h.fs.Remove(mark)
	}
	f, err := h.fs.OpenFile(mark, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return disk.Explain(err)
	}
	return cmp.Or(f.Close(), disk.Fatal(h.fs.SyncDir(state.Dir(j.Out))))
}

// dropArchive comes when the job has all its pieces, and nothing stands in the way of its output.
func (s *Store) dropArchive() error {
	if err := disk.RemoveAll(s.fs, s.path(state.Displaced)); err != nil {
		return err
	}
	return s.dropJobs(!s.files.published)
}

// dropJobs removes the archived jobs that are not spared. With standing, the older copy is still at the output, and keeps its record.
func (h home) dropJobs(standing bool) error {
	if _, exists, err := disk.Stat(h.fs, h.path(state.Archive)); !exists {
		return err
	}
	jobs, err := h.archived()
	if err != nil {
		return err
	}
	stays := func(j ArchivedJob) bool { return j.Spared || j.Stands && standing }
	if !slices.ContainsFunc(jobs, stays) {
		return h.folder().Remove(state.Archive)
	}
	for _, j := range jobs {
		switch {
		case !stays(j):
			err = errors.Join(err, disk.RemoveAll(h.fs, state.Dir(j.Out)))
		case j.Stands:
			err = errors.Join(err, disk.RemoveAll(h.fs, state.StagePath(j.Out)))
		case standing:
			err = errors.Join(err, h.unlinkStaged(state.StagePath(j.Out)))
		}
	}
	return cmp.Or(err, disk.Fatal(h.fs.SyncDir(h.path(state.Archive))))
}

// unlinkStaged takes from a spared job's stage its names for the files that are about to be published. It can have them back from the output.
func (h home) unlinkStaged(spared string) error {
	return disk.WalkAll(h.fs, spared, func(fsys disk.FS, name string, info disk.Info) error {
		if info.Type != 0 || info.Links == 1 {
			return nil
		} else if staged, _, err := disk.StatIn(fsys, h.path(state.Stage), name); staged.ID != info.ID {
			return err
		}
		return fsys.Remove(disk.Join(spared, name))
	})
}

// TakeSpared gives out the spared jobs of another output, which is published. The caller keeps other processes away.
func TakeSpared(out, other string) error {
	h, err := newHome(disk.OS, out)
	if err != nil {
		return err
	}
	jobs, err := Archived(other)
	for _, j := range slices.Backward(jobs) {
		if err == nil && j.Spared {
			if err = h.folder().Create(); err == nil {
				err = h.keep(state.Dir(j.Out), "")
			}
		}
	}
	return err
}
