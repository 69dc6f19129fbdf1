package store

import (
	"crypto/rand"
	"errors"
	"io/fs"

	"mete/internal/disk"
	"mete/internal/state"
)

// A machine whose claim has lapsed may have writes under way, or in its cache, and those can arrive at any later time.
// They go to the files that it had open. So the next holder works on copies, and leaves those files without a name.

// shutOutLapsed gives each file that is written in place a new inode, if a claim has lapsed since that was last done.
func (h home) shutOutLapsed() error {
	return h.folder().AfterLapse(func() error {
		stages, err := h.allStages()
		for _, name := range []state.Name{state.Journal, state.Parts, state.Unsynced, state.SealTable} {
			err = errors.Join(err, h.renewInode(h.path(name)))
		}
		for i := 0; i < len(stages) && err == nil; i++ {
			err = disk.WalkAll(h.fs, stages[i], func(_ disk.FS, name string, info disk.Info) error {
				// A file with any other name is never written in place, or has been copied from an earlier one of the stages.
				if names := h.namesOn(stages[i:], name, info); info.Type == 0 && len(names) > 0 && len(names) == info.Links {
					return h.renewInode(names[0], names[1:]...)
				}
				return nil
			})
		}
		return err
	})
}

// renewInode replaces a file, under each of its names, with one copy. If that cannot be made, as on a full disk or for
// a bad block, the file stays: to drop it would lose saved pieces. A name that keeps the old file is copied in its own turn.
func (h home) renewInode(name string, others ...string) error {
	info, exists, err := disk.Stat(h.fs, name)
	if !exists {
		return err
	}
	temp := h.path(state.Name(rand.Text() + disk.TempSuffix))
	err = disk.Replace(h.fs, name, temp, func(to disk.File) error {
		access, err := disk.AccessOf(h.fs, name, info)
		if err == nil && info.Size > 0 {
			err = to.Reserve(info.Size)
		}
		if err == nil {
			err = disk.CopyInto(h.fs, to, name)
			_, _ = h.fs.SetAccess(temp, access), h.fs.SetTime(temp, info.Modified) // some disks keep neither
		}
		return err
	})
	for i := 0; i < len(others) && err == nil; i++ {
		if err = h.fs.Link(name, temp); err == nil {
			err = h.fs.Rename(temp, others[i])
		}
	}
	if errors.Is(err, disk.ErrBroken) || !disk.Full(err) && !disk.Damaged(err) && !errors.Is(err, fs.ErrPermission) { // a stage is made read-only after its last write
		return err
	}
	return nil
}
