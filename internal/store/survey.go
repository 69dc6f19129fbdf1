package store

import (
	"context"
	"hash/maphash"
	"slices"

	"mete/internal/disk"
	"mete/internal/sorted"
)

// A survey finds out where each of the dataset's files is, in one parallel walk of the stage and a look at the output.
type survey struct {
	*files
	sizes   []int64  // of each file where it is now, or -1 if it is missing
	marks   []uint64 // of each staged file that has other names; see markOf
	folders []bool   // by file: the stage lists a folder under its name

	met      sorted.Set // the folders that the stage lists, and those that have been looked up since
	spelling spellingCount
}

var markSeed = maphash.MakeSeed()

// markOf sums up all that is known of a file. Another name with the same mark leads to the same file, unchanged.
func markOf(info disk.Info) uint64 { return maphash.Comparable(markSeed, info) }

// survey leaves only plain files and writable folders under the dataset's names on the stage, and gives the files their times.
func (t *files) survey() (*survey, error) {
	t.moving.Lock()
	defer t.moving.Unlock()
	t.misfitting.Store(false)
	s := &survey{files: t, sizes: slices.Repeat([]int64{-1}, len(t.each)), marks: make([]uint64, len(t.each)), folders: make([]bool, len(t.each)), met: sorted.NewSet()}
	if err := disk.WalkAll(t.fs, t.stage, s.meet); err != nil {
		return nil, err
	}
	if t.published && len(t.each) > 0 && t.policy.Lender == "" {
		// An output that is gone or was emptied must come back whole, not file by file.
		out, exists, err := disk.Stat(t.fs, t.out)
		if err != nil {
			return nil, err
		}
		children, err := t.fs.ReadDir(t.out)
		t.published = exists && !(out.Type.IsDir() && err == nil && len(children) == 0)
	}
	if err := disk.Each(t.fs, len(t.each), s.locate); err != nil {
		return nil, err
	}
	return s, nil
}

// meet takes an entry of the stage, under the name that the disk lists.
func (s *survey) meet(fsys disk.FS, name string, info disk.Info) error {
	file, listed := s.index.Find(name)
	if listed && info.Type == 0 {
		s.sizes[file] = info.Size
		if s.each[file].noteLinked(info.Links > 1); info.Links > 1 {
			s.marks[file] = markOf(info)
		}
		return s.mendTime(fsys, file, info)
	}
	ours, path := listed || name == "" || s.index.HasBelow(name), disk.Join(s.stage, name)
	if !ours {
		s.spelling.listedUnknown()
	}
	switch {
	case info.Type.IsDir():
		if s.met.Add(name); listed {
			s.folders[file] = true
		}
		return s.letWrite(path, info)
	case info.Type != 0 && ours:
		return fsys.Remove(path)
	}
	s.met.Add(name)
	return nil
}

// locate follows the walk. It looks up a file that the stage did not list, there and at the output.
func (s *survey) locate(fsys disk.FS, file int) error {
	f := s.layout.Files.Ref(file)
	lookUp := func(top, name string) (disk.Info, bool, error) {
		info, found, err := disk.StatIn(fsys, top, name)
		if found && info.Type == 0 {
			s.sizes[file] = info.Size
		}
		return info, found, err
	}
	if s.sizes[file] < 0 && !s.folders[file] && (f.Seal || s.met.Len() > 0) {
		_, found, err := lookUp(s.stagedName(file), "")
		if err == nil && !f.Seal {
			err = s.checkUnlisted(fsys, f.Name, found)
		}
		if err != nil {
			return err
		}
	}
	staged := s.sizes[file] >= 0
	if s.each[file].staged && !staged {
		s.lost(file, 0, f.Size) // what is at the output is no repair
		s.install(file, nil)
	}
	if s.each[file].staged = staged; staged || !s.published || f.Seal {
		return nil
	}
	info, found, err := lookUp(s.nameIn(file))
	if found && (!fits(info.Perm, *f) || info.Type == 0 && !hasTime(info, *f)) {
		s.misfitting.Store(true)
	}
	return err
}

// checkUnlisted counts a name, and the folders above it, if they can be looked up on the stage though it does not list them.
func (s *survey) checkUnlisted(fsys disk.FS, name string, found bool) error {
	if found && s.met.Add(name) && s.spelling.foundUnlisted() {
		return errClash(disk.Join(s.stage, name))
	}
	for name = disk.Parent(name); s.met.Add(name); name = disk.Parent(name) {
		if _, found, err := disk.Stat(fsys, disk.Join(s.stage, name)); err != nil {
			return err
		} else if found && s.spelling.foundUnlisted() {
			return errClash(disk.Join(s.stage, name))
		}
	}
	return nil
}

// ListAhead reads the stage's folders, so that Publish finds them in memory. It is for a stage that came from the twin.
func (s *Store) ListAhead(ctx context.Context) {
	_ = disk.WalkNames(s.fs, s.files.stage, func(disk.FS, string, disk.Info) error { return ctx.Err() })
}
