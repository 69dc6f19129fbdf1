package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"mete/internal/dataset"
	"mete/internal/disk"
)

// This file refuses to replace an output that is not mete's to replace.

// checkReplaceable refuses to replace an output that is not wholly mete's. What
// has one of mete's names but has changed is no obstacle: sweep sets it aside.
func (s *Store) checkReplaceable() error {
	out, exists, err := disk.Stat(s.fs, s.out)
	if !exists {
		return err
	}
	r, err := s.currentReceipt()
	switch {
	case err != nil:
		return err
	case out.Mount:
		return fmt.Errorf("%s is a mount point, which can't be replaced; choose an output inside another folder", s.out)
	case out.Type.IsDir() && singleFile(s.layout) && !r.vouches("", out):
		return fmt.Errorf("%s is a folder, and the dataset is one file; give a name for the file, such as %s",
			s.out, filepath.Join(s.out, "NAME"))
	case r != nil && r.hasFiles() && !s.output().ContainsFunc(regular) && !s.policy.AllowEmpty:
		return fmt.Errorf("the vault lists no files, so the copy at %s was left as it is; if that is right, give --allow-empty", s.out)
	case out.Type.IsDir() && closed(s.fs, s.out): // it could not be moved aside either
		return fmt.Errorf("won't replace %s, because mete may not look into it; allow that, or choose another output: %w", s.out, fs.ErrPermission)
	case r == nil:
		r = newReceipt(dataset.Hash{})
	}
	anything := r.lost || s.policy.Force || s.policy.DeleteForeign && s.mayBeCopy(r, s.out)
	walk := disk.WalkNames
	if anything { // sweep cannot look into a closed folder either, and so sets it aside whole
		walk = disk.WalkReachable
	}
	err = walk(s.fs, s.out, func(_ disk.FS, name string, info disk.Info) error {
		switch {
		case info.Mount:
			return fmt.Errorf("won't replace %s, because %s is a mount point; unmount it", s.out, disk.Join(s.out, name))
		case r.names(name) || anything || placeholder(name, info):
			return nil
		}
		return ObstacleError{s.out, disk.Join(s.out, name)}
	})
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("won't replace %s, because mete may not look at all that is in it; allow that, or give --force to have it set aside: %w", s.out, err)
	}
	return err
}

// closed reports whether this user may not list a folder, or not reach what is in it.
func closed(fsys disk.FS, dir string) bool {
	names, err := fsys.ReadDir(dir)
	if len(names) > 0 {
		_, err = fsys.Stat(filepath.Join(dir, names[0]))
	}
	return errors.Is(err, fs.ErrPermission)
}

// An ObstacleError refuses to replace an output, because of something in it that no receipt names.
type ObstacleError struct{ Out, Path string }

func (e ObstacleError) Error() string {
	return fmt.Sprintf("won't replace %s, because mete did not put %s there; move it away, or give --force to have it set aside", e.Out, e.Path)
}

// placeholder reports whether an output may have been made just for mete to
// fill: an empty file, or a folder, whose contents are judged one by one.
func placeholder(name string, info disk.Info) bool {
	return name == "" && (info.Type.IsDir() || info.Type == 0 && info.Size == 0)
}

// checkPlanted refuses another user's output in a folder such as /tmp. Anyone can
// make one there, and the copy would take over its owner and its mode.
func (h home) checkPlanted() error {
	const sharedByAll = 0o1002 // sticky, and others may write
	folder, err := h.fs.Access(filepath.Dir(h.out))
	if err != nil || folder.Perm&sharedByAll != sharedByAll {
		return err
	}
	out, exists, err := disk.Stat(h.fs, h.out)
	if !exists {
		return err
	}
	r, err1 := h.currentReceiptPart(topEntry)
	theirs, err2 := h.fs.Access(h.out)
	mine, err3 := h.fs.Access(h.dir)
	if err := cmp.Or(err1, err2, err3); err != nil || theirs.Owner == mine.Owner || theirs.Owner == folder.Owner {
		return err
	}
	if r != nil && (out.ID == r.stage || out.ID == r.entry("").ID) {
		return nil // mete made it, and it was given away
	}
	return fmt.Errorf("won't replace %s, because another user put it in a folder that all may write to; choose another output", h.out)
}
