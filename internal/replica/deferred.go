package replica

import (
	"path"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/state"
)

// Each base has a list of files in memory, and an agent may keep many versions. But an older one seldom has a file that
// the newest lacks. So in a large tree the older ones are opened only if their record names a file that is still wanted.

// Defer returns a stand-in for the published copy of a large tree, or nil for any other output. It has no Job, and is only for Import and Bookmark.
func Defer(out string) *Replica {
	out, err := state.Locate(out)
	if err != nil {
		return nil
	} else if outline, err := depot.ReadOutline(out); err != nil || !outline.Published || outline.Count < dataset.LongList {
		return nil
	}
	return &Replica{out: out, root: out, phase: published}
}

func (r *Replica) deferred() bool { return r.Job == nil }

// openIfUseful returns the copy that a stand-in is for, or nil if that has none of the files which the job lacks.
func (h *importer) openIfUseful(standIn *Replica) (*Replica, error) {
	signs := func(f dataset.File) [2]uint64 {
		byVersion, bySum := clue{size: f.Size, version: f.Version, base: path.Base(f.Name)}, clue{size: f.Size, sum: f.Checksum}
		if !f.Checksum.Known() {
			bySum = byVersion
		}
		return [...]uint64{byVersion.hash(), bySum.hash()}
	}
	wanted := map[uint64]bool{}
	for file, f := range h.job.Files {
		if h.lacksFile(file) {
			for _, sign := range signs(f) {
				wanted[sign] = true
			}
		}
	}
	outline, err := depot.ReadOutline(standIn.out)
	if err == nil && !outline.MayList(func(f dataset.File) bool { s := signs(f); return wanted[s[0]] || wanted[s[1]] }) {
		return nil, nil
	}
	r, err := Find(standIn.out)
	if r != nil {
		r.Linkable = standIn.Linkable
	}
	return r, err
}
