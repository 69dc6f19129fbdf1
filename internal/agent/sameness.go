package agent

import (
	"context"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/replica"
	"mete/internal/state"
	"mete/internal/store"
)

// This file tells whether two versions hold the same release.

// sameRelease returns the test of whether two finished versions count as one for --keep. They do if they hold the same data,
// or differ only in what a seal has told of one of them: modes, links and hidden files.
// It reads each version's records once, since an age may keep thousands, and all are compared with each other.
//
// A version that was overtaken just before its switch has no digest, and is not worth reading for one. It has never been
// in use, so it comes last, and takes no other's place by counting as a release of its own.
func (s *versions) sameRelease(ctx context.Context, uses map[version]use) func(a, b version) bool {
	digest := remembered(func(v version) string {
		if _, shown := uses[v]; !shown && !s.hasNote(v, digestNote) {
			return ""
		}
		return s.digest(ctx, v)
	})
	tells := remembered(s.tells)
	return func(a, b version) bool {
		if alike := a == b || digest(a) != "" && digest(a) == digest(b) && s.sameEntries(a, b, false); alike || a.data == b.data {
			return alike
		}
		return tells(a).known && tells(b).known && tells(a) != tells(b) && s.sameData(a, b)
	}
}

func remembered[T any](find func(version) T) func(version) T {
	known := map[version]T{}
	return func(v version) T {
		value, ok := known[v]
		if !ok {
			value = find(v)
			known[v] = value
		}
		return value
	}
}

// sameData reports whether two versions differ at most in what a seal has told of one of them.
func (s *versions) sameData(a, b version) bool {
	one, _, _, err1 := depot.Stored(s.path(a))
	other, _, _, err2 := depot.Stored(s.path(b))
	return err1 == nil && err2 == nil && depot.SameData(one.Files, other.Files)
}

// told says whether a version has what a seal can add to it, if its record can be read.
type told struct{ known, seal, modes bool }

func (s *versions) tells(v version) told {
	outline, err := depot.ReadOutline(s.path(v))
	if err != nil {
		return told{}
	}
	return told{true, len(outline.SealPages) > 0, outline.MayList(hasMode)}
}

func hasMode(f dataset.File) bool { return f.Mode.Perm() != 0 }

func hasModes(files dataset.List) bool { return files.ContainsFunc(hasMode) }

// digestNote is written beside a version before it is switched to.
var digestNote = state.Bytes(state.Digest)

// alike reports whether two finished versions hold the same data. Their ETags cannot tell, since a file may change
// under its old one, and get a new one with no change. In doubt, they differ.
func (s *versions) alike(ctx context.Context, a, b version) bool {
	if a == b {
		return true
	}
	digest := s.digest(ctx, a)
	return digest != "" && digest == s.digest(ctx, b) && s.sameEntries(a, b, false)
}

// sameEntries compares what a digest does not cover: types, modes and links, and if asked, times.
func (s *versions) sameEntries(a, b version, times bool) bool {
	if s.labelOf(a).Release.Name != s.labelOf(b).Release.Name { // each name is a release of its own
		return false
	} else if a.data == b.data {
		return true
	}
	one, _, _, err1 := depot.Stored(s.path(a))
	other, _, _, err2 := depot.Stored(s.path(b))
	return err1 == nil && err2 == nil && s.hasEntries(a, one.Files, other.Files, times) && s.hasEntries(b, other.Files, one.Files, times)
}

// hasEntries reports whether a version, which lists some files, has all those that are wanted. A folder that it does not list need only fit.
func (s *versions) hasEntries(v version, files, wanted dataset.List, times bool) bool {
	root, err := state.Locate(s.path(v))
	find := dataset.NewIndex(files).Finder()
	return err == nil && !wanted.ContainsFunc(func(want dataset.File) bool {
		if want.Seal {
			return false
		} else if at, listed := find(want.Name); listed {
			f := files.Ref(at)
			return f.Mode != want.Mode || f.Link != want.Link || times && f.ModTime != want.ModTime
		}
		info, exists, _ := disk.StatIn(disk.OS, root, want.Name)
		return !want.Mode.IsDir() || !exists || store.Mismatch(info, want) != ""
	})
}

// digest returns that of a finished version, or "" if it can't be had.
// A version with no note, such as one of an earlier release, is read once.
func (s *versions) digest(ctx context.Context, v version) string {
	if note, _ := digestNote.Read(s.path(v)); note != nil {
		return string(note)
	}
	r, err := replica.Open(s.path(v))
	if err != nil || !r.Published() {
		return ""
	}
	_, sum, err := r.Verify(ctx)
	if err != nil {
		return ""
	}
	_ = digestNote.Write(s.path(v), []byte(sum.String())) // or else it is read again
	return sum.String()
}
