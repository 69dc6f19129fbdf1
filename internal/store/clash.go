package store

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"strings"

	"mete/internal/dataset"
	"mete/internal/disk"
)

// Some disks take two names for one. Such a disk can't hold a dataset that has both.

func errClash(name string) error {
	return fmt.Errorf("this disk takes %s for another of the dataset's files; use one that tells upper case from lower", name)
}

// checkCase tries on the disk each pair of names that differ only in case, before anything is paid for.
func (h home) checkCase(l *dataset.Layout) error {
	seen := map[string]string{}
	for _, f := range l.Files {
		for name := f.Name; name != "" && !f.Seal; name = disk.Parent(name) {
			folded := path.Join(disk.Parent(name), strings.ToLower(path.Base(name)))
			twin, met := seen[folded]
			if seen[folded] = name; twin == name {
				break
			} else if !met {
				continue
			}
			if same, err := h.takesForOne(path.Base(twin), path.Base(name)); err != nil || !same {
				return disk.Explain(err) // it tells case, and checkSpelling sees to any exception
			}
			return errClash(filepath.Join(h.out, name))
		}
	}
	return nil
}

func (h home) takesForOne(a, b string) (same bool, err error) {
	probe := h.path("case" + disk.TempSuffix)
	if err = disk.RemoveAll(h.fs, probe); err == nil {
		err = h.folder().MakeFolders(filepath.Join(probe, a))
	}
	if err == nil {
		_, same, err = disk.Stat(h.fs, filepath.Join(probe, b))
	}
	return same, errors.Join(err, disk.RemoveAll(h.fs, probe))
}

// checkSpelling finds any other kind of clash on the stage: more of our names can be looked up than are listed.
// It only counts, since a disk may list a name in another spelling than it was given.
func checkSpelling(fsys disk.FS, stage string, ours, listed map[string]bool) error {
	respelled := 0
	for name := range listed {
		if !ours[name] {
			respelled++
		}
	}
	for name := range ours {
		if listed[name] {
			continue
		}
		if _, found, err := disk.Stat(fsys, filepath.Join(stage, name)); err != nil {
			return err
		} else if found {
			if respelled--; respelled < 0 {
				return errClash(filepath.Join(stage, name))
			}
		}
	}
	return nil
}
