package store

import (
	"iter"

	"golang.org/x/sys/unix"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
)

// linkSample is how many files SharedFiles takes to be like one that it has looked up.
const linkSample = 32

// SharedFiles yields the names and sizes of an output's files of up to so many bytes, in order of name, if there are at least so many and its twin has begun to link them.
// Each comes with whether the twin has its link, or else the stage of the job that has taken the twin. Most names are not looked up, so nothing but speed may rest on the answer.
func SharedFiles(out string, largest int64, least int) iter.Seq2[dataset.File, bool] {
	return func(yield func(dataset.File, bool) bool) {
		h, err := newHome(disk.OS, out)
		if err != nil {
			return
		}
		twin, err := unix.Open(h.path(state.Twin), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return
		}
		defer unix.Close(twin)
		r, _ := h.readReceipt(state.Published)
		small := func(e entry) bool { return e.Type == 0 && 0 < e.Size && e.Size <= min(largest, copyBytes) }
		if r == nil || !r.hasAtLeast(least, small) {
			return
		}
		count, linked := 0, false
		for name, e := range r.entries.All() {
			if !small(e) {
				continue
			} else if count%linkSample == 0 {
				var link unix.Stat_t
				linked = unix.Fstatat(twin, name, &link, unix.AT_SYMLINK_NOFOLLOW) == nil && link.Ino == e.ID
			}
			if count++; count == 1 && !linked || !yield(dataset.File{Name: name, Size: e.Size}, linked) { // a disk that clones has no links
				return
			}
		}
	}
}

func (r *receipt) hasAtLeast(count int, such func(entry) bool) bool {
	for _, e := range r.entries.All() {
		if such(e) {
			if count--; count <= 0 {
				return true
			}
		}
	}
	return false
}
