package agent

import (
	"context"
	"os"
	"path/filepath"

	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/state"
)

// An operator rolls back by turning Current from the version that the agent chose. That stands until another release comes.

// rejected is the chosen version if the operator has turned Current from it to anything that is there, or else the zero version.
func (s *versions) rejected() version {
	if current, chosen := s.current(), s.chosen(); chosen != current && (!gone(s.path(current)) || s.linkResolves()) {
		return chosen
	}
	return version{}
}

// linkResolves reports whether Current is a link to something, which may be a backup or a folder of the operator's.
func (s *versions) linkResolves() bool {
	link := filepath.Join(s.dir, Current)
	_, noLink := os.Readlink(link)
	_, err := os.Stat(link)
	return noLink == nil && !disk.Missing(err)
}

// followRollback records one as soon as it is seen, and its end if the operator has turned the link again.
func (s *versions) followRollback() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.followLink()
}

// followLink is followRollback for a caller who holds mu.
func (s *versions) followLink() error {
	current, chosen := s.current(), s.chosen()
	if chosen == (version{}) || current == s.lastShown() || gone(s.path(current)) || s.check() != nil {
		return nil
	} else if err := s.closeAsLast(current); err != nil {
		return err
	}
	s.note(current, chosen, likeness{})
	return nil
}

// recallRollback is for a start at which the history cannot tell who has turned the link. If the operator has, it is younger than the last switch.
func (s *versions) recallRollback(all []version) {
	current := s.current()
	link, err := os.Lstat(filepath.Join(s.dir, Current))
	h, lost := historyNote.ReadIfAny(s.locked())
	if err != nil || lost != nil {
		return
	}
	turned := link.ModTime().UnixNano()
	if h.Shown != nil {
		if h.Shown[0] != current.String() && s.unpackedOverHistory(turned) {
			s.note(s.lastShown(), version{}, likeness{})
		}
		return
	}
	for _, v := range all { // a version's digest is noted just before the switch to it
		if noted, _ := digestNote.Written(s.path(v)); v.serial > current.serial && noted != 0 && noted < turned && !s.hasNote(v, standbyNote) {
			digest, _ := digestNote.Read(s.path(v))
			s.note(v, v, likeness{Digest: string(digest)})
			return
		}
	}
}

// unpackedOverHistory reports whether a link that was made at some time has come from a backup that has no history.
// An operator may have moved an old link into place, but only such a restore also brings back the lock's file and not the history.
func (s *versions) unpackedOverHistory(made int64) bool {
	dir := state.Dir(s.pin.Name)
	lock, _ := disk.OS.Stat(state.LockFile.In(dir))
	history, err := disk.OS.Stat(state.Shown.In(dir))
	restored := func(file disk.Info) bool { return file.Born > file.Modified }
	return err == nil && made < history.Modified && restored(lock) && !restored(history) && lock.Born >= history.Changed
}

// repeatsRejected reports whether v, which holds this release, is the one that the operator has turned away from.
func (s *versions) repeatsRejected(ctx context.Context, v version, release likeness) bool {
	h, _ := s.history()
	chosen, _ := parseVersion(h.Chosen)
	sameBytes := h.Release.Digest == release.Digest
	if sameBytes && h.Release.contradicts(release) {
		return false
	} else if _, lost := depot.ReadOutline(s.path(chosen)); lost != nil && sameBytes {
		return true
	}
	return s.sameRelease(ctx, chosen, v)
}
