package agent

import (
	"os"
	"slices"
	"time"

	"mete/internal/disk"
	"mete/internal/state"
)

// This file makes the record of Current, once, for a folder that has none or has that of release a45b5564.

// A shownList is what release a45b5564 recorded.
type shownList struct {
	Shown   []string // the versions that Current had led to, the latest first
	Chosen  string   // empty during a switch
	Release contentID
}

var shownNote = state.Gob[shownList](state.Shown)

// hasHadLink reports whether an agent of this release or of a45b5564 has ever made the link.
func (s *versions) hasHadLink() bool {
	old, _ := shownNote.Read(s.locked())
	return s.lastShown() != (version{}) || old.Shown != nil
}

// upgrade writes the record and each version's use. An old note wins over a record, since only a restored backup leaves both.
func (s *versions) upgrade(all []version) error {
	old, err := shownNote.ReadIfAny(s.locked())
	if err != nil {
		return err
	} else if _, err := currentNote.Read(s.locked()); old.Shown == nil && !disk.Missing(err) {
		return err
	}
	var later []string // the versions that were shown by a release which kept no list
	for _, v := range all {
		if slices.Contains(old.Shown, v.String()) {
			break
		} else if v.serial <= s.current().serial && !s.hasNote(v, standbyNote) {
			later = append(later, v.String())
		}
	}
	r := record{Chosen: choice{Version: old.Chosen, Content: old.Release}}
	if later != nil || old.Chosen == "" {
		r.Chosen = choice{}
	}
	if v := s.rolledBackFrom(all); old.Shown == nil && v != (version{}) {
		r.Chosen.Version, later = v.String(), append([]string{v.String()}, later...)
	} else if r.Chosen.Version == "" && s.current() != (version{}) {
		r.Chosen.Version = s.current().String()
	}
	shown := append(later, old.Shown...)
	if shown == nil {
		return nil
	}
	if digest, _ := digestNote.Read(s.path(r.Chosen.version())); r.Chosen.Content.Digest == "" {
		r.Chosen.Content.Digest = string(digest)
	}
	uses := s.uses(all)
	for i, name := range shown {
		u := use{Turn: len(shown) - i}
		if i > 0 { // no earlier release noted when Current left, so an age in --keep counts from now
			u.Left = time.Now()
		}
		if _, noted := uses[versionNamed(name)]; !noted {
			_ = useNote.Write(s.path(versionNamed(name)), u) // the version may be gone
		}
	}
	r.Last = shown[0]
	if s.recorded.Store(&r); currentNote.Write(s.locked(), r) == nil {
		_ = shownNote.Remove(s.locked()) // or else the next start converts it again
	}
	return nil
}

// rolledBackFrom returns a version that was finished before Current was pointed at an older one, or the zero version.
// Releases up to dea0d410 recorded no rollback, but each noted a version's digest just before the switch.
func (s *versions) rolledBackFrom(all []version) version {
	link, err := os.Lstat(s.link())
	for _, v := range all {
		if noted, _ := digestNote.Written(s.path(v)); err == nil && v.serial > s.current().serial && noted != 0 && noted < link.ModTime().UnixNano() && !s.hasNote(v, standbyNote) {
			return v
		}
	}
	return version{}
}
